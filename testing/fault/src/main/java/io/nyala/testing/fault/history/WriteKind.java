package io.nyala.testing.fault.history;

import java.util.List;

/** The writes of the workload. Each adds its write id to a set that only grows, and that a Probe reads back. */
enum WriteKind {
    /** One transaction that fills three partitions of entries and adds a row to receipts. */
    LOAD,
    /** A single INSERT into the partitions that OVERWRITE replaces. */
    APPEND,
    /** Replaces partitions by their own rows and new ones, so a missed conflict erases another write. */
    OVERWRITE,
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
            case ALTER ->
                List.of(
                        "BEGIN",
                        "ALTER TABLE markers ADD COLUMN c%d integer".formatted(writeId),
                        "ALTER TABLE entries DROP COLUMN extra",
                        "ALTER TABLE entries ADD COLUMN extra bigint",
                        "COMMIT");
        };
    }

    /** Writes with the same set name are observed by the same probes. */
    String getSetName() {
        return switch (this) {
            case LOAD -> "loads";
            case APPEND, OVERWRITE -> "revisions";
            case ALTER -> "columns";
        };
    }
}
