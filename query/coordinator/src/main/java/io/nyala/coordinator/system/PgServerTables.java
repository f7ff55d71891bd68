package io.nyala.coordinator.system;

import io.nyala.function.datetime.TimeZone;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.RoleAttributes;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.setting.RoleLimit;
import io.nyala.runtime.setting.RoleSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.Interval;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The relations of pg_catalog that describe the database, its roles and its settings. None shows a password. */
final class PgServerTables {

    private static final int TABLESPACE_OID = 1663;
    private static final int UTF8_ENCODING = 6;

    private record Membership(int groupId, int memberId) {}

    private PgServerTables() {}

    static List<SystemTable<?>> defineTables() {
        return List.of(
                defineDatabase(),
                defineTablespace(),
                defineRoles(),
                defineUser(),
                defineRoleSettings(),
                defineMembers(),
                defineSettings(),
                defineAccessMethods(),
                defineCollations(),
                defineTimeZones(),
                defineActivity());
    }

    private static SystemTable<String> defineDatabase() {
        return SystemTable.ofSmall("pg_database", _ -> Stream.of(CatalogView.DATABASE_NAME))
                .addConstants("oid oid", CatalogView.DATABASE_OID)
                .addColumns("datname name", name -> name)
                .addConstants("datdba oid", Role.ADMINISTRATOR_ID)
                .addConstants("encoding int4", UTF8_ENCODING)
                .addConstants("datlocprovider char", "c")
                .addConstants("datistemplate bool", false)
                .addConstants("datallowconn bool", true)
                .addConstants("datconnlimit int4", -1)
                .addConstants("datfrozenxid datminmxid oid", 0)
                .addConstants("dattablespace oid", TABLESPACE_OID)
                .addConstants("datcollate text", Setting.LC_COLLATE.getDefaultValue())
                .addConstants("datctype text", Setting.LC_CTYPE.getDefaultValue())
                .addNulls("daticulocale datcollversion text, datacl text[]");
    }

    private static SystemTable<String> defineTablespace() {
        return SystemTable.ofSmall("pg_tablespace", _ -> Stream.of("pg_default"))
                .addConstants("oid oid", TABLESPACE_OID)
                .addColumns("spcname name", name -> name)
                .addConstants("spcowner oid", Role.ADMINISTRATOR_ID)
                .addNulls("spcacl spcoptions text[]");
    }

    private static SystemTable<Role> defineRoles() {
        return SystemTable.ofSmall("pg_roles", catalog -> catalog.getSnapshot().getRoles().stream())
                .addColumns("oid oid", Role::id)
                .addColumns("rolname name", Role::name)
                .addColumns("rolsuper bool", Role::superuser)
                .addColumns(
                        "rolcreaterole bool",
                        role -> role.superuser()
                                || RoleAttributes.readFrom(role).canCreateRoles())
                .addColumns("rolcanlogin bool", Role::canLogin)
                .addConstants("rolinherit bool", true)
                .addConstants("rolcreatedb rolreplication bool", false)
                .addColumns(
                        "rolbypassrls bool",
                        role -> RoleAttributes.readFrom(role).bypassesRowSecurity())
                .addColumns(
                        "rolconnlimit int4",
                        role -> RoleLimit.CONNECTIONS.getValue(role) == Long.MAX_VALUE
                                ? -1
                                : (int) RoleLimit.CONNECTIONS.getValue(role))
                .addConstants("rolpassword text", "********")
                .addColumns(
                        "rolvaliduntil timestamptz",
                        role -> RoleAttributes.readFrom(role).validUntilMicros())
                .addColumns("rolconfig text[]", RoleSettings::formatEntries);
    }

    private static SystemTable<Role> defineRoleSettings() {
        return SystemTable.ofSmall(
                        "pg_db_role_setting",
                        catalog -> catalog.getSnapshot().getRoles().stream()
                                .filter(role -> RoleSettings.formatEntries(role) != null))
                .addConstants("setdatabase oid", 0)
                .addColumns("setrole oid", Role::id)
                .addColumns("setconfig text[]", RoleSettings::formatEntries);
    }

    private static SystemTable<Role> defineUser() {
        return SystemTable.ofSmall(
                        "pg_user",
                        catalog -> catalog.getSnapshot().getRoles().stream().filter(Role::canLogin))
                .addColumns("usename name", Role::name)
                .addColumns("usesysid oid", Role::id)
                .addColumns("usesuper bool", Role::superuser)
                .addConstants("usecreatedb userepl bool", false)
                .addColumns(
                        "usebypassrls bool",
                        role -> RoleAttributes.readFrom(role).bypassesRowSecurity())
                .addConstants("passwd text", "********")
                .addColumns(
                        "valuntil timestamptz",
                        role -> RoleAttributes.readFrom(role).validUntilMicros())
                .addColumns("useconfig text[]", RoleSettings::formatEntries);
    }

    private static SystemTable<Membership> defineMembers() {
        return SystemTable.ofSmall(
                        "pg_auth_members",
                        catalog -> catalog.getSnapshot().getRoles().stream()
                                .flatMap(role ->
                                        role.memberOfIds().stream().map(groupId -> new Membership(groupId, role.id()))))
                .addColumns("roleid oid", Membership::groupId)
                .addColumns("member oid", Membership::memberId)
                .addConstants("grantor oid", Role.ADMINISTRATOR_ID)
                .addLookups(
                        "admin_option bool",
                        (catalog, membership) -> RoleAttributes.readFrom(catalog.getSnapshot()
                                        .findRole(membership.groupId())
                                        .orElseThrow())
                                .administratorIds()
                                .contains(membership.memberId()));
    }

    private static SystemTable<Setting> defineSettings() {
        return SystemTable.ofSmall("pg_settings", _ -> Arrays.stream(Setting.values()))
                .addColumns("name text", Setting::getSqlName)
                .addLookups(
                        "setting text",
                        (catalog, setting) -> setting.isDuration()
                                ? Long.toString(
                                        catalog.getEnvironment().settings().getMillis(setting))
                                : catalog.getEnvironment().settings().getValue(setting))
                .addColumns("unit text", setting -> setting.isDuration() ? "ms" : null)
                .addColumns("short_desc text", Setting::getDescription)
                .addColumns("context text", setting -> setting.isReadOnly() ? "internal" : "user")
                .addColumns("boot_val text", Setting::getDefaultValue)
                .addLookups(
                        "reset_val text",
                        (catalog, setting) ->
                                catalog.getEnvironment().settings().getResetValue(setting))
                .addConstants("vartype text", "string")
                .addConstants("pending_restart bool", false)
                .addNulls(
                        "category extra_desc source min_val max_val sourcefile text, enumvals text[], sourceline int4");
    }

    private static SystemTable<String> defineAccessMethods() {
        return SystemTable.ofSmall(
                        "pg_am", _ -> Stream.of(Setting.DEFAULT_TABLE_ACCESS_METHOD.getDefaultValue(), "btree"))
                .addColumns(
                        "oid oid",
                        name -> name.equals("btree")
                                ? CatalogIndex.ACCESS_METHOD_OID
                                : PgRelationTables.ACCESS_METHOD_OID)
                .addColumns("amname name", name -> name)
                .addConstants("amhandler regproc", 0)
                .addColumns("amtype char", name -> name.equals("btree") ? "i" : "t");
    }

    private static SystemTable<String> defineCollations() {
        return SystemTable.ofSmall("pg_collation", _ -> Stream.of("default"))
                .addConstants("oid oid", CatalogTypes.DEFAULT_COLLATION_OID)
                .addColumns("collname name", name -> name)
                .addConstants(
                        "collnamespace oid", SystemSchema.PG_CATALOG.toSchema().id())
                .addConstants("collowner oid", Role.ADMINISTRATOR_ID)
                .addConstants("collprovider char", "d")
                .addConstants("collisdeterministic bool", true)
                .addConstants("collencoding int4", -1)
                .addNulls("collcollate collctype colliculocale collversion text");
    }

    private static SystemTable<ZonedDateTime> defineTimeZones() {
        return SystemTable.ofSmall(
                        "pg_timezone_names",
                        _ -> ZoneId.getAvailableZoneIds().stream()
                                .filter(name -> !name.startsWith("SystemV/"))
                                .sorted()
                                .map(name -> ZonedDateTime.now(ZoneId.of(name))))
                .addColumns("name text", time -> time.getZone().getId())
                .addColumns(
                        "abbrev text",
                        time -> TimeZone.of(time.getZone())
                                .getAbbreviation(TimeUnit.SECONDS.toMicros(time.toEpochSecond())))
                .addColumns(
                        "utc_offset interval",
                        time -> new Interval(
                                0, 0, TimeUnit.SECONDS.toMicros(time.getOffset().getTotalSeconds())))
                .addColumns("is_dst bool", time -> time.getZone().getRules().isDaylightSavings(time.toInstant()));
    }

    private static SystemTable<QueryInfo> defineActivity() {
        return SystemTable.ofSmall("pg_stat_activity", catalog -> catalog.getVisibleQueries().listSessions().stream())
                .markBlocking()
                .addConstants("datid oid", CatalogView.DATABASE_OID)
                .addConstants("datname name", CatalogView.DATABASE_NAME)
                .addColumns("pid int4", QueryInfo::getProcessId)
                .addColumns("usesysid oid", QueryInfo::getRoleId)
                .addColumns("usename name", QueryInfo::getUserName)
                .addColumns(
                        "query_start timestamptz", info -> info.getQueryId().isEmpty() ? null : info.getStartMicros())
                .addColumns("state text", info -> info.getQueryId().isEmpty() ? info.getState() : "active")
                .addColumns("query text", QueryInfo::getText)
                .addConstants("backend_type text", "client backend")
                .addNulls(
                        "client_port int4, application_name client_addr client_hostname wait_event_type wait_event text, backend_start xact_start state_change timestamptz");
    }
}
