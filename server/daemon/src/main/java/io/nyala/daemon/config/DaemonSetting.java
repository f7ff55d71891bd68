package io.nyala.daemon.config;

import static io.nyala.daemon.config.NodeRole.CATALOG;
import static io.nyala.daemon.config.NodeRole.HEALTH;
import static io.nyala.daemon.config.NodeRole.WORKER;

import io.nyala.common.LocalPaths;
import io.nyala.external.store.ObjectUrl;
import io.nyala.rpc.NodeAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One setting of a daemon. This declaration yields the command-line flag, the key in a configuration file, and the row
 * in docs/configuration.md.
 *
 * @param defaultValue null if the setting is required, or if its description states a computed default
 */
public record DaemonSetting<T>(
        String key,
        String valueLabel,
        Function<String, T> parser,
        @Nullable String defaultValue,
        Set<NodeRole> roles,
        String description) {
    private static final List<DaemonSetting<?>> SETTINGS = new ArrayList<>();
    private static final Set<NodeRole> ALL = EnumSet.allOf(NodeRole.class);
    private static final Function<String, Integer> PORT_PARSER = ValueParsers.createIntegerParser(1, 65_534);

    public static final DaemonSetting<String> NAME = define(
            "name",
            "NAME",
            ValueParsers::parseName,
            null,
            ALL,
            "The node's name, which is unique in the cluster and never changes. Required.");
    public static final DaemonSetting<Path> DATA_DIRECTORY = definePath(
            "data-directory", "DIRECTORY", EnumSet.of(WORKER, CATALOG), "Where the node keeps its state. Required.");
    public static final DaemonSetting<List<Path>> STORAGE_DIRECTORIES = define(
            "storage-directories",
            "DIRECTORY,...",
            ValueParsers::parseDirectories,
            null,
            EnumSet.of(WORKER),
            "One directory per disk, for data files and spills. Default: data-directory alone.");
    public static final DaemonSetting<Path> IMPORT_DIRECTORY = definePath(
            "import-directory",
            "DIRECTORY",
            EnumSet.of(WORKER),
            "The only directory that IMPORT FILES reads. MOVE copies its files unless it is on the file system of a storage directory. Default: import in data-directory.");
    public static final DaemonSetting<String> RACK = define(
            "rack",
            "NAME",
            Function.identity(),
            null,
            EnumSet.of(WORKER),
            "The failure domain; replicas of a file go to different racks. Default: advertised-host.");
    public static final DaemonSetting<String> BIND_ADDRESS = define(
            "bind-address", "HOST", Function.identity(), "127.0.0.1", ALL, "The address on which all ports listen.");
    public static final DaemonSetting<String> ADVERTISED_HOST = define(
            "advertised-host",
            "HOST",
            Function.identity(),
            null,
            ALL,
            "The host name or address at which other nodes reach this one. Default: bind-address, unless that is a wildcard.");
    public static final DaemonSetting<Integer> PORT = define(
            "port",
            "PORT",
            PORT_PARSER,
            null,
            ALL,
            "The port for other nodes. Default: 7400 for a worker, 7410 for the health service, 7420 for a catalog replica.");
    public static final DaemonSetting<Integer> HTTP_PORT = define(
            "http-port",
            "PORT",
            PORT_PARSER,
            null,
            ALL,
            "The port of the web page, /health and /metrics. Default: port + 1.");
    public static final DaemonSetting<Integer> SQL_PORT =
            define("sql-port", "PORT", PORT_PARSER, "5432", EnumSet.of(WORKER), "The port for PostgreSQL clients.");
    public static final DaemonSetting<NodeAddress> HEALTH_ADDRESS = define(
            "health-address",
            "HOST:PORT",
            NodeAddress::parse,
            "127.0.0.1:7410",
            EnumSet.of(WORKER, CATALOG),
            "The advertised host and the port of the health service.");
    public static final DaemonSetting<List<NodeAddress>> CATALOG_ADDRESSES = define(
            "catalog-addresses",
            "HOST:PORT,...",
            ValueParsers::parseAddresses,
            "127.0.0.1:7420",
            EnumSet.of(WORKER, CATALOG),
            "The advertised hosts and the ports of all catalog replicas, in the same order on every node.");
    public static final DaemonSetting<Path> SECRET_FILE = definePath(
            "secret-file",
            "FILE",
            ALL,
            "A file with the cluster secret: at least 16 characters, the same on every node. Required.");
    public static final DaemonSetting<Path> METRICS_TOKEN_FILE = definePath(
            "metrics-token-file",
            "FILE",
            EnumSet.of(WORKER),
            "A file with the bearer token that /metrics requires for the counters of work once a view hides rows from a role.");
    public static final DaemonSetting<Boolean> BOOTSTRAP = define(
            "bootstrap",
            "BOOLEAN",
            ValueParsers::parseBoolean,
            "false",
            EnumSet.of(CATALOG),
            "States that the cluster has never served, and creates an empty catalog unless one was restored. Pass it to every replica until the first worker has joined, and never again. A configuration file that was last modified before the machine booted cannot set it. It is ignored once it has started a cluster, until admin-password-file is written again.");
    public static final DaemonSetting<Integer> BOOTSTRAP_WORKERS = define(
            "bootstrap-workers",
            "COUNT",
            ValueParsers.createIntegerParser(1, Integer.MAX_VALUE),
            null,
            EnumSet.of(CATALOG),
            "The number of workers that must run before a new cluster first serves. Required with bootstrap; a restore otherwise waits for one. A first start that is repeated by mistake then waits for a worker that has the cluster's metadata, unless that many are empty.");
    public static final DaemonSetting<Path> ADMIN_PASSWORD_FILE = definePath(
            "admin-password-file",
            "FILE",
            EnumSet.of(CATALOG),
            "A file with the first password of the role admin. Required when bootstrap creates the catalog.");
    public static final DaemonSetting<Duration> DELETION_GRACE_PERIOD = define(
            "deletion-grace-period",
            "DURATION",
            ValueParsers::parseDuration,
            "2h",
            EnumSet.of(CATALOG),
            "How long removed files stay on the workers. A query that runs for longer may fail.");
    public static final DaemonSetting<Duration> WRITE_TIMEOUT = define(
            "write-timeout",
            "DURATION",
            ValueParsers::parseDuration,
            "24h",
            EnumSet.of(CATALOG),
            "How long a write may stay uncommitted before it is aborted and its files are deleted.");
    public static final DaemonSetting<String> TLS = define(
            "tls",
            "MODE",
            ValueParsers.createChoiceParser("auto", "on", "off"),
            "auto",
            ALL,
            "Whether all ports use TLS: on, off, or auto, which means on if bind-address is not a loopback address or tls-certificate-file is set. All nodes must agree.");
    public static final DaemonSetting<Path> TLS_CERTIFICATE_FILE = definePath(
            "tls-certificate-file",
            "FILE",
            ALL,
            "The node's certificate chain in PEM format, valid for advertised-host. Required with TLS.");
    public static final DaemonSetting<Path> TLS_KEY_FILE = definePath(
            "tls-key-file",
            "FILE",
            ALL,
            "The node's RSA or ECDSA private key in PKCS #8 PEM format. Required with TLS.");
    public static final DaemonSetting<Path> TLS_AUTHORITY_FILE = definePath(
            "tls-authority-file",
            "FILE",
            ALL,
            "The certificates, in PEM format, that sign those of all nodes. Required with TLS.");
    public static final DaemonSetting<List<URI>> LDAP_URLS = define(
            "ldap-urls",
            "URL,...",
            ValueParsers::parseUrls,
            null,
            EnumSet.of(WORKER),
            "The directory servers that verify external users, in the order of preference. Default: none.");
    public static final DaemonSetting<String> LDAP_BASE_DN = define(
            "ldap-base-dn",
            "DN",
            Function.identity(),
            null,
            EnumSet.of(WORKER),
            "The entry below which users and groups are searched. Required with ldap-urls.");
    public static final DaemonSetting<String> LDAP_BIND_DN = define(
            "ldap-bind-dn",
            "DN",
            Function.identity(),
            null,
            EnumSet.of(WORKER),
            "The account that searches the directory. Default: anonymous.");
    public static final DaemonSetting<Path> LDAP_BIND_PASSWORD_FILE =
            definePath("ldap-bind-password-file", "FILE", EnumSet.of(WORKER), "The password of ldap-bind-dn.");
    public static final DaemonSetting<String> LDAP_USER_ATTRIBUTE = define(
            "ldap-user-attribute",
            "NAME",
            Function.identity(),
            "uid",
            EnumSet.of(WORKER),
            "The attribute whose value, in lower case, is the user name.");
    public static final DaemonSetting<String> LDAP_GROUP_FILTER = define(
            "ldap-group-filter",
            "FILTER",
            Function.identity(),
            "(member={dn})",
            EnumSet.of(WORKER),
            "Selects a user's groups. {dn} stands for the user's entry, and {user} for the name.");
    public static final DaemonSetting<URI> OIDC_ISSUER = define(
            "oidc-issuer",
            "URL",
            URI::create,
            null,
            EnumSet.of(WORKER),
            "The OpenID Connect issuer whose tokens external users may send as their password. Default: none.");
    public static final DaemonSetting<String> OIDC_AUDIENCE = define(
            "oidc-audience",
            "TEXT",
            Function.identity(),
            null,
            EnumSet.of(WORKER),
            "The audience that a token must name. Required with oidc-issuer.");
    public static final DaemonSetting<String> OIDC_USER_CLAIM = define(
            "oidc-user-claim",
            "NAME",
            Function.identity(),
            "sub",
            EnumSet.of(WORKER),
            "The claim that holds the user name. Users must be unable to choose its value.");
    public static final DaemonSetting<String> OIDC_GROUPS_CLAIM = define(
            "oidc-groups-claim",
            "NAME",
            Function.identity(),
            "groups",
            EnumSet.of(WORKER),
            "The claim that lists the user's groups.");
    public static final DaemonSetting<Duration> EXTERNAL_SESSION_GRACE = define(
            "external-session-grace",
            "DURATION",
            ValueParsers::parseDuration,
            "30min",
            EnumSet.of(WORKER),
            "How long a session outlives its OIDC token. A removal from the LDAP directory ends it after this time or a minute, whichever is less.");
    public static final DaemonSetting<Path> IDENTITY_AUTHORITY_FILE = definePath(
            "identity-authority-file",
            "FILE",
            EnumSet.of(WORKER),
            "The certificates, in PEM format, that sign those of the directory and the issuer. Default: the JDK's.");
    public static final DaemonSetting<Integer> MAX_CONNECTIONS = define(
            "max-connections",
            "COUNT",
            ValueParsers.createIntegerParser(1, 100_000),
            "1000",
            EnumSet.of(WORKER),
            "The most client connections that this worker accepts at once.");
    public static final DaemonSetting<Integer> QUERY_THREADS = define(
            "query-threads",
            "COUNT",
            ValueParsers.createIntegerParser(1, 4096),
            null,
            EnumSet.of(WORKER),
            "The threads that execute fragments. Default: the number of processors.");
    public static final DaemonSetting<Long> QUERY_MEMORY = define(
            "query-memory",
            "SIZE",
            ValueParsers::parseSize,
            null,
            EnumSet.of(WORKER),
            "The memory that all queries, loads and sessions on this worker may hold together. Default: half of the Java heap, and at most 1.5 GiB per processor.");
    public static final DaemonSetting<Path> SPILL_DIRECTORY = definePath(
            "spill-directory",
            "DIRECTORY",
            EnumSet.of(WORKER),
            "Where queries write the operator state that does not fit query-memory. Default: spill in each storage directory.");
    public static final DaemonSetting<Long> AUTOMATIC_ROLLUP_SPACE = define(
            "automatic-rollup-space",
            "SIZE",
            text -> text.equals("0") ? 0 : ValueParsers.parseSize(text),
            null,
            EnumSet.of(WORKER),
            "The disk space of automatic rollups on this worker. Default: 5% of the free space at startup. 0 on all workers disables and drops them.");
    public static final DaemonSetting<Long> SPILL_LIMIT = define(
            "spill-limit",
            "SIZE",
            ValueParsers::parseSize,
            null,
            EnumSet.of(WORKER),
            "The disk space that all queries on this worker may spill to together. Default: half of the free space, at startup or whenever the limit is reached if that is more.");
    public static final DaemonSetting<Long> SPOOL_LIMIT = define(
            "spool-limit",
            "SIZE",
            ValueParsers::parseSize,
            null,
            EnumSet.of(WORKER),
            "The disk space that the query results and the COPY input on this worker may take together. Default: a quarter of the free space, at startup or whenever the limit is reached if that is more.");
    public static final DaemonSetting<Long> SPILL_THRESHOLD = define(
            "spill-threshold",
            "SIZE",
            ValueParsers::parseSize,
            null,
            EnumSet.of(WORKER),
            "For tests: operators spill above this size even if memory is free. Default: none.");
    public static final DaemonSetting<Integer> AGGREGATION_DIVISOR = define(
            "aggregation-divisor",
            "COUNT",
            ValueParsers.createIntegerParser(1, 1 << 20),
            "1",
            EnumSet.of(WORKER),
            "For tests: divides the sizes at which an aggregation freezes, bypasses or partitions its tables.");
    public static final DaemonSetting<Long> FILE_CACHE_SIZE = define(
            "file-cache-size",
            "SIZE",
            ValueParsers::parseSize,
            "2g",
            EnumSet.of(WORKER),
            "The disk space for copies of other workers' files, such as those of small joined tables.");
    public static final DaemonSetting<List<ObjectUrl>> EXTERNAL_LOCATIONS = define(
            "external-locations",
            "URL,...",
            ObjectUrl::parseUrls,
            null,
            EnumSet.of(WORKER),
            "The s3:// and file:// directories that external tables may read. Default: none.");
    public static final DaemonSetting<Path> EXTERNAL_CONNECTIONS_FILE = definePath(
            "external-connections-file",
            "FILE",
            EnumSet.of(WORKER),
            "A file with the endpoints and credentials of S3 stores and Iceberg catalogs. Default: none.");
    public static final DaemonSetting<Long> EXTERNAL_CACHE_SIZE = define(
            "external-cache-size",
            "SIZE",
            ValueParsers::parseSize,
            "20g",
            EnumSet.of(WORKER),
            "The disk space for cached ranges of external files, in all storage directories together.");
    public static final DaemonSetting<Long> DISK_RESERVE = define(
            "disk-reserve",
            "SIZE",
            ValueParsers::parseSize,
            "128m",
            EnumSet.of(WORKER),
            "The free disk space below which a disk accepts no new replicas.");
    public static final DaemonSetting<Duration> REPAIR_DELAY = define(
            "repair-delay",
            "DURATION",
            ValueParsers::parseDuration,
            "5min",
            EnumSet.of(WORKER),
            "How long a worker may be dead before its files are copied to other workers.");
    public static final DaemonSetting<Long> REPAIR_RATE = define(
            "repair-rate",
            "SIZE",
            ValueParsers::parseSize,
            null,
            EnumSet.of(WORKER),
            "The most bytes per second that this worker receives for repair. Default: 50m for each storage directory.");
    public static final DaemonSetting<Duration> SCRUB_PERIOD = define(
            "scrub-period",
            "DURATION",
            ValueParsers::parseDuration,
            "168h",
            EnumSet.of(WORKER),
            "The time within which a pass verifies the checksums of all files of this worker.");
    public static final DaemonSetting<Duration> SCRUB_INTERVAL = define(
            "scrub-interval",
            "DURATION",
            ValueParsers::parseDuration,
            "6h",
            EnumSet.of(WORKER),
            "The pause between two passes that verify the checksums of this worker's files.");
    public static final DaemonSetting<Duration> COMPACTION_DELAY = define(
            "compaction-delay",
            "DURATION",
            ValueParsers::parseDuration,
            "5min",
            EnumSet.of(WORKER),
            "The interval between compaction rounds. A round merges the small files that the previous round saw too."
                    + " Up to 5min, the small files of 64 writes to a partition are also merged at once.");
    public static final DaemonSetting<Integer> WARM_UP_ROUNDS = define(
            "warm-up-rounds",
            "COUNT",
            ValueParsers.createIntegerParser(0, 10_000),
            "40",
            EnumSet.of(WORKER),
            "How often a starting worker runs its sample queries on private tables. Steady traffic ends the large ones and pauses the small ones. A local cluster sets 1.");
    public static final DaemonSetting<Duration> WARM_UP_TIMEOUT = define(
            "warm-up-timeout",
            "DURATION",
            ValueParsers::parseDuration,
            "5s",
            EnumSet.of(WORKER),
            "The time after which a worker joins the cluster and warms up further in the background. The first round always comes first.");
    public static final DaemonSetting<Duration> DRAIN_TIMEOUT = define(
            "drain-timeout",
            "DURATION",
            ValueParsers::parseDuration,
            "30s",
            EnumSet.of(WORKER),
            "How long a worker waits for running queries after SIGTERM.");
    public static final DaemonSetting<Duration> SUSPECT_TIMEOUT = define(
            "suspect-timeout",
            "DURATION",
            ValueParsers.createDurationParser(Duration.ofSeconds(1)),
            "2500ms",
            EnumSet.of(HEALTH),
            "The silence after which peers are asked to probe a worker. Workers send a heartbeat every second.");
    public static final DaemonSetting<Duration> PROBE_TIMEOUT = define(
            "probe-timeout",
            "DURATION",
            ValueParsers.createDurationParser(Duration.ofMillis(100)),
            "2s",
            EnumSet.of(HEALTH),
            "How long those peers wait for an answer before they confirm the worker's death.");
    public static final DaemonSetting<String> LOG_LEVEL = define(
            "log-level",
            "LEVEL",
            ValueParsers.createChoiceParser("error", "warn", "info", "debug"),
            "info",
            ALL,
            "The least severe level that is logged to standard error: error, warn, info or debug.");
    public static final DaemonSetting<Duration> SLOW_STATEMENT_THRESHOLD = define(
            "slow-statement-threshold",
            "DURATION",
            ValueParsers::parseDuration,
            "10s",
            EnumSet.of(WORKER),
            "A statement that takes at least this long is logged with its query id, user and text, and system.query_history keeps its profile.");
    public static final DaemonSetting<Integer> QUERY_HISTORY_DAYS = define(
            "query-history-days",
            "COUNT",
            ValueParsers.createIntegerParser(0, 36_500),
            "30",
            EnumSet.of(WORKER),
            "The days for which system.query_history keeps a statement. With 0, none is recorded or dropped. Use the same value on all workers.");
    public static final DaemonSetting<Integer> AUDIT_LOG_DAYS = define(
            "audit-log-days",
            "COUNT",
            ValueParsers.createIntegerParser(0, 36_500),
            "400",
            EnumSet.of(WORKER),
            "The days for which system.audit_log keeps a record. With 0, none is recorded or dropped. Use the same value on all workers.");
    public static final DaemonSetting<Duration> QUERY_HISTORY_INTERVAL = define(
            "query-history-interval",
            "DURATION",
            ValueParsers.createDurationParser(Duration.ofMillis(100)),
            "20s",
            EnumSet.of(WORKER),
            "The time between two loads of system.query_history and of system.audit_log. Use the same value on all workers.");
    public static final DaemonSetting<Integer> PARENT_PID = define(
            "parent-pid",
            "PID",
            ValueParsers.createIntegerParser(1, Integer.MAX_VALUE),
            null,
            ALL,
            "The node exits when this process has ended, so that a crashed test leaves no node behind. Default: none.");

    /** Returns the description, followed by the default value if one is declared. */
    public String getHelpText() {
        return defaultValue == null ? description : description + " Default: " + defaultValue + ".";
    }

    public static List<DaemonSetting<?>> getSettings() {
        return List.copyOf(SETTINGS);
    }

    private static DaemonSetting<Path> definePath(
            String key, String valueLabel, Set<NodeRole> roles, String description) {
        return define(key, valueLabel, LocalPaths::parsePath, null, roles, description);
    }

    private static <T> DaemonSetting<T> define(
            String key,
            String valueLabel,
            Function<String, T> parser,
            @Nullable String defaultValue,
            Set<NodeRole> roles,
            String description) {
        DaemonSetting<T> setting = new DaemonSetting<>(key, valueLabel, parser, defaultValue, roles, description);
        SETTINGS.add(setting);
        return setting;
    }
}
