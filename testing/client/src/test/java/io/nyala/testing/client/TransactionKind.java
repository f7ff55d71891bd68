package io.nyala.testing.client;

import io.nyala.metadata.Change;
import java.util.List;

/** The transactions that TransactionPairTest runs on the objects of SETUP. Each "@" stands for a unique prefix. */
enum TransactionKind {
    INSERT(Sql.AS_OWNER + "INSERT INTO @a.t (id, w, day) VALUES (2, 20, 2)", Change.AddFiles.class),
    IMPORT("ALTER TABLE @a.t IMPORT FILES FROM 'pairs'", Change.RecordImport.class),
    OVERWRITE("INSERT OVERWRITE @a.t (id, w, day) VALUES (3, 30, 1)", Change.OverwritePartitions.class),
    UPDATE("UPDATE @a.t SET w = w + 1", Change.Deletion.class),
    DELETE("DELETE FROM @a.t WHERE id = 1", Change.Deletion.class),
    MARK_DELETED("SET LOCAL deletion_vectors = always; DELETE FROM @a.k WHERE id = 1", Change.Deletion.class),
    INSERT_KEY("INSERT INTO @a.k VALUES (3, 1)", Change.AddFiles.class),
    UPSERT(
            "SET LOCAL deletion_vectors = always; INSERT INTO @a.k VALUES (1, 5), (3, 5) ON CONFLICT (id) DO UPDATE SET w = k.w + 5",
            Change.Deletion.class),
    INSERT_UNDER_SEQUENCE(
            Sql.SET_SEQUENCE + "INSERT INTO @a.t (id, w, day) VALUES (6, 60, 1)", Change.RecordSequence.class),
    ADD_PRIMARY_KEY("ALTER TABLE @a.t ADD PRIMARY KEY (w, day)", Change.SetPrimaryKey.class),
    TRUNCATE(Sql.AS_OWNER + "TRUNCATE @a.t", Change.DropPartitions.class),
    DROP_ABSENT_PARTITION("ALTER TABLE @a.t DROP PARTITION (day = 2)", Change.DropPartitions.class),
    RELOAD_PARTITION(
            "ALTER TABLE @a.t DROP PARTITION (day = 2); INSERT INTO @a.t (id, w, day) VALUES (4, 40, 2)",
            Change.DropPartitions.class),
    REBUILD_BY_RENAME(
            Sql.COPY_TABLE + "ALTER TABLE @a.t RENAME TO t_old; ALTER TABLE @a.t_new RENAME TO t",
            Change.RenameRelation.class),
    REBUILD_BY_DROP(Sql.COPY_TABLE + "DROP TABLE @a.t; ALTER TABLE @a.t_new RENAME TO t", Change.DropRelation.class),
    REBUILD_AFTER_RENAME(
            "ALTER TABLE @a.t RENAME TO t_old; CREATE TABLE @a.t PARTITIONED BY (day) AS SELECT * FROM @a.t_old",
            Change.CreateTable.class),
    REBUILD_SCHEMA(
            "CREATE SCHEMA @d; CREATE TABLE @d.t PARTITIONED BY (day) AS SELECT * FROM @a.t; DROP SCHEMA @a CASCADE;"
                    + " ALTER SCHEMA @d RENAME TO @a",
            Change.DropSchema.class),
    SWAP_TABLES(
            "ALTER TABLE @a.t RENAME TO x; ALTER TABLE @a.u RENAME TO t; ALTER TABLE @a.x RENAME TO u",
            Change.RenameRelation.class),
    MIGRATE_COLUMN(Sql.COPY_COLUMN + "ALTER TABLE @a.t RENAME w2 TO w", Change.DropColumn.class),
    MIGRATE_TO_OTHER_NAME(Sql.COPY_COLUMN, Change.DropColumn.class),
    ADD_COLUMN("ALTER TABLE @a.t ADD COLUMN IF NOT EXISTS c int", Change.AddColumn.class),
    DROP_COLUMN("ALTER TABLE @a.t DROP COLUMN IF EXISTS w", Change.DropColumn.class),
    RENAME_COLUMN_TO_X("ALTER TABLE @a.t RENAME w TO x", Change.RenameColumn.class),
    RENAME_COLUMN_TO_Y("ALTER TABLE @a.t RENAME w TO y", Change.RenameColumn.class),
    WIDEN_COLUMN("ALTER TABLE @a.t ALTER w TYPE bigint", Change.AlterColumnType.class),
    DROP_NOT_NULL("ALTER TABLE @a.t ALTER id DROP NOT NULL", Change.DropNotNull.class),
    SORT_BY("ALTER TABLE @a.t SORT BY (w)", Change.SetExtension.class),
    RENAME_TABLE("ALTER TABLE @a.t RENAME TO renamed", Change.RenameRelation.class),
    MOVE_TABLE(Sql.AS_OWNER + "ALTER TABLE @a.t SET SCHEMA @b", Change.RenameRelation.class),
    DROP_TABLE(Sql.AS_OWNER + "DROP TABLE IF EXISTS @a.t", Change.DropRelation.class),
    TAKE_TABLE("ALTER TABLE @a.t OWNER TO admin; REVOKE ALL ON @a.t FROM @reader", Change.SetOwner.class),
    GRANT_SELECT(Sql.AS_OWNER + "GRANT SELECT ON @a.t TO @reader", Change.SetPrivileges.class),
    CREATE_TABLE(Sql.AS_OWNER + "CREATE TABLE IF NOT EXISTS @b.created (id int)", Change.CreateTable.class),
    REVOKE_FROM_READER(
            "ALTER DEFAULT PRIVILEGES FOR ROLE @owner IN SCHEMA @b REVOKE SELECT ON TABLES FROM @reader;"
                    + " REVOKE ALL ON ALL TABLES IN SCHEMA @b FROM @reader",
            Change.SetExtension.class),
    CREATE_VIEW("CREATE VIEW @b.weights AS SELECT w FROM @a.t", Change.CreateView.class),
    REPLACE_VIEW(
            Sql.AS_OWNER + "CREATE OR REPLACE VIEW @a.v AS SELECT id + 1 AS id FROM @a.u", Change.CreateView.class),
    DROP_VIEW("DROP VIEW @a.v; REVOKE CREATE ON SCHEMA @a FROM @owner", Change.DropRelation.class),
    COMMENT_VIEW("COMMENT ON VIEW @a.v IS 'comment'", Change.SetExtension.class),
    CREATE_ROLLUP(
            Sql.AS_OWNER + "CREATE ROLLUP IF NOT EXISTS totals AS SELECT sum(w) FROM @a.t", Change.CreateObject.class),
    DROP_ROLLUP(Sql.AS_OWNER + "DROP ROLLUP @a.counts", Change.DropObject.class),
    MATERIALIZE("CREATE MATERIALIZED VIEW @b.stored AS SELECT w FROM @a.t WITH NO DATA", Change.CreateObject.class),
    UNDROP(Sql.AS_OWNER + "UNDROP TABLE @a.@dropped", Change.UndropTable.class),
    REUSE_DROPPED(
            "UNDROP TABLE @a.@dropped; ALTER TABLE @a.@dropped OWNER TO admin; ALTER TABLE @a.@dropped RENAME TO secret;"
                    + " INSERT INTO @a.secret VALUES (42); DROP TABLE @a.secret",
            Change.UndropTable.class),
    CREATE_SCHEMA("SET LOCAL ROLE @operator; CREATE SCHEMA IF NOT EXISTS @c", Change.CreateSchema.class),
    RENAME_SCHEMA_TO_C("ALTER SCHEMA @a RENAME TO @c", Change.RenameSchema.class),
    RENAME_SCHEMA_TO_D("ALTER SCHEMA @a RENAME TO @d", Change.RenameSchema.class),
    DROP_SCHEMA("DROP SCHEMA @a CASCADE", Change.DropSchema.class),
    GRANT_MEMBERSHIP("SET LOCAL ROLE @operator; GRANT @group TO @operator", Change.SetMembership.class),
    DEMOTE_OPERATOR("ALTER ROLE @operator NOSUPERUSER; REVOKE @group FROM @operator", Change.AlterRole.class),
    CREATE_ROLE("SET LOCAL ROLE @operator; CREATE ROLE @member IN ROLE @group", Change.CreateRole.class),
    DROP_ROLE("DROP ROLE IF EXISTS @group", Change.DropRole.class),
    CREATE_RESOURCE_GROUP(
            "SET LOCAL ROLE @operator; CREATE RESOURCE GROUP IF NOT EXISTS @b; ALTER ROLE @reader RESOURCE GROUP @b",
            Change.CreateObject.class),
    RENAME_RESOURCE_GROUP("ALTER RESOURCE GROUP @a RENAME TO @b", Change.ReplaceObject.class),
    DROP_RESOURCE_GROUP("DROP RESOURCE GROUP IF EXISTS @a", Change.DropObject.class),
    ACTIVATE_WORKER(
            "SET LOCAL ROLE @operator; CALL system.set_worker_lifecycle('worker-1', 'active')",
            Change.SetWorkerLifecycle.class);

    /** Each is a transaction. */
    static final List<String> SETUP = List.of("""
            CREATE ROLE @owner; CREATE ROLE @reader; CREATE ROLE @group; CREATE ROLE @operator SUPERUSER; CREATE RESOURCE GROUP @a;
            GRANT @group TO @operator; CREATE SCHEMA @a; CREATE SCHEMA @b; GRANT ALL ON SCHEMA @a, @b TO @owner;
            SET LOCAL ROLE @owner;
            CREATE TABLE @a.t (id int NOT NULL, w int, day int) PARTITIONED BY (day); INSERT INTO @a.t VALUES (1, 10, 1);
            CREATE TABLE @a.u (id int NOT NULL, w int, day int) PARTITIONED BY (day);
            CREATE ROLLUP counts AS SELECT count(*) FROM @a.u;
            CREATE TABLE @a.k (id int PRIMARY KEY, w int); INSERT INTO @a.k VALUES (1, 10), (2, 20);
            CREATE VIEW @a.v AS SELECT id FROM @a.u; CREATE TABLE @a.@dropped (id int);
            ALTER DEFAULT PRIVILEGES IN SCHEMA @b GRANT SELECT ON TABLES TO @reader""", "DROP TABLE @a.@dropped");

    static final String TEARDOWN = """
            DROP SCHEMA IF EXISTS @a, @b, @c, @d CASCADE; DROP ROLE IF EXISTS @owner, @reader, @group, @operator, @member;
            DROP RESOURCE GROUP IF EXISTS @a; DROP RESOURCE GROUP IF EXISTS @b""";

    final String sql;

    /** The kind of change that this transaction covers. */
    final Class<? extends Change.Request> changeClass;

    TransactionKind(String sql, Class<? extends Change.Request> changeClass) {
        this.sql = sql;
        this.changeClass = changeClass;
    }

    static final class Sql {
        static final String SET_SEQUENCE = "SET LOCAL producer_id = '@'; SET LOCAL producer_sequence = 1; ";
        static final String AS_OWNER = "SET LOCAL ROLE @owner; ";
        static final String COPY_TABLE = "CREATE TABLE @a.t_new PARTITIONED BY (day) AS SELECT * FROM @a.t; ";
        static final String COPY_COLUMN =
                "ALTER TABLE @a.t ADD w2 bigint; UPDATE @a.t SET w2 = w; ALTER TABLE @a.t DROP w; ";
    }
}
