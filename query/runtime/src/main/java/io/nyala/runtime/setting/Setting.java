package io.nyala.runtime.setting;

import static io.nyala.runtime.setting.SettingParser.BOOLEAN;
import static io.nyala.runtime.setting.SettingParser.DURATION;
import static io.nyala.runtime.setting.SettingParser.READ_ONLY;
import static io.nyala.runtime.setting.SettingParser.TEXT;
import static io.nyala.runtime.setting.SettingParser.ofChoice;
import static io.nyala.runtime.setting.SettingParser.ofFixedValue;
import static io.nyala.runtime.setting.SettingParser.ofInteger;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The settings of a session. docs/settings.md is generated from these constants. */
@SuppressWarnings("ImmutableEnumChecker") // The parsers are stateless.
public enum Setting {
    SYNC_MODE(
            "sync_mode",
            "on",
            BOOLEAN,
            "With either value, a write is acknowledged once later queries on every worker see it. off only lets a worker be removed while witnesses are lost."),
    MIN_METADATA_VERSION(
            "min_metadata_version",
            "0",
            ofInteger(0, Long.MAX_VALUE),
            "The lowest metadata version that statements may read. The coordinator catches up or returns an error."),
    ALLOW_STALE_READS(
            "allow_stale_reads",
            "off",
            BOOLEAN,
            "Reads the local snapshot when neither the witnesses nor the catalog can be reached. Applies only to superusers, and to roles for which a superuser has stored it with ALTER ROLE."),
    MAX_QUERY_ATTEMPTS(
            "max_query_attempts",
            "3",
            ofInteger(1, 10),
            "Whole-query attempts. Up to 100 that meet a missing or corrupt replica, or a stopping worker, do not count. 1 returns the first failure and turns hedging off."),
    INSTANCES_PER_NODE(
            "instances_per_node", "0", ofInteger(0, 1024), "Instances of each fragment on each node. 0 is automatic."),
    HEDGING("hedging", "on", BOOLEAN, "Starts a second attempt of a read query that a slow node holds up."),
    QUERY_CACHE(
            "query_cache", "on", BOOLEAN, "off neither reads nor fills the cache of results and partial aggregates."),
    USE_INDEXES("use_indexes", "on", BOOLEAN, "off makes scans ignore indexes."),
    USE_ROLLUPS("use_rollups", "on", BOOLEAN, "off computes every aggregate from the rows of its tables."),
    QUERY_CACHE_TAG("query_cache_tag", "", TEXT, "Statements with different tags share no entry of that cache."),
    NODE_OPENING_MICROS(
            "node_opening_micros",
            "4000",
            ofInteger(0, 60_000_000),
            "The estimated scan time that one more worker must save to be added to a query."),
    DISABLED_OPTIMIZER_RULES(
            "disabled_optimizer_rules",
            "",
            SettingValues::checkRules,
            "Optional optimizer rules to skip: a list of names, or all."),
    LOAD_LABEL(
            "load_label",
            "",
            TEXT,
            "Labels writes. A repetition whose effect stands is skipped with a notice; another transaction on the same table fails with 42710."),
    PRODUCER_ID(
            "producer_id",
            "",
            TEXT,
            "Makes the session a producer, whose writes each need a producer_sequence and take effect exactly once."),
    PRODUCER_SEQUENCE(
            "producer_sequence",
            "-1",
            ofInteger(-1, Long.MAX_VALUE),
            "The number of the producer's next transaction that writes. A number that has been committed is skipped with a notice. The commit resets it to -1, which means none."),
    STATEMENT_TIMEOUT("statement_timeout", "0", DURATION, "Cancels a statement that runs longer. 0 means no timeout."),
    LOCK_TIMEOUT("lock_timeout", "0", DURATION, "How long a write waits for a lock; 0 is no limit."),
    LOCK_RESERVATION_TIMEOUT(
            "lock_reservation_timeout",
            "1s",
            DURATION,
            "A statement that has waited this long for one transaction lets later statements lock its other files meanwhile; 0 is no limit. It doubles with each such transaction."),
    IDLE_LOCK_TIMEOUT(
            "idle_lock_timeout",
            "10min",
            DURATION,
            "A transaction that is idle for this long fails with 40001 once another waits for its locks; 0 is no limit. It is read at the transaction's first lock."),
    DELETION_VECTORS(
            "deletion_vectors",
            "auto",
            ofChoice("auto", "always", "never"),
            "How DELETE, UPDATE and MERGE remove rows from a file. always marks them in a deletion vector, never rewrites the file, and auto chooses the cheaper way."),
    WORK_MEM("work_mem", "4MB", TEXT, "Has no effect. The worker's query-memory limits a query."),
    JIT("jit", "off", BOOLEAN, "Has no effect, because no code is generated."),
    ROW_SECURITY("row_security", "on", BOOLEAN, "If off, a statement fails where a row policy would apply."),
    SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "on", BOOLEAN, "Has no effect. pg_dump sets it."),
    QUOTE_ALL_IDENTIFIERS(
            "quote_all_identifiers",
            "off",
            BOOLEAN,
            "Has no effect. pg_dump sets it, and quotes the names that it prints itself."),
    CHECK_FUNCTION_BODIES("check_function_bodies", "on", BOOLEAN, "Has no effect. A dump sets it."),
    XMLOPTION("xmloption", "content", ofChoice("content", "document"), "Has no effect. A dump sets it."),
    DEFAULT_TABLESPACE("default_tablespace", "", ofFixedValue("", ""), "Accepts its default only."),
    TRANSACTION_TIMEOUT("transaction_timeout", "0", ofFixedValue("0", "0"), "Accepts its default only."),
    SYNCHRONOUS_COMMIT("synchronous_commit", "on", BOOLEAN, "Has no effect, because every commit is durable."),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT(
            "idle_in_transaction_session_timeout",
            "0",
            DURATION,
            "Ends a session, with its transaction and locks, that is idle in a transaction block for this long, or up to a second longer; 0 is no limit."),
    PASSWORD_ENCRYPTION(
            "password_encryption",
            "scram-sha-256",
            ofFixedValue("scram-sha-256", "scram-sha-256"),
            "Accepts its default only."),
    SEARCH_PATH(
            "search_path",
            "\"$user\", public",
            SettingValues::checkSearchPath,
            "The schemas in which unqualified names are looked up."),
    TIME_ZONE(
            "TimeZone",
            "UTC",
            SettingValues::parseTimeZone,
            "The zone for reading and printing timestamps with time zone."),
    APPLICATION_NAME("application_name", "", TEXT, "A name for the client."),
    ROLE("role", "none", TEXT, "The role whose privileges apply, which the session's user must be a member of."),
    CLIENT_ENCODING(
            "client_encoding", "UTF8", SettingValues::parseEncoding, "UTF8 or SQL_ASCII. Text is UTF-8 with both."),
    CLIENT_MIN_MESSAGES(
            "client_min_messages",
            "notice",
            ofChoice(
                    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning",
                    "error"),
            "warning suppresses notices, and error suppresses warnings too."),
    DEFAULT_TRANSACTION_ISOLATION(
            "default_transaction_isolation",
            "read committed",
            SettingValues::parseIsolationLevel,
            "The isolation level of new transactions."),
    DEFAULT_TRANSACTION_READ_ONLY(
            "default_transaction_read_only", "off", BOOLEAN, "Whether new transactions are read-only."),
    TRANSACTION_ISOLATION(
            "transaction_isolation",
            "read committed",
            SettingValues::parseIsolationLevel,
            "The isolation level of the current transaction."),
    TRANSACTION_READ_ONLY("transaction_read_only", "off", BOOLEAN, "Whether the current transaction is read-only."),
    EXTRA_FLOAT_DIGITS(
            "extra_float_digits",
            "1",
            ofInteger(1, 3),
            "Every supported value selects the shortest exact output of floating-point numbers."),
    DATE_STYLE(
            "DateStyle",
            "ISO, MDY",
            ofFixedValue("ISO, MDY", "(?:\\s*(?:iso|mdy|us)\\s*,?){1,2}"),
            "Accepts its default only."),
    INTERVAL_STYLE("IntervalStyle", "postgres", ofFixedValue("postgres", "postgres"), "Accepts its default only."),
    BYTEA_OUTPUT("bytea_output", "hex", ofFixedValue("hex", "hex"), "Accepts its default only."),
    STANDARD_CONFORMING_STRINGS(
            "standard_conforming_strings", "on", ofFixedValue("on", "on|true|1"), "Accepts its default only."),
    SESSION_AUTHORIZATION(
            "session_authorization", "", READ_ONLY, "The session's user. Read-only; resetting it ends SET ROLE."),
    IS_SUPERUSER("is_superuser", "off", READ_ONLY, "Whether the session's user was a superuser at login. Read-only."),
    SERVER_VERSION(
            "server_version",
            "15.0",
            READ_ONLY,
            "The PostgreSQL version whose behavior clients can expect. Read-only."),
    SERVER_VERSION_NUM("server_version_num", "150000", READ_ONLY, "server_version as an integer. Read-only."),
    SERVER_ENCODING("server_encoding", "UTF8", READ_ONLY, "Read-only."),
    LC_COLLATE("lc_collate", "C", READ_ONLY, "Text sorts by code point. Read-only."),
    LC_CTYPE("lc_ctype", "C.UTF-8", READ_ONLY, "Read-only."),
    INTEGER_DATETIMES("integer_datetimes", "on", READ_ONLY, "Read-only."),
    IN_HOT_STANDBY("in_hot_standby", "off", READ_ONLY, "Read-only."),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", READ_ONLY, "Read-only."),
    MAX_INDEX_KEYS("max_index_keys", "32", READ_ONLY, "Read-only."),
    DEFAULT_TABLE_ACCESS_METHOD(
            "default_table_access_method", "parquet", ofFixedValue("parquet", "parquet"), "Accepts its default only.");

    private static final Map<String, Setting> SETTINGS_BY_NAME = Arrays.stream(values())
            .collect(Collectors.toUnmodifiableMap(
                    setting -> setting.sqlName.toLowerCase(Locale.ROOT), setting -> setting));

    private final String sqlName;
    private final String defaultValue;
    private final SettingParser parser;
    private final String description;

    Setting(String sqlName, String defaultValue, SettingParser parser, String description) {
        this.sqlName = sqlName;
        this.defaultValue = defaultValue;
        this.parser = parser;
        this.description = description;
    }

    public static Optional<Setting> findByName(String name) {
        return Optional.ofNullable(SETTINGS_BY_NAME.get(name.toLowerCase(Locale.ROOT)));
    }

    public static Setting getByName(String name) {
        if (RoleLimit.findByName(name).isPresent()) {
            throw new NyalaException(
                            SqlState.CANT_CHANGE_RUNTIME_PARAMETER,
                            "parameter \"" + name + "\" is a limit of a role, and no session setting")
                    .withHint("A superuser sets it with ALTER ROLE ... SET, and pg_roles shows it.");
        }
        return findByName(name)
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\""));
    }

    public String getSqlName() {
        return sqlName;
    }

    public String getDefaultValue() {
        return defaultValue;
    }

    public String getDescription() {
        return description;
    }

    public boolean isReadOnly() {
        return parser == READ_ONLY;
    }

    public boolean isDuration() {
        return parser == DURATION;
    }

    String parseValue(String text) {
        return parser.parseValue(sqlName, text);
    }
}
