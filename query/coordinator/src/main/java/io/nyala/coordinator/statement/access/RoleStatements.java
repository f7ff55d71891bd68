package io.nyala.coordinator.statement.access;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.control.SettingStatements;
import io.nyala.coordinator.statement.definition.RoleAuthority;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.function.text.TextFormat;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ExternalIdentity;
import io.nyala.metadata.authorization.RoleAttributes;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.runtime.setting.RoleLimit;
import io.nyala.runtime.setting.RoleSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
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
        new RoleAuthority(context).checkCreateRoles("create roles");
        checkSuperuserOptions(create.options(), catalog);
        if (Role.isReservedName(create.name())) {
            throw new NyalaException(SqlState.RESERVED_NAME, "role name \"" + create.name() + "\" is reserved");
        }
        ResourceGroup creatorGroup = catalog.getRole().superuser()
                ? ResourceGroup.NONE
                : ResourceGroup.resolveForRole(
                        catalog.getSnapshot(), catalog.getSessionRole().id());
        Role role = applyOptions(
                creatorGroup.storeAsCreatorGroup(
                        new Role(context.allocateObjectId(), create.name(), false, false, null, List.of())),
                create.options(),
                context);

        context.addChange(new Change.CreateRole(RoleAttributes.readFrom(role)
                .withAdministrator(catalog.getRole().id(), !catalog.getRole().superuser())
                .applyTo(role)));
        create.memberOf()
                .forEach(groupName -> setMembership(resolveGroupId(groupName, context), role.id(), true, context));
        return CommandResult.ofTag("CREATE ROLE");
    }

    public static CommandResult alterRole(Statement.AlterRole alter, StatementContext context) {
        context.checkWritable("ALTER ROLE");
        CatalogView catalog = context.getScope().catalog();
        Role role = catalog.getRole(alter.name());
        Statement.RoleOptions options = alter.options();
        if (role.id() != catalog.getRole().id()
                || !options.equals(new Statement.RoleOptions(null, null, options.password()))) {
            new RoleAuthority(context).checkManageable(role, "alter");
            checkSuperuserOptions(options, catalog);
        }
        if (options.password() != null
                && !options.password().isEmpty()
                && ExternalIdentity.readFrom(role).isExternalUser()) {
            throw new NyalaException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "role \"" + role.name() + "\" logs in through an identity provider, and cannot have a password");
        }
        if (options.validUntil() != null && parseExpiry(options.validUntil(), context) != null) {
            checkNotAdministrator(role);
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
        if (limit.isPresent()) {
            catalog.checkSuperuser("change limits");
        } else if (role.id() != catalog.getRole().id()) {
            new RoleAuthority(context).checkManageable(role, "alter");
        }
        if (Setting.ALLOW_STALE_READS.getSqlName().equalsIgnoreCase(name)) {
            catalog.checkSuperuser("store allow_stale_reads for a role");
        }
        Role newRole;
        if (name != null && ExternalIdentity.isSettingName(name)) {
            catalog.checkSuperuser("change " + name);
            ExternalIdentity identity = ExternalIdentity.readFrom(role)
                    .withSetting(name, SettingStatements.joinValues(name, alter.values()));
            identity.checkNotMappedUser(role);
            if (identity.isExternalUser()) {
                ExternalIdentity.checkNoMembers(role, catalog.getSnapshot().getRoles());
                checkNotAdministrator(role);
            }
            // Losing the ADMIN option also fails an open transaction in which the role's creator has granted it.
            newRole = identity.applyTo(
                    identity.isExternalUser()
                                    && !ExternalIdentity.readFrom(role).isExternalUser()
                            ? RoleAttributes.readFrom(role)
                                    .withoutAdministrators()
                                    .applyTo(role)
                            : role);
        } else if (name != null) {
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

        for (String groupName : grant.roles()) {
            for (String memberName : grant.members()) {
                int groupId = resolveGroupId(groupName, context);
                int memberId = catalog.getRole(memberName).id();
                if (!grant.isRevoke() || !grant.namesAdminOption()) {
                    setMembership(groupId, memberId, !grant.isRevoke(), context);
                }
                if (grant.isRevoke() || grant.namesAdminOption()) {
                    setAdminOption(groupName, memberId, !grant.isRevoke(), context);
                }
            }
        }
        return CommandResult.ofTag(tag);
    }

    private static void setMembership(int groupId, int memberId, boolean isMember, StatementContext context) {
        context.addChange(new Change.SetMembership(groupId, memberId, isMember));
        MetadataSnapshot snapshot = context.getScope().getSnapshot();
        Role group = snapshot.findRole(groupId).orElseThrow();
        if (isMember && ExternalIdentity.readFrom(group).isExternalUser()) {
            ExternalIdentity.checkNoMembers(group, snapshot.getRoles());
        }
    }

    private static void setAdminOption(
            String groupName, int memberId, boolean hasAdminOption, StatementContext context) {
        Role group = context.getScope().catalog().getRole(groupName);
        Role newGroup = RoleAttributes.readFrom(group)
                .withAdministrator(memberId, hasAdminOption)
                .applyTo(group);
        if (!newGroup.equals(group)) {
            context.addChange(new Change.AlterRole(newGroup, group));
        }
    }

    private static void checkSuperuserOptions(Statement.RoleOptions options, CatalogView catalog) {
        if (Objects.equals(options.isSuperuser(), true) || Objects.equals(options.bypassesRowSecurity(), true)) {
            catalog.checkSuperuser("give a role SUPERUSER or BYPASSRLS");
        }
    }

    private static void checkNotAdministrator(Role role) {
        if (role.id() == Role.ADMINISTRATOR_ID) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "role \"" + role.name() + "\" must keep a password that does not expire");
        }
    }

    /** Checks that the current role may grant and revoke the group. Creates Role.MONITOR at its first use. */
    private static int resolveGroupId(String groupName, StatementContext context) {
        if (groupName.equals(Role.MONITOR.name())
                && context.getScope().getSnapshot().findRole(groupName).isEmpty()) {
            context.addChange(new Change.CreateRole(Role.MONITOR));
        }
        Role group = context.getScope().catalog().getRole(groupName);
        new RoleAuthority(context).checkAdminOption(group, "grant or revoke");
        return group.id();
    }

    private static Role applyOptions(Role role, Statement.RoleOptions options, StatementContext context) {
        RoleAttributes oldAttributes = RoleAttributes.readFrom(role);
        RoleAttributes attributes = new RoleAttributes(
                Objects.requireNonNullElse(options.bypassesRowSecurity(), oldAttributes.bypassesRowSecurity()),
                Objects.requireNonNullElse(options.canCreateRoles(), oldAttributes.canCreateRoles()),
                options.validUntil() == null
                        ? oldAttributes.validUntilMicros()
                        : parseExpiry(options.validUntil(), context),
                oldAttributes.administratorIds());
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

    private static @Nullable Long parseExpiry(String text, StatementContext context) {
        return text.equalsIgnoreCase("infinity")
                ? null
                : (Long) TextFormat.parseValue(
                        DataType.TIMESTAMPTZ, text, context.getScope().evaluationContext());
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
