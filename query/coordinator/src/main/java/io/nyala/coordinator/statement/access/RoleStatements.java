package io.nyala.coordinator.statement.access;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.control.SettingStatements;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.RoleAttributes;
import io.nyala.metadata.format.Feature;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.RoleLimit;
import io.nyala.runtime.setting.RoleSettings;
import io.nyala.runtime.setting.Setting;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** CREATE ROLE, ALTER ROLE, and GRANT and REVOKE of roles. */
public final class RoleStatements {
    private RoleStatements() {}

    public static CommandResult createRole(Statement.CreateRole create, StatementContext context) {
        context.checkWritable("CREATE ROLE");
        CatalogView catalog = context.getScope().catalog();
        catalog.checkSuperuser("create roles");
        if (create.name().equals("public")
                || create.name().equals("none")
                || create.name().startsWith("pg_")) {
            throw new NyalaException(SqlState.RESERVED_NAME, "role name \"" + create.name() + "\" is reserved");
        }
        Role role = applyOptions(
                new Role(context.allocateObjectId(), create.name(), false, false, null, List.of()),
                create.options(),
                context);
        context.addChange(new Change.CreateRole(role));
        create.memberOf()
                .forEach(groupName -> context.addChange(
                        new Change.SetMembership(resolveGroupId(groupName, context), role.id(), true)));
        return CommandResult.ofTag("CREATE ROLE");
    }

    public static CommandResult alterRole(Statement.AlterRole alter, StatementContext context) {
        context.checkWritable("ALTER ROLE");
        CatalogView catalog = context.getScope().catalog();
        Role role = catalog.getRole(alter.name());
        Statement.RoleOptions options = alter.options();
        if (role.id() != catalog.getRole().id()
                || options.canLogin() != null
                || options.isSuperuser() != null
                || options.connectionLimit() != null
                || options.bypassesRowSecurity() != null) {
            catalog.checkSuperuser("change anything but one's own password");
        }
        context.addChange(new Change.AlterRole(applyOptions(role, options, context), role));
        return CommandResult.ofTag("ALTER ROLE");
    }

    /** A user may change their own settings, but not their limits, which their RESET ALL therefore keeps. */
    public static CommandResult alterRoleSetting(Statement.AlterRoleSetting alter, StatementContext context) {
        context.checkWritable("ALTER ROLE");
        CatalogView catalog = context.getScope().catalog();
        Role role = catalog.getRole(alter.roleName());
        String name = alter.settingName();
        Optional<RoleLimit> limit = Optional.ofNullable(name).flatMap(RoleLimit::findByName);
        if (role.id() != catalog.getRole().id() || limit.isPresent()) {
            catalog.checkSuperuser("change limits, or the settings of another role");
        }
        if (Setting.ALLOW_STALE_READS.getSqlName().equalsIgnoreCase(name)) {
            catalog.checkSuperuser("store allow_stale_reads for a role");
        }
        Role newRole;
        if (name != null) {
            String text = SettingStatements.joinValues(name, alter.values());
            newRole =
                    limit.isPresent() ? limit.get().applyValue(role, text) : RoleSettings.applyValue(role, name, text);
        } else if (catalog.getRole().superuser()) {
            newRole = RoleLimit.QUERY_MEMORY.applyValue(
                    RoleLimit.CONCURRENT_QUERIES.applyValue(RoleSettings.removeValues(role), null), null);
        } else {
            newRole = RoleSettings.removeValues(role);
        }
        context.addChange(new Change.AlterRole(newRole, role));
        return CommandResult.ofTag("ALTER ROLE");
    }

    public static CommandResult grantRoles(Statement.GrantRoles grant, StatementContext context) {
        String tag = grant.isRevoke() ? "REVOKE ROLE" : "GRANT ROLE";
        context.checkWritable(tag);
        CatalogView catalog = context.getScope().catalog();
        catalog.checkSuperuser("grant or revoke roles");
        for (String groupName : grant.roles()) {
            for (String memberName : grant.members()) {
                context.addChange(new Change.SetMembership(
                        resolveGroupId(groupName, context),
                        catalog.getRole(memberName).id(),
                        !grant.isRevoke()));
            }
        }
        return CommandResult.ofTag(tag);
    }

    /** Creates Role.MONITOR at its first use. */
    private static int resolveGroupId(String groupName, StatementContext context) {
        if (groupName.equals(Role.MONITOR.name())
                && context.getScope().getSnapshot().findRole(groupName).isEmpty()) {
            context.addChange(new Change.CreateRole(Role.MONITOR));
        }
        return context.getScope().catalog().getRole(groupName).id();
    }

    private static Role applyOptions(Role role, Statement.RoleOptions options, StatementContext context) {
        RoleAttributes oldAttributes = RoleAttributes.readFrom(role);
        RoleAttributes attributes = new RoleAttributes(
                Objects.requireNonNullElse(options.bypassesRowSecurity(), oldAttributes.bypassesRowSecurity()),
                oldAttributes.canCreateRoles(),
                oldAttributes.validUntilMicros(),
                oldAttributes.administratorIds());
        if (!attributes.equals(oldAttributes)) {
            context.getScope().getSnapshot().checkFeature(Feature.ROLE_ATTRIBUTES, "this role option");
        }
        Role newRole = new Role(
                role.id(),
                role.name(),
                Objects.requireNonNullElse(options.isSuperuser(), role.superuser()),
                Objects.requireNonNullElse(options.canLogin(), role.canLogin()),
                options.password() == null ? findUsableVerifier(role) : createVerifier(options.password()),
                role.memberOfIds(),
                attributes.applyTo(role).extensions());
        Integer limit = options.connectionLimit();
        return limit == null
                ? newRole
                : RoleLimit.CONNECTIONS.applyValue(newRole, limit == -1 ? null : limit.toString());
    }

    /** Returns null for an oversized verifier of an earlier release, which permits no login. */
    private static @Nullable String findUsableVerifier(Role role) {
        return Optional.ofNullable(role.scramVerifier())
                .filter(text -> ScramVerifier.parseText(text).isPresent())
                .orElse(null);
    }

    private static @Nullable String createVerifier(String password) {
        if (password.matches("md5[0-9a-f]{32}")) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "MD5 password hashes are not supported")
                    .withHint("Give the password itself, or its SCRAM-SHA-256 verifier.");
        }
        return password.isEmpty()
                ? null
                : ScramVerifier.fromPasswordOrText(password).toString();
    }
}
