package io.nyala.parser.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A parsed statement. The parser refuses PostgreSQL statements and clauses that have no node here with 0A000. */
public sealed interface Statement {
    /** The statements that change SQL functions. */
    sealed interface Routine extends Statement {
        /** @param name the empty string if it has none */
        record Parameter(String name, TypeName type) {}

        /** @param bodyText one expression */
        record CreateFunction(
                QualifiedName name,
                boolean isReplace,
                List<Parameter> parameters,
                TypeName returnType,
                boolean isStrict,
                boolean isQuoted,
                String bodyText)
                implements Routine {}

        record SetFunctionOwner(
                QualifiedName name, @Nullable List<Parameter> parameters, String roleName) implements Routine {}

        record DropFunction(QualifiedName name, @Nullable List<Parameter> parameters, boolean ifExists)
                implements Routine {}
    }

    record ShowFunctions() implements Statement {}

    /** The statements of external tables and schemas. */
    sealed interface External extends Statement {
        /**
         * @param columns empty if the statement lists none
         * @param hasInferredColumns whether the source determines the columns. In a dump, columns then has the initial ones
         * @param partitionColumns null without PARTITIONED BY
         * @param source the format, and the location or else the catalog, namespace and table, by these words
         */
        record CreateTable(
                QualifiedName name,
                boolean ifNotExists,
                List<ColumnDefinition> columns,
                boolean hasInferredColumns,
                @Nullable List<String> partitionColumns,
                Map<String, String> source,
                Map<String, String> options)
                implements External {}

        record AlterTable(QualifiedName name, @Nullable String location, Map<String, String> options)
                implements External {}

        record RefreshTable(QualifiedName name, boolean isFull) implements External {}

        record CreateSchema(
                String name, boolean ifNotExists, String catalogName, String namespace, Map<String, String> options)
                implements External {}

        record RefreshSchema(String name) implements External {}
    }

    /** SELECT, VALUES, TABLE or WITH. */
    record Select(Query query) implements Statement {}

    /**
     * INSERT INTO or INSERT OVERWRITE.
     *
     * @param columnNames empty if the statement lists none. DEFAULT VALUES is a source of one row without columns
     * @param partitionValues the entries of the PARTITION clause
     */
    record Insert(
            QualifiedName table,
            List<String> columnNames,
            List<PartitionValue> partitionValues,
            Query source,
            boolean isOverwrite)
            implements Statement {}

    /** @param value null if one of the last columns of the source supplies the value */
    record PartitionValue(String columnName, @Nullable SqlExpression value, int position) {}

    /**
     * DELETE, UPDATE, MERGE or INSERT ... ON CONFLICT, as command says.
     *
     * @param sources the items of USING or FROM
     * @param condition that of WHERE, or of MERGE's ON
     * @param actions only MERGE has more than one
     */
    record ModifyRows(
            String command,
            List<Query.CommonTable> commonTables,
            boolean isRecursive,
            TableReference.NamedRelation target,
            List<TableReference> sources,
            @Nullable SqlExpression condition,
            List<RowAction> actions,
            List<Query.SelectItem> returning,
            @Nullable Upsert upsert)
            implements Statement {
        public boolean hasSource() {
            return !sources.isEmpty() || upsert != null;
        }

        /** Also for an upsert, which is analyzed as a MERGE on the primary key. */
        public boolean isMerge() {
            return command.equals("MERGE") || upsert != null;
        }
    }

    /** The source and the conflict target of INSERT ... ON CONFLICT. The target has keyColumnNames, a constraintName or neither. */
    record Upsert(
            Insert insert,
            List<String> keyColumnNames,
            @Nullable String constraintName) {}

    record Explain(Statement statement, boolean isAnalyze, boolean isVerbose, boolean isJson) implements Statement {}

    /**
     * COPY table FROM STDIN.
     *
     * @param options by lower-case name, with the legacy syntax converted: CSV becomes format=csv. An option without
     *     a value is "true". A column list is joined by commas, and an asterisk is "*"
     */
    record CopyFrom(QualifiedName table, List<String> columnNames, Map<String, String> options) implements Statement {}

    /** COPY ... TO STDOUT. The parser converts a table and column list to a query. Options are as in CopyFrom. */
    record CopyTo(Query query, Map<String, String> options) implements Statement {}

    record ColumnDefinition(String name, TypeName type, boolean isNotNull, int position) {}

    /** @param actions are applied to the new table */
    record CreateTable(
            QualifiedName name,
            boolean ifNotExists,
            List<ColumnDefinition> columns,
            List<String> partitionColumns,
            List<String> sortColumns,
            List<AlterAction> actions)
            implements Statement {}

    /** CREATE TABLE ... FROM FILES. An empty partitionColumns stands for the columns of the directories. */
    record CreateTableFromFiles(
            QualifiedName name,
            boolean ifNotExists,
            List<String> partitionColumns,
            List<String> sortColumns,
            AlterAction.ImportFiles source)
            implements Statement {}

    /**
     * CREATE TABLE AS.
     *
     * @param columnNames replaces the names of the first columns of query
     */
    record CreateTableAs(
            QualifiedName name,
            boolean ifNotExists,
            List<String> columnNames,
            List<String> partitionColumns,
            List<String> sortColumns,
            Query query,
            boolean hasData)
            implements Statement {}

    record CreateTableLike(
            QualifiedName name,
            boolean ifNotExists,
            QualifiedName source,
            boolean includesComments,
            boolean includesIndexes,
            List<String> partitionColumns,
            List<String> sortColumns)
            implements Statement {}

    enum CommitAction {
        PRESERVE_ROWS,
        DELETE_ROWS,
        DROP
    }

    /** @param creation any form of CREATE TABLE, without its ON COMMIT clause */
    record OnCommit(Statement creation, QualifiedName table, CommitAction action) implements Statement {}

    enum CommentTarget {
        MATERIALIZED_VIEW,
        TABLE,
        VIEW,
        COLUMN,
        SCHEMA,
        ROLE,
        DATABASE
    }

    /** @param text empty for NULL */
    record Comment(CommentTarget target, QualifiedName name, String text) implements Statement {}

    /** LOCK TABLE ... IN ACCESS SHARE MODE. */
    record LockTables(List<QualifiedName> tables) implements Statement {}

    /** @param queryText the source text of query */
    record CreateView(QualifiedName name, boolean isReplace, List<String> columnNames, Query query, String queryText)
            implements Statement {}

    record CreateSchema(
            String name, boolean ifNotExists, @Nullable String owner) implements Statement {}

    record CreateIndex(@Nullable String name, QualifiedName table, List<String> columnNames, boolean isUnique)
            implements Statement {}

    record CreateRollup(QualifiedName name, boolean ifNotExists, Query query, String queryText) implements Statement {}

    record CreateMaterializedView(CreateTableAs table, String queryText) implements Statement {}

    record RefreshMaterializedView(QualifiedName name, boolean hasData) implements Statement {}

    enum ObjectKind {
        TABLE,
        VIEW,
        MATERIALIZED_VIEW,
        SCHEMA,
        INDEX,
        ROLLUP,
        ROLE;

        /** Returns the keywords. */
        @Override
        public String toString() {
            return name().replace('_', ' ');
        }
    }

    record Drop(ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean isCascade) implements Statement {}

    record UndropTable(QualifiedName name) implements Statement {}

    record Truncate(List<QualifiedName> tables) implements Statement {}

    /** ALTER TABLE, ALTER VIEW or ALTER SCHEMA. A schema accepts Rename and SetOwner only. */
    record Alter(ObjectKind kind, QualifiedName name, boolean ifExists, List<AlterAction> actions)
            implements Statement {}

    /**
     * ANALYZE or VACUUM.
     *
     * @param command "ANALYZE" or "VACUUM"
     */
    record Maintenance(String command, boolean isFull, List<QualifiedName> tables) implements Statement {}

    /** CALL name(arguments). */
    record CallProcedure(QualifiedName name, List<SqlExpression> arguments) implements Statement {}

    /** Each null field is left at its default or current value. PASSWORD NULL is the empty password. */
    record RoleOptions(
            @Nullable Boolean canLogin,
            @Nullable Boolean isSuperuser,
            @Nullable String password,
            @Nullable Integer connectionLimit,
            @Nullable Boolean bypassesRowSecurity,
            @Nullable Boolean canCreateRoles,
            @Nullable String validUntil) {
        public RoleOptions(@Nullable Boolean canLogin, @Nullable Boolean isSuperuser, @Nullable String password) {
            this(canLogin, isSuperuser, password, null, null, null, null);
        }

        @Override
        public String toString() {
            return "RoleOptions[canLogin=" + canLogin + ", isSuperuser=" + isSuperuser + "]";
        }
    }

    /** CREATE ROLE, or CREATE USER, for which canLogin defaults to true. */
    record CreateRole(String name, RoleOptions options, List<String> memberOf) implements Statement {}

    record AlterRole(String name, RoleOptions options) implements Statement {}

    /**
     * ALTER ROLE ... SET or RESET.
     *
     * @param settingName null for RESET ALL
     * @param values empty to remove the setting
     */
    record AlterRoleSetting(String roleName, @Nullable String settingName, List<String> values) implements Statement {}

    sealed interface ResourceGroupStatement extends Statement {}

    record CreateResourceGroup(String name, boolean ifNotExists, Map<String, String> options)
            implements ResourceGroupStatement {}

    record AlterResourceGroup(String name, String newName, Map<String, String> options, List<String> resetOptionNames)
            implements ResourceGroupStatement {}

    record DropResourceGroup(String name, boolean ifExists) implements ResourceGroupStatement {}

    /** @param groupName null for NONE */
    record AssignResourceGroup(String roleName, @Nullable String groupName) implements ResourceGroupStatement {}

    enum GrantTarget {
        TABLE,
        SCHEMA,
        ALL_TABLES_IN_SCHEMA
    }

    /**
     * GRANT or REVOKE of privileges.
     *
     * @param privileges upper-case keywords, such as SELECT; empty for ALL PRIVILEGES, unless there are columnPrivileges
     * @param grantees role names; PUBLIC is "public"
     */
    record GrantPrivileges(
            boolean isRevoke,
            List<String> privileges,
            GrantTarget target,
            List<QualifiedName> objects,
            List<String> grantees,
            List<ColumnPrivilege> columnPrivileges)
            implements Statement {
        public GrantPrivileges(
                boolean isRevoke,
                List<String> privileges,
                GrantTarget target,
                List<QualifiedName> objects,
                List<String> grantees) {
            this(isRevoke, privileges, target, objects, grantees, List.of());
        }
    }

    /** @param name an upper-case keyword, which may be ALL */
    record ColumnPrivilege(String name, List<String> columnNames) {}

    /**
     * The clauses TO, USING and WITH CHECK of a policy. An absent one is empty or null.
     *
     * @param roleNames PUBLIC is "public"
     */
    record PolicyClauses(
            List<String> roleNames,
            @Nullable String usingText,
            @Nullable String checkText) {}

    /** @param command ALL, SELECT, INSERT, UPDATE or DELETE */
    record CreatePolicy(String name, QualifiedName table, boolean isPermissive, String command, PolicyClauses clauses)
            implements Statement {}

    record AlterPolicy(String name, QualifiedName table, String newName, PolicyClauses clauses) implements Statement {}

    record DropPolicy(String name, QualifiedName table, boolean ifExists) implements Statement {}

    /**
     * @param ownerNames empty for the current role
     * @param grant has the target TABLE or SCHEMA, and the names of IN SCHEMA as its objects
     */
    record AlterDefaultPrivileges(List<String> ownerNames, GrantPrivileges grant) implements Statement {}

    /** @param namesAdminOption true for WITH ADMIN OPTION, and for REVOKE ADMIN OPTION FOR */
    record GrantRoles(boolean isRevoke, List<String> roles, List<String> members, boolean namesAdminOption)
            implements Statement {
        public GrantRoles(boolean isRevoke, List<String> roles, List<String> members) {
            this(isRevoke, roles, members, false);
        }
    }

    /**
     * SET. TIME ZONE is "timezone", SCHEMA is "search_path", NAMES is "client_encoding", ROLE is "role", and SESSION
     * AUTHORIZATION is "session_authorization". Names are in lower case.
     *
     * @param values without quotes; empty for DEFAULT
     */
    record SetVariable(String name, List<String> values, boolean isLocal) implements Statement {}

    /** @param name null for RESET ALL */
    record ResetVariable(@Nullable String name) implements Statement {}

    /** @param name null for SHOW ALL. TRANSACTION ISOLATION LEVEL is "transaction_isolation" */
    record ShowVariable(@Nullable String name) implements Statement {}

    /** SHOW TABLES [FROM schemaName] [LIKE pattern]. */
    record ShowTables(@Nullable String schemaName, @Nullable String pattern) implements Statement {}

    record ShowSchemas() implements Statement {}

    record ShowPartitions(QualifiedName table) implements Statement {}

    /** SHOW CREATE TABLE or SHOW CREATE VIEW. */
    record ShowCreate(QualifiedName name) implements Statement {}

    /** DESCRIBE, or SHOW COLUMNS FROM. */
    record Describe(QualifiedName name) implements Statement {}

    /**
     * Each field is null if not specified.
     *
     * @param isolationLevel in lower case, such as "read committed"
     */
    record TransactionModes(
            @Nullable String isolationLevel, @Nullable Boolean isReadOnly) {}

    /** @param isStart whether it is spelled START TRANSACTION, which is then the command tag */
    record Begin(TransactionModes modes, boolean isStart) implements Statement {}

    record Commit(boolean isChained) implements Statement {}

    record Rollback(boolean isChained) implements Statement {}

    /** @param isSessionDefault true for SET SESSION CHARACTERISTICS AS TRANSACTION */
    record SetTransaction(TransactionModes modes, boolean isSessionDefault) implements Statement {}

    record Savepoint(String name) implements Statement {}

    record ReleaseSavepoint(String name) implements Statement {}

    record RollbackToSavepoint(String name) implements Statement {}

    record DeclareCursor(String name, Query query, boolean isBinary, boolean isScrollable, boolean isHoldable)
            implements Statement {}

    /** NEXT, PRIOR and ALL are FORWARD or BACKWARD with a count. FIRST and LAST are ABSOLUTE 1 and -1. */
    enum FetchDirection {
        FORWARD,
        BACKWARD,
        ABSOLUTE,
        RELATIVE
    }

    /**
     * FETCH or MOVE.
     *
     * @param rowCount Long.MAX_VALUE for ALL; not negative for FORWARD and BACKWARD
     */
    record Fetch(String cursorName, FetchDirection direction, long rowCount, boolean isMove) implements Statement {}

    /** @param name null for CLOSE ALL */
    record CloseCursor(@Nullable String name) implements Statement {}

    record Prepare(String name, List<TypeName> parameterTypes, ParsedStatement statement) implements Statement {}

    record Execute(String name, List<SqlExpression> arguments) implements Statement {}

    /** @param name null for DEALLOCATE ALL */
    record Deallocate(@Nullable String name) implements Statement {}

    /** @param target ALL, PLANS, SEQUENCES or TEMP */
    record Discard(String target) implements Statement {}

    /** Has no effect, since no session can listen. Connection pools send it. */
    record Unlisten() implements Statement {}
}
