package io.nyala.testing.fault.history;

import java.util.ArrayList;
import java.util.List;

/** The writes of the workload. Each adds its write id to a set that only grows, and that a Probe reads back. */
enum WriteKind {
    /** One transaction that fills three partitions of entries and adds a row to receipts. */
    LOAD,
    /** A single INSERT into the partitions that OVERWRITE replaces. */
    APPEND,
    /** Replaces partitions by their own rows and new ones, so a missed conflict erases another write. */
    OVERWRITE,
    /** A single INSERT into ledger, which the next four kinds copy in one statement and remove in a later one. */
    LEDGER_APPEND,
    READ_OVERWRITE,
    READ_TRUNCATE,
    READ_DROP_PARTITION,
    READ_DROP_TABLE,
    /** One transaction that adds a column to markers, and replaces a column of the table that LOAD writes. */
    ALTER;

    static final int LOAD_ROW_COUNT = 60;
    private static final int LOADS_PER_EPOCH = 20;

    /** More than one statement means a transaction, whose last statement is COMMIT. */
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
                writeId % 2 == 0 ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "CREATE TABLE staging (write_id bigint, part bigint) PARTITIONED BY (part)",
                "INSERT INTO staging SELECT write_id, part FROM ledger UNION ALL " + newRows));
        transaction.addAll(List.of(statements));
        transaction.add("COMMIT");
        return transaction;
    }

    /** Returns a pattern of the SQLSTATEs with which a concurrent write may make this one fail. */
    String getConflictStates() {
        return getSetName().equals("ledger") ? "40001|42P01" : "40001";
    }

    /** Writes with the same set name are observed by the same probes. */
    String getSetName() {
        return switch (this) {
            case LOAD -> "loads";
            case APPEND, OVERWRITE -> "revisions";
            case LEDGER_APPEND, READ_OVERWRITE, READ_TRUNCATE, READ_DROP_PARTITION, READ_DROP_TABLE -> "ledger";
            case ALTER -> "columns";
        };
    }
}
