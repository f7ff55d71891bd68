package io.nyala.coordinator.system;

import io.nyala.analyzer.context.RevocationCheck;
import io.nyala.analyzer.context.VirtualTableLookup;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.derived.DerivedDataService;
import io.nyala.coordinator.security.VisibleQueries;
import io.nyala.function.SessionFunctions;
import io.nyala.health.MembershipService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.VirtualTable;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.storage.ReplicaStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A metadata snapshot as one session sees it: name resolution, privileges, system tables and catalog functions. */
public final class CatalogView implements VirtualTableLookup, SessionFunctions {
    public static final String DATABASE_NAME = "nyala";
    public static final int DATABASE_OID = 5;
    public static final Set<Privilege> SCHEMA_PRIVILEGES =
            Collections.unmodifiableSet(EnumSet.of(Privilege.USAGE, Privilege.CREATE));
    public static final Set<Privilege> RELATION_PRIVILEGES =
            Collections.unmodifiableSet(EnumSet.range(Privilege.SELECT, Privilege.TRUNCATE));

    private final MetadataSnapshot snapshot;
    private final Role sessionRole;
    private final Role role;
    private final List<String> searchPath;
    private final Environment environment;
    private final boolean canChangeSettings;
    private final Viewers viewers;

    /** What system tables and catalog functions read besides the snapshot. */
    public record Environment(
            SessionSettings settings,
            int processId,
            MembershipService membership,
            ReplicaStatus fileStore,
            DerivedDataService derivedData,
            QueryHistory history) {}

    /** Throws if the session's user no longer exists, or is no longer a member of the role that it has set. */
    public CatalogView(MetadataSnapshot snapshot, int sessionRoleId, Environment environment) {
        this(snapshot, sessionRoleId, environment.settings().getValue(Setting.ROLE), environment, true);
    }

    private CatalogView(
            MetadataSnapshot snapshot,
            int sessionRoleId,
            String roleName,
            Environment environment,
            boolean canChangeSettings) {
        this.canChangeSettings = canChangeSettings;
        this.snapshot = snapshot;
        this.environment = environment;
        sessionRole = snapshot.findRole(sessionRoleId)
                .orElseThrow(() -> new NyalaException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the session's role has been dropped"));

        role = roleName.equals(Setting.ROLE.getDefaultValue()) ? sessionRole : getRole(roleName);
        checkMembership(sessionRole, role);
        searchPath = environment.settings().getSearchPath(role.name());
        viewers = new Viewers(snapshot, role, List.of(), RevocationCheck.NONE);
    }

    private CatalogView(CatalogView base, List<Integer> viewOwnerIds, RevocationCheck revocations) {
        snapshot = base.snapshot;
        sessionRole = base.sessionRole;
        role = base.role;
        searchPath = base.searchPath;
        environment = base.environment;
        canChangeSettings = base.canChangeSettings;
        viewers = new Viewers(snapshot, role, viewOwnerIds, revocations);
    }

    /** Returns a catalog whose checks also apply the revocations that are newer than its snapshot. */
    public CatalogView withRevocations(RevocationCheck revocations) {
        return new CatalogView(this, viewers.ownerIds(), revocations);
    }

    @Override
    public CatalogView withViewOwners(List<Integer> ownerIds) {
        return new CatalogView(this, ownerIds, viewers.revocations());
    }

    Viewers getViewers() {
        return viewers;
    }

    /** Returns the catalog of a session that has logged in as roleId. That role's expressions cannot change this session's settings. */
    public CatalogView withRole(int roleId) {
        return new CatalogView(snapshot, roleId, Setting.ROLE.getDefaultValue(), environment, false);
    }

    boolean canChangeSettings() {
        return canChangeSettings;
    }

    @Override
    public @Nullable VirtualTable findTable(String schemaName, String tableName) {
        if (!SystemSchema.mayContainTable(schemaName, tableName)) {
            return null;
        }
        return SystemTables.findTable(schemaName, tableName)
                .map(table -> table.bindTo(this))
                .orElse(null);
    }

    @Override
    public PlanNode planScan(PlanNode.VirtualScan scan, ColumnAllocator allocator) {
        if (scan.table().getName().equals(SystemLog.AUDIT_LOG.name())) {
            return AuditLogScan.createPlan(this, scan, allocator);
        }
        return scan.table().getName().equals(SystemLog.QUERY_HISTORY.name())
                ? QueryHistoryScan.createPlan(this, scan, allocator)
                : scan;
    }

    @Override
    public @Nullable Object invokeFunction(String name, List<Object> arguments) {
        return new CatalogFunctions(this).invokeFunction(name, arguments);
    }

    public MetadataSnapshot getSnapshot() {
        return snapshot;
    }

    /** Returns the role whose privileges apply. */
    public Role getRole() {
        return role;
    }

    public Role getSessionRole() {
        return sessionRole;
    }

    public Role getRole(String name) {
        return snapshot.findRole(name)
                .orElseThrow(
                        () -> new NyalaException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
    }

    /** Returns a role that the current role is a member of. */
    public Role getAssumableRole(String name) {
        Role group = getRole(name);
        checkMembership(role, group);
        return group;
    }

    /** Like getAssumableRole, for the new owner of an object in schemaId. Only a superuser may name one without CREATE there. */
    public Role getNewOwner(String name, int oldOwnerId, int schemaId) {
        Role owner = getAssumableRole(name);
        checkAllowed(
                role.superuser()
                        || owner.id() == oldOwnerId
                        || schemaId == Schema.TEMPORARY.id()
                        || snapshot.hasPrivilege(owner.id(), schemaId, Privilege.CREATE),
                "permission denied for schema %s: the new owner \"%s\" needs CREATE on it"
                        .formatted(
                                snapshot.findSchema(schemaId)
                                        .orElse(Schema.TEMPORARY)
                                        .name(),
                                name));
        return owner;
    }

    public String getRoleName(int roleId) {
        return snapshot.findRole(roleId).map(Role::name).orElse("unknown (OID=" + roleId + ")");
    }

    public List<String> getSearchPath() {
        return searchPath;
    }

    /** Returns the stored schemas of the search path that exist and that the role may use. */
    public List<Schema> getSearchedSchemas() {
        return searchPath.stream()
                .distinct()
                .flatMap(name -> snapshot.findSchema(name).stream())
                .filter(this::canUseSchema)
                .toList();
    }

    /** Throws for a system schema, which no statement may change. */
    public Optional<Schema> findSchema(String name) {
        if (SystemSchema.findByName(name).isPresent()
                || Schema.isTemporaryName(name)
                || name.equals(Schema.LOGS.name())) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"" + name + "\" is a system schema");
        }
        return snapshot.findSchema(name);
    }

    public Schema getSchema(String name) {
        return findSchema(name)
                .orElseThrow(() ->
                        new NyalaException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist"));
    }

    /** Whether a new relation with name would be temporary, by its qualifier or else by the search path. */
    public boolean isTemporaryTarget(QualifiedName name) {
        return Schema.isTemporaryName(
                name.getQualifier() != null
                        ? name.getQualifier()
                        : searchPath.stream()
                                .filter(schemaName -> Schema.isTemporaryName(schemaName)
                                        || snapshot.findSchema(schemaName)
                                                .filter(this::canUseSchema)
                                                .isPresent())
                                .findFirst()
                                .orElse(null));
    }

    /** Returns the schema of a new relation, and checks that the role may create it there. */
    public Schema getCreationSchema(QualifiedName name) {
        checkDatabase(name);
        if (isTemporaryTarget(name)) {
            return Schema.TEMPORARY;
        }
        String qualifier = name.getQualifier();
        Schema schema = qualifier != null
                ? getSchema(qualifier)
                : getSearchedSchemas().stream()
                        .findFirst()
                        .orElseThrow(() -> new NyalaException(
                                SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
        checkSchemaPrivilege(schema, Privilege.CREATE);
        return schema;
    }

    /** Resolves name as a query would, so that a system table can hide a stored relation. */
    public Optional<CatalogRelation> findAnyRelation(QualifiedName name) {
        checkDatabase(name);
        String qualifier = name.getQualifier();
        if (qualifier != null) {
            snapshot.findSchema(qualifier).ifPresent(schema -> checkSchemaPrivilege(schema, Privilege.USAGE));
            return findInSchema(qualifier, name.getName());
        }
        for (String schemaName : getEffectiveSearchPath()) {
            Optional<CatalogRelation> relation = findInSchema(schemaName, name.getName());
            if (relation.isPresent()
                    && (relation.get().stored() == null
                            || canUseSchema(relation.get().schema()))) {
                return relation;
            }
        }
        return Optional.empty();
    }

    /** Resolves a stored table or view. Throws for a system table. */
    public Optional<Relation> findRelation(QualifiedName name) {
        return findAnyRelation(name)
                .map(relation -> Optional.ofNullable(relation.stored())
                        .orElseThrow(() -> new NyalaException(
                                SqlState.INSUFFICIENT_PRIVILEGE,
                                "permission denied: \"" + name + "\" is a system table")));
    }

    public Relation getRelation(QualifiedName name) {
        return findRelation(name).orElseThrow(() -> createUndefinedRelationError(name));
    }

    public TableMetadata getTable(QualifiedName name) {
        return toTable(getRelation(name));
    }

    /** Like getTable, and also accepts a materialized view. */
    public TableMetadata getStoredRelation(QualifiedName name) {
        return getRelation(name) instanceof TableMetadata table ? table : getTable(name);
    }

    public List<Relation> getRelations(Schema schema) {
        return snapshot.getRelations().stream()
                .filter(relation -> relation.getSchemaId() == schema.id())
                .toList();
    }

    public boolean hasRole(int groupId) {
        return snapshot.hasRole(role.id(), groupId);
    }

    public boolean hasAnyPrivilege(Relation relation) {
        return viewers.haveAnyPrivilege(relation);
    }

    public boolean isRestrictedByPolicies(Relation relation) {
        return RowSecurity.restrictsRole(snapshot, role.id(), relation);
    }

    /** Requires privilege on all rows and columns of relation. As in PostgreSQL, policies do not restrict TRUNCATE. */
    public void checkPrivilege(Relation relation, Privilege privilege) {
        checkColumnPrivilege(relation, privilege, relation.getColumns());
        checkAllowed(
                privilege == Privilege.TRUNCATE || !isRestrictedByPolicies(relation),
                "permission denied for table " + relation.getName()
                        + ": this statement cannot apply its row-level security policies");
    }

    /** Requires privilege on relation or on each of columns. It ignores policies, so it does not authorize the use of rows. */
    public void checkColumnPrivilege(Relation relation, Privilege privilege, List<Column> columns) {
        if (privilege != Privilege.SELECT && relation instanceof TableMetadata table) {
            table.checkNotExternal();
        }
        checkAllowed(
                snapshot.hasPrivilege(role.id(), relation.getId(), privilege)
                        || (!columns.isEmpty()
                                && ColumnGrant.findGrantedColumnIds(snapshot, role.id(), relation, privilege)
                                        .containsAll(
                                                columns.stream().map(Column::id).toList())),
                "permission denied for " + getKindName(relation) + " " + relation.getName());
        viewers.revocations().checkWritable(role.id(), relation);
    }

    public void checkOwner(Relation relation) {
        checkAllowed(
                hasRole(relation.getOwnerId()), "must be owner of " + getKindName(relation) + " " + relation.getName());
    }

    public void checkOwner(Schema schema) {
        checkAllowed(hasRole(schema.ownerId()), "must be owner of schema " + schema.name());
    }

    /** @param action completes "must be superuser to" */
    public void checkSuperuser(String action) {
        checkAllowed(role.superuser(), "must be superuser to " + action);
    }

    public void checkMembership(Role member, Role group) {
        if (member != group) {
            checkAllowed(snapshot.hasRole(member.id(), group.id()), "must be member of role \"" + group.name() + "\"");
        }
    }

    public static String getKindName(Relation relation) {
        return MaterializedViews.isMaterialized(relation)
                ? "materialized view"
                : relation instanceof TableMetadata ? "table" : "view";
    }

    public static void checkKind(Relation relation, Statement.ObjectKind kind) {
        String expectedName = kind.toString().toLowerCase(Locale.ROOT);
        if (!getKindName(relation).equals(expectedName)) {
            throw new NyalaException(
                    SqlState.WRONG_OBJECT_TYPE, "\"" + relation.getName() + "\" is not a " + expectedName);
        }
    }

    public static TableMetadata toTable(Relation relation) {
        checkKind(relation, Statement.ObjectKind.TABLE);
        return (TableMetadata) relation;
    }

    public static NyalaException createUndefinedRelationError(QualifiedName name) {
        return new NyalaException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist")
                .withPosition(name.position());
    }

    Environment getEnvironment() {
        return environment;
    }

    VisibleQueries getVisibleQueries() {
        int roleId = viewers.getStatementRoleId(sessionRole.id());
        return new VisibleQueries(environment.history(), roleId, getRoleName(roleId));
    }

    /** Returns the search path with the temporary schema and pg_catalog in front, unless they are listed. */
    public List<String> getEffectiveSearchPath() {
        String catalogName = SystemSchema.PG_CATALOG.toSchema().name();
        List<String> path = new ArrayList<>(searchPath);
        if (!path.contains(catalogName)) {
            path.addFirst(catalogName);
        }
        if (hasTemporarySchema() && path.stream().noneMatch(Schema::isTemporaryName)) {
            path.addFirst(Schema.TEMPORARY.name());
        }
        return path;
    }

    static boolean isUserRelation(Relation relation) {
        return relation.getSchemaId() != Schema.LOGS.id();
    }

    boolean hasTemporarySchema() {
        return snapshot.findSchema(Schema.TEMPORARY.id()).isPresent();
    }

    Stream<Schema> streamSchemas() {
        return Stream.concat(
                Arrays.stream(SystemSchema.values()).map(SystemSchema::toSchema),
                snapshot.getSchemas().stream().filter(schema -> schema.id() != Schema.LOGS.id()));
    }

    /** Returns the relations that restrictions allows, given the names of the columns that hold their OID and name. An empty name stands for a column that the table lacks. */
    Stream<CatalogRelation> streamRelations(ScanRestrictions restrictions, String oidColumn, String nameColumn) {
        Predicate<Object> oidTest = restrictions.getTest(oidColumn);
        Predicate<Object> nameTest = restrictions.getTest(nameColumn);
        Stream<Relation> candidates = restrictions
                .findOnlyValue(oidColumn)
                .map(oid -> snapshot.findRelation(((Long) oid).intValue()).stream())
                .or(() -> restrictions
                        .findOnlyValue(nameColumn)
                        .map(name -> snapshot.getSchemas().stream()
                                .flatMap(schema -> snapshot.findRelation(schema.id(), (String) name).stream())))
                .orElseGet(() -> snapshot.getRelations().stream());
        return Stream.concat(
                SystemTables.getRelations().stream()
                        .filter(relation -> oidTest.test((long) relation.oid()) && nameTest.test(relation.name())),
                candidates
                        .filter(CatalogView::isUserRelation)
                        .filter(relation -> oidTest.test((long) relation.getId()) && nameTest.test(relation.getName()))
                        .map(relation -> CatalogRelation.of(snapshot, relation)));
    }

    Optional<CatalogRelation> findAnyRelation(long oid) {
        return oid < MetadataSnapshot.FIRST_OBJECT_ID
                ? SystemTables.getRelations().stream()
                        .filter(relation -> relation.oid() == oid)
                        .findFirst()
                : snapshot.findRelation((int) oid).map(relation -> CatalogRelation.of(snapshot, relation));
    }

    /** Whether the unqualified name of relation resolves to it. */
    boolean isVisible(CatalogRelation relation) {
        return findAnyRelation(new QualifiedName(List.of(relation.name()), 0))
                .filter(found -> found.oid() == relation.oid())
                .isPresent();
    }

    /** Whether information_schema and the system schema list relation. */
    boolean isListed(CatalogRelation relation) {
        return relation.stored() == null || hasAnyPrivilege(relation.stored());
    }

    Stream<CatalogRelation.Attribute> streamListedAttributes(CatalogRelation relation) {
        return viewers.streamListedAttributes(relation);
    }

    private Optional<CatalogRelation> findInSchema(String schemaName, String name) {
        return SystemSchema.mayContainTable(schemaName, name)
                ? SystemTables.findRelation(schemaName, name)
                : snapshot.findRelation(schemaName, name)
                        .filter(CatalogView::isUserRelation)
                        .map(relation -> CatalogRelation.of(snapshot, relation));
    }

    private boolean canUseSchema(Schema schema) {
        return schema.id() != Schema.LOGS.id() && snapshot.hasPrivilege(role.id(), schema.id(), Privilege.USAGE);
    }

    private void checkSchemaPrivilege(Schema schema, Privilege privilege) {
        checkAllowed(
                snapshot.hasPrivilege(role.id(), schema.id(), privilege),
                "permission denied for schema " + schema.name());
    }

    private static void checkDatabase(QualifiedName name) {
        if (name.parts().size() > 3
                || (name.parts().size() == 3 && !name.parts().getFirst().equals(DATABASE_NAME))) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED, "cross-database references are not implemented: " + name)
                    .withPosition(name.position());
        }
    }

    private static void checkAllowed(boolean isAllowed, String message) {
        if (!isAllowed) {
            throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, message);
        }
    }
}
