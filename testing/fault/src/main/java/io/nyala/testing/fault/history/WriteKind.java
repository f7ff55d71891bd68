package io.nyala.testing.fault.history;

import java.util.ArrayList;
import java.util.List;

/** The writes of the workload. Each adds its write id to a set that only grows, and that a Probe reads back. */
enum WriteKind {
    /** One transaction that fills three partitions of entries and adds a row to receipts. */
    LOAD,
    /** A single INSERT into the partitions that OVERWRITE replaces. */
    APPEND,
    /** As APPEND, with COPY FROM STDIN. */
    COPY,
    /** Fills and changes a temporary table in several commits, and then appends its rows as APPEND does. */
    TEMPORARY_APPEND,
    /** Fills a new table, drops it and restores it in separate commits, and then moves its rows to the table of APPEND. */
    UNDROP,
    /** Replaces partitions by their own rows and new ones, so a missed conflict erases another write. */
    OVERWRITE,
    /** A single INSERT into ledger, which the next four kinds copy in one statement and remove in a later one. */
    LEDGER_APPEND,
    READ_OVERWRITE,
    READ_TRUNCATE,
    READ_DROP_PARTITION,
    READ_DROP_TABLE,
    /** One transaction that inserts pending rows into balances, and activates them in an UPDATE that changes other writes' rows too. */
    UPDATE_ROWS,
    /** Commits its rows together with a pending one, which hides them until a DELETE removes it and all obsolete rows. */
    DELETE_ROWS,
    /** One MERGE that inserts its own rows, and updates and deletes those of recent writes. */
    MERGE_ROWS,
    /** Appends its id to a text in two rows, so a lost or repeated update shows. */
    UPDATE_LIST,
    /** A VALUES list into a table with a primary key, which may share its commit with other sessions. */
    KEYED_APPEND,
    /** One ON CONFLICT that inserts its own rows, updates those of recent writes, and proposes keys that concurrent ones do too. */
    UPSERT,
    /** A VALUES list under a producer's number. Several clients send one at once to one worker, which may share their commit. */
    PRODUCER_APPEND,
    /** A transaction whose client gives up during the COMMIT. RELOAD follows it with the same write id. */
    ABANDONED_APPEND,
    /** Replaces the rows of its write id, which are doubled if it misses an abandoned commit, or precedes it. */
    RELOAD,
    /** One transaction that adds a column to markers, and replaces a column of the table that LOAD writes. */
    ALTER;

    /** In a list of statements: the client waits there, so that faults meet the state that it has prepared. */
    static final String PAUSE = "";

    static final int LOAD_ROW_COUNT = 60;
    private static final int LOADS_PER_EPOCH = 20;

    /** The last statement makes the write visible. */
    List<String> createStatements(int writeId) {
        String revisions = "SELECT %d, part FROM generate_series(0, 1) AS series (part)".formatted(writeId);
        return switch (this) {
            case LOAD ->
                List.of(
                        "BEGIN",
                        """
                        INSERT INTO entries (write_id, amount, epoch, part)
                        SELECT %d, id, %d, id %% 3 FROM facts WHERE id <= %d""".formatted(writeId, writeId / LOADS_PER_EPOCH, LOAD_ROW_COUNT),
                        "INSERT INTO receipts VALUES (%d, 2, %d)".formatted(writeId, writeId / LOADS_PER_EPOCH),
                        "COMMIT");
            case APPEND -> List.of("INSERT INTO revisions " + revisions);
            case COPY -> List.of("COPY revisions FROM STDIN");
            case TEMPORARY_APPEND ->
                List.of(
                        "DISCARD TEMP",
                        "CREATE TEMP TABLE pending AS SELECT %d::bigint AS write_id, -id AS part FROM facts WHERE id <= 24"
                                .formatted(writeId),
                        "COPY pending FROM STDIN",
                        "DELETE FROM pending WHERE part BETWEEN -23 AND 0",
                        PAUSE,
                        "INSERT INTO revisions SELECT write_id, greatest(part, 0) FROM pending");
            case UNDROP ->
                List.of(
                        "CREATE TABLE dropped_%d (write_id, part) AS %s".formatted(writeId, revisions),
                        "DROP TABLE dropped_" + writeId,
                        PAUSE,
                        "UNDROP TABLE dropped_" + writeId,
                        createBegin(writeId),
                        "INSERT INTO revisions SELECT * FROM dropped_" + writeId,
                        "DROP TABLE dropped_" + writeId,
                        "COMMIT");
            case OVERWRITE ->
                List.of("INSERT OVERWRITE revisions SELECT write_id, part FROM revisions UNION ALL " + revisions);
            case LEDGER_APPEND -> List.of("INSERT INTO ledger " + revisions);
            case READ_OVERWRITE ->
                createLedgerRewrite(
                        writeId, revisions, "INSERT OVERWRITE ledger SELECT * FROM staging", "DROP TABLE staging");
            case READ_TRUNCATE ->
                createLedgerRewrite(
                        writeId,
                        revisions,
                        "TRUNCATE ledger",
                        "INSERT INTO ledger SELECT * FROM staging",
                        "DROP TABLE staging");
            case READ_DROP_PARTITION ->
                createLedgerRewrite(
                        writeId,
                        revisions,
                        "ALTER TABLE ledger DROP PARTITION (part >= 0)",
                        "INSERT INTO ledger SELECT * FROM staging",
                        "DROP TABLE staging");
            case READ_DROP_TABLE ->
                createLedgerRewrite(writeId, revisions, "DROP TABLE ledger", "ALTER TABLE staging RENAME TO ledger");
            case UPDATE_ROWS ->
                List.of(
                        createBegin(writeId),
                        "INSERT INTO balances VALUES (%1$d, 'pending', 0, 0), (%1$d, 'pending', 1, 1), (%1$d, 'obsolete', 0, 0)"
                                .formatted(writeId),
                        """
                    UPDATE balances SET state = 'active', amount = amount + 1 - 2 * part
                    WHERE (write_id = %1$d AND state = 'pending') OR (write_id %% 7 = %1$d %% 7 AND state = 'active')""".formatted(writeId),
                        "COMMIT");
            case DELETE_ROWS ->
                List.of(
                        "INSERT INTO balances VALUES (%1$d, 'active', 0, 0), (%1$d, 'active', 1, 1), (%1$d, 'pending', 0, 1)"
                                .formatted(writeId),
                        "DELETE FROM balances WHERE state = 'obsolete' OR (write_id = %d AND state = 'pending')"
                                .formatted(writeId));
            case MERGE_ROWS -> List.of("""
                    MERGE INTO balances
                    USING (SELECT id, part FROM generate_series(%1$d - 40, %1$d) AS ids (id), generate_series(0, 1) AS parts (part)) AS recent
                    ON write_id = recent.id AND balances.part = recent.part
                    WHEN MATCHED AND state = 'active' THEN UPDATE SET amount = amount + 1 - 2 * recent.part
                    WHEN MATCHED AND state = 'obsolete' THEN DELETE
                    WHEN NOT MATCHED AND recent.id = %1$d THEN INSERT VALUES (recent.id, 'active', recent.part, recent.part)""".formatted(writeId));
            case KEYED_APPEND -> List.of("INSERT INTO parcels VALUES (%1$d, 0, 0), (%1$d, 1, 1)".formatted(writeId));
            case PRODUCER_APPEND -> List.of("INSERT INTO deliveries VALUES (%1$d, 0), (%1$d, 1)".formatted(writeId));
            case ABANDONED_APPEND -> List.of("BEGIN", "INSERT INTO deliveries " + revisions, "COMMIT");
            case RELOAD ->
                List.of("DELETE FROM deliveries WHERE write_id = %d; INSERT INTO deliveries %s"
                        .formatted(writeId, revisions));
            case UPSERT -> List.of("""
                    INSERT INTO parcels
                    SELECT * FROM parcels WHERE write_id BETWEEN greatest(1, %1$d - 40) AND %1$d - 1
                    UNION ALL SELECT id, part, part FROM unnest(ARRAY[%1$d, -%1$d / 40]) AS id, generate_series(0, 1) AS part
                    ON CONFLICT (write_id, part) DO UPDATE SET amount = parcels.amount + 1 - 2 * excluded.part""".formatted(writeId));
            case UPDATE_LIST -> List.of("UPDATE lists SET write_ids = write_ids || ',%d'".formatted(writeId));
            case ALTER ->
                List.of(
                        "BEGIN",
                        "ALTER TABLE markers ADD COLUMN c%d integer".formatted(writeId),
                        "ALTER TABLE entries DROP COLUMN extra",
                        "ALTER TABLE entries ADD COLUMN extra bigint",
                        "COMMIT");
        };
    }

    /** Returns a transaction that copies ledger and newRows to the table staging, and then runs statements. */
    private static List<String> createLedgerRewrite(int writeId, String newRows, String... statements) {
        List<String> transaction = new ArrayList<>(List.of(
                createBegin(writeId),
                "CREATE TABLE staging (write_id bigint, part bigint) PARTITIONED BY (part)",
                "INSERT INTO staging SELECT write_id, part FROM ledger UNION ALL " + newRows));
        transaction.addAll(List.of(statements));
        transaction.add("COMMIT");
        return transaction;
    }

    /** Returns the input of each COPY statement of a write. */
    static String createCopyInput(int writeId) {
        return "%1$d\t0\n%1$d\t1\n".formatted(writeId);
    }

    private static String createBegin(int writeId) {
        return isRepeatableRead(writeId) ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN";
    }

    /** Whether a concurrent commit of otherKind may make the write writeId of this kind fail with 40001. */
    boolean mayConflictWith(int writeId, WriteKind otherKind) {
        boolean hasSameSet = getSetName().equals(otherKind.getSetName());
        return switch (this) {
            case OVERWRITE, READ_OVERWRITE, READ_TRUNCATE, READ_DROP_PARTITION, READ_DROP_TABLE -> hasSameSet;
            case UPDATE_ROWS -> hasSameSet && isRepeatableRead(writeId);
            case LEDGER_APPEND -> otherKind == READ_DROP_TABLE;
            case LOAD,
                    APPEND,
                    COPY,
                    TEMPORARY_APPEND,
                    UNDROP,
                    DELETE_ROWS,
                    MERGE_ROWS,
                    UPDATE_LIST,
                    KEYED_APPEND,
                    UPSERT,
                    PRODUCER_APPEND,
                    ABANDONED_APPEND,
                    RELOAD,
                    ALTER -> false;
        };
    }

    private static boolean isRepeatableRead(int writeId) {
        return writeId % 2 == 1;
    }

    /** Writes with the same set name are observed by the same probes. */
    String getSetName() {
        return switch (this) {
            case LOAD -> "loads";
            case APPEND, COPY, TEMPORARY_APPEND, UNDROP, OVERWRITE -> "revisions";
            case LEDGER_APPEND, READ_OVERWRITE, READ_TRUNCATE, READ_DROP_PARTITION, READ_DROP_TABLE -> "ledger";
            case UPDATE_ROWS, DELETE_ROWS, MERGE_ROWS -> "balances";
            case UPDATE_LIST -> "lists";
            case KEYED_APPEND, UPSERT -> "parcels";
            case PRODUCER_APPEND, ABANDONED_APPEND, RELOAD -> "deliveries";
            case ALTER -> "columns";
        };
    }
}
