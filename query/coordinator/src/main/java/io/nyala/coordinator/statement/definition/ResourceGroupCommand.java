package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.access.Role;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.ResourceGroup;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** CREATE, ALTER and DROP RESOURCE GROUP, and ALTER ROLE ... RESOURCE GROUP. */
public record ResourceGroupCommand(Statement.ResourceGroupStatement statement) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        return switch (statement) {
            case Statement.CreateResourceGroup create ->
                runChange("CREATE RESOURCE GROUP", context, () -> createGroup(create, context));
            case Statement.AlterResourceGroup alter ->
                runChange("ALTER RESOURCE GROUP", context, () -> alterGroup(alter, context));
            case Statement.DropResourceGroup drop ->
                runChange("DROP RESOURCE GROUP", context, () -> dropGroup(drop, context));
            case Statement.AssignResourceGroup assign ->
                runChange("ALTER ROLE", context, () -> assignGroup(assign, context));
        };
    }

    private static CommandResult runChange(String tag, StatementContext context, Runnable change) {
        context.checkWritable(tag);
        context.getScope().catalog().checkSuperuser("manage resource groups");
        change.run();
        return CommandResult.ofTag(tag);
    }

    private static void createGroup(Statement.CreateResourceGroup create, StatementContext context) {
        if (create.ifNotExists() && findGroup(create.name(), context).isPresent()) {
            verifyGroup(getGroup(create.name(), context), context);
            skipGroup(create.name(), "already exists", context);
            return;
        }
        ResourceGroup group = new ResourceGroup(context.allocateObjectId(), checkName(create.name()), Map.of());
        context.addChange(
                new Change.CreateObject(applyOptions(group, create.options()).encodeObject()));
    }

    private static void alterGroup(Statement.AlterResourceGroup alter, StatementContext context) {
        ResourceGroup existing = getGroup(alter.name(), context);
        ResourceGroup group =
                new ResourceGroup(existing.id(), checkName(alter.newName()), existing.valuesByOptionName());
        for (String optionName : alter.resetOptionNames()) {
            group = group.withOption(optionName, null);
        }
        context.addChange(
                new Change.ReplaceObject(applyOptions(group, alter.options()).encodeObject()));
    }

    private static void dropGroup(Statement.DropResourceGroup drop, StatementContext context) {
        if (drop.ifExists() && findGroup(drop.name(), context).isEmpty()) {
            skipGroup(drop.name(), "does not exist", context);
            return;
        }
        ResourceGroup group = getGroup(drop.name(), context);
        List<String> roleNames = group.listRoleNames(context.getScope().getSnapshot());
        if (!roleNames.isEmpty()) {
            throw new NyalaException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop resource group \"%s\" because role \"%s\" is assigned to it"
                                    .formatted(group.name(), roleNames.getFirst()))
                    .withHint("Use ALTER ROLE ... RESOURCE GROUP NONE for the role_names in system.resource_groups.");
        }
        context.addChange(new Change.DropObject(group.id()));
    }

    private static void assignGroup(Statement.AssignResourceGroup assign, StatementContext context) {
        Role role = context.getScope().catalog().getRole(assign.roleName());
        ResourceGroup group = ResourceGroup.NONE;
        if (assign.groupName() != null) {
            group = getGroup(assign.groupName(), context);
            verifyGroup(group, context);
        }
        context.addChange(new Change.AlterRole(group.assignToRole(role), role));
    }

    private static void skipGroup(String name, String reason, StatementContext context) {
        context.getSession()
                .sendNotice(Notice.ofInformation("resource group \"%s\" %s, skipping".formatted(name, reason)));
    }

    /** Makes the commit fail if another transaction has changed group. */
    private static void verifyGroup(ResourceGroup group, StatementContext context) {
        context.skipObject(List.of(DefinitionKey.ofObject(DefinitionKey.Aspect.OBJECT, group.id())), false);
    }

    private static ResourceGroup applyOptions(ResourceGroup group, Map<String, String> options) {
        ResourceGroup result = group;
        for (Map.Entry<String, String> option : options.entrySet()) {
            result = result.withOption(option.getKey(), option.getValue());
        }
        return result;
    }

    private static String checkName(String name) {
        if (name.equals("none")) {
            throw new NyalaException(SqlState.RESERVED_NAME, "resource group name \"none\" is reserved");
        }
        return name;
    }

    private static Optional<ResourceGroup> findGroup(String name, StatementContext context) {
        return ResourceGroup.findByName(context.getScope().getSnapshot(), name);
    }

    private static ResourceGroup getGroup(String name, StatementContext context) {
        return findGroup(name, context)
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_OBJECT, "resource group \"" + name + "\" does not exist"));
    }
}
