package io.nyala.testing.fault.history;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A self-verifying part of a read. It returns a row count and a sum for each write id, and both are the same for every
 * complete write, so a missing or repeated row shows. A probe of the constant table returns write id 0 only.
 */
enum Probe {
    FACT_SCAN(null, 360_000, 64_800_180_000L, "SELECT 0, count(*), sum(id) FROM facts"),
    /** Large enough to be repartitioned among several workers. */
    FACT_JOIN(null, 360_000, 129_600_360_000L, """
            SELECT 0, count(*), sum(first.id + second.id)
            FROM facts AS first JOIN facts AS second ON first.mirror_id = second.id"""),
    /** An aggregate with many groups, a window and its sort, all of which can spill. */
    FACT_WINDOW(null, 30_000, 450_015_000L, """
            SELECT 0, count(*), sum(id) FROM (
                SELECT id, row_number() OVER (ORDER BY min(mirror_id) DESC) AS position
                FROM facts WHERE id <= 30000 GROUP BY id HAVING count(*) = 1) AS ranked
            WHERE position = id"""),
    ENTRY_SCAN(WriteKind.LOAD, 60, 1830, "SELECT write_id, count(*), sum(amount) FROM entries GROUP BY write_id"),
    RECEIPT_SCAN(WriteKind.LOAD, 1, 2, "SELECT write_id, count(*), sum(factor) FROM receipts GROUP BY write_id"),
    ENTRY_JOIN(WriteKind.LOAD, 60, 3660, """
            SELECT entries.write_id, count(*), coalesce(sum(amount * factor), 0)
            FROM entries LEFT JOIN receipts ON entries.write_id = receipts.write_id GROUP BY entries.write_id"""),
    REVISION_SCAN(WriteKind.APPEND, 2, 1, "SELECT write_id, count(*), sum(part) FROM revisions GROUP BY write_id"),
    LEDGER_SCAN(WriteKind.LEDGER_APPEND, 2, 1, "SELECT write_id, count(*), sum(part) FROM ledger GROUP BY write_id"),
    BALANCE_SCAN(WriteKind.UPDATE_ROWS, 2, 1, """
            SELECT write_id, count(*), sum(amount) FROM balances WHERE state <> 'obsolete'
            GROUP BY write_id HAVING max(state) = 'active'"""),
    PARCEL_SCAN(WriteKind.UPSERT, 2, 1, """
            SELECT write_id, count(*) + (SELECT count(*) - count(DISTINCT 2 * write_id + part) FROM parcels), sum(amount)
            FROM parcels WHERE write_id > 0 GROUP BY write_id"""),
    DELIVERY_SCAN(WriteKind.RELOAD, 2, 1, "SELECT write_id, count(*), sum(part) FROM deliveries GROUP BY write_id"),
    LIST_SCAN(WriteKind.UPDATE_LIST, 2, 1, """
            SELECT write_id::bigint, count(*), sum(part)
            FROM lists, unnest(string_to_array(write_ids, ',')) AS ids (write_id) WHERE write_id <> '' GROUP BY 1"""),
    COLUMN_LIST(WriteKind.ALTER, 1, 0, """
            SELECT substr(column_name, 2)::bigint, 1, 0 FROM information_schema.columns
            WHERE table_schema = current_schema() AND table_name = 'markers' AND column_name <> 'id'""");

    static final List<Probe> PAST_PROBES = List.of(ENTRY_SCAN, ENTRY_JOIN, REVISION_SCAN, BALANCE_SCAN, LIST_SCAN);
    static final String VERSION_LABEL = "VERSION";
    static final List<String> SETUP_STATEMENTS = List.of(
            "CREATE TABLE facts (id bigint, mirror_id bigint, part bigint) PARTITIONED BY (part)",
            "INSERT INTO facts SELECT id, 360001 - id, id % 12 FROM generate_series(1, 360000) AS series (id)",
            """
            CREATE TABLE entries (write_id bigint, amount bigint, extra bigint, epoch bigint, part bigint)
            PARTITIONED BY (epoch, part)""",
            "CREATE TABLE receipts (write_id bigint, factor bigint, epoch bigint) PARTITIONED BY (epoch)",
            "CREATE TABLE revisions (write_id bigint, part bigint) PARTITIONED BY (part)",
            "CREATE TABLE ledger (write_id bigint, part bigint) PARTITIONED BY (part)",
            "CREATE TABLE balances (write_id bigint, state text, amount bigint, part bigint) PARTITIONED BY (part)",
            "CREATE TABLE lists (write_ids text, part bigint) PARTITIONED BY (part)",
            "INSERT INTO lists VALUES ('', 0), ('', 1)",
            "CREATE TABLE parcels (write_id bigint, part bigint, amount bigint, PRIMARY KEY (write_id, part)) PARTITIONED BY (part)",
            "CREATE TABLE deliveries (write_id bigint, part bigint)",
            "CREATE TABLE markers (id bigint)");

    /** The set of write ids that this probe observes, or null for the constant table. */
    final @Nullable String setName;

    final long expectedRowCount;
    final long expectedSum;
    private final String sql;

    Probe(@Nullable WriteKind writeKind, long expectedRowCount, long expectedSum, String sql) {
        this.setName = writeKind == null ? null : writeKind.getSetName();
        this.expectedRowCount = expectedRowCount;
        this.expectedSum = expectedSum;
        this.sql = sql;
    }

    /** As createQuery at an earlier version, for one of PAST_PROBES. */
    String createPastQuery(long version) {
        return createQuery(List.of(this))
                .replace("metadata_version()", version + "::bigint")
                .replaceAll(
                        "(FROM|JOIN) (entries|receipts|revisions|balances|lists|parcels)",
                        "$0 FOR SYSTEM_VERSION AS OF " + version);
    }

    /** Returns one statement whose rows are (label, write id, row count, sum), with the version in a row of its own. */
    static String createQuery(Collection<Probe> probes) {
        return "SELECT '%s'::text, 0::bigint, metadata_version(), 0::bigint".formatted(VERSION_LABEL)
                + probes.stream()
                        .map(probe -> "\nUNION ALL " + probe.createCacheableQuery())
                        .collect(Collectors.joining());
    }

    /** As createQuery, without the version. */
    String createCacheableQuery() {
        return """
                SELECT '%s'::text, write_id::bigint, row_count::bigint, total::bigint
                FROM (%s) AS probe (write_id, row_count, total)""".formatted(name(), sql);
    }
}
