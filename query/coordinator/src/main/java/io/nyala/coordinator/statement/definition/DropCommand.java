package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.AccessDependencies;
import io.nyala.coordinator.security.DefaultPrivilege;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.Comments;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** DROP TABLE, VIEW, SCHEMA, INDEX and ROLE. */
public record DropCommand(Statement.Drop drop) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        String tag = "DROP " + drop.kind();
        context.checkWritable(tag);
        CatalogView catalog = context.getScope().catalog();
        List<Relation> relations = new ArrayList<>();
        for (QualifiedName name : drop.names()) {
            switch (drop.kind()) {
                case TABLE, VIEW, MATERIALIZED_VIEW ->
                    catalog.findRelation(name)
                            .ifPresentOrElse(
                                    relations::add,
                                    () -> Definitions.skipAbsentRelation(
                                            context,
                                            name,
                                            drop.ifExists(),
                                            createAbsenceError(name, SqlState.UNDEFINED_TABLE)));
                case SCHEMA -> dropSchema(context, name);
                case ROLE -> dropRole(context, name);
                case ROLLUP -> TableObjects.dropObject(context, ObjectKind.ROLLUP, name, drop.ifExists());
                case INDEX -> TableObjects.dropObject(context, ObjectKind.INDEX, name, drop.ifExists());
            }
        }
        for (Relation relation : relations) {
            CatalogView.checkKind(relation, drop.kind());
            if (!catalog.hasRole(catalog.getSnapshot()
                    .findSchema(relation.getSchemaId())
                    .orElseThrow()
                    .ownerId())) {
                catalog.checkOwner(relation);
            }
        }
        relations.forEach(relation -> dropRelation(context, relation, relations));
        return CommandResult.ofTag(tag);
    }

    /** Drops relation after those of listedRelations that depend on it, unless a cascade has dropped it already. */
    private void dropRelation(StatementContext context, Relation relation, List<Relation> listedRelations) {
        if (context.getScope().getSnapshot().findRelation(relation.getId()).isEmpty()) {
            return;
        }
        for (Relation other : listedRelations) {
            ViewMetadata view =
                    MaterializedViews.findQuery(context.getScope().getSnapshot().getObjects(), other);
            if (view != null
                    && view.getDefinition().dependencies().stream()
                            .anyMatch(dependency -> dependency.relationId() == relation.getId())) {
                // A replaced view can read a materialized view of itself, so dependencies can form a cycle.
                dropRelation(
                        context,
                        other,
                        listedRelations.stream()
                                .filter(listed -> listed.getId() != relation.getId())
                                .toList());
            }
        }
        context.addChange(new Change.DropRelation(relation.getId(), drop.isCascade()));
    }

    private void dropSchema(StatementContext context, QualifiedName name) {
        CatalogView catalog = context.getScope().catalog();
        catalog.findSchema(name.toString())
                .ifPresentOrElse(
                        schema -> {
                            catalog.checkOwner(schema);
                            context.addChange(new Change.DropSchema(schema.id(), drop.isCascade()));
                            removeComment(context, schema.id());
                        },
                        () -> skipAbsent(
                                context,
                                name,
                                SqlState.INVALID_SCHEMA_NAME,
                                List.of(DefinitionKey.ofSchemaName(name.toString()))));
    }

    private void dropRole(StatementContext context, QualifiedName name) {
        CatalogView catalog = context.getScope().catalog();
        RoleAuthority authority = new RoleAuthority(context);
        authority.checkCreateRoles("drop roles");
        Role role = catalog.getSnapshot().findRole(name.toString()).orElse(null);
        if (role == null) {
            skipAbsent(context, name, SqlState.UNDEFINED_OBJECT, List.of(DefinitionKey.ofRoleName(name.toString())));
        } else if (role.id() == catalog.getRole().id()
                || role.id() == catalog.getSessionRole().id()) {
            throw new NyalaException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
        } else if (DefaultPrivilege.isRoleReferenced(catalog.getSnapshot(), role.id())) {
            throw new NyalaException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "role \"" + role.name() + "\" cannot be dropped because default privileges depend on it");
        } else {
            authority.checkManageable(role, "drop");
            AccessDependencies.checkRoleIsUnused(catalog.getSnapshot(), role);
            context.addChange(new Change.DropRole(role.id()));
            removeComment(context, role.id());
        }
    }

    private static void removeComment(StatementContext context, int objectId) {
        if (Comments.hasClusterComment(context.getScope().getSnapshot(), objectId)) {
            context.addChange(Comments.createClusterChange(objectId, ""));
        }
    }

    private void skipAbsent(StatementContext context, QualifiedName name, SqlState sqlState, List<DefinitionKey> keys) {
        Definitions.skipOrThrow(context, drop.ifExists(), createAbsenceError(name, sqlState), keys, false);
    }

    private NyalaException createAbsenceError(QualifiedName name, SqlState sqlState) {
        String message =
                "%s \"%s\" does not exist".formatted(drop.kind().toString().toLowerCase(Locale.ROOT), name);
        return new NyalaException(sqlState, message);
    }
}
