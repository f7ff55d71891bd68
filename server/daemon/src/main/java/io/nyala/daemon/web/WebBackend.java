package io.nyala.daemon.web;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.Coordinator;
import io.nyala.coordinator.attempt.AttemptProfile;
import io.nyala.coordinator.history.QueryDetail;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.daemon.LocalSession;
import io.nyala.daemon.http.Json;
import io.nyala.daemon.proto.LoginRequest;
import io.nyala.daemon.proto.PageContent;
import io.nyala.daemon.proto.PageRequest;
import io.nyala.daemon.proto.WebUser;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.Role;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.PlanPrinter;
import io.nyala.rpc.ClusterSecret;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The worker's side of the web page: it checks logins, and computes the content of pages with the user's privileges. */
public final class WebBackend {
    /** Marks the page's own statements, which the list of queries and the latency chart leave out. */
    public static final String STATEMENT_PREFIX = "SELECT /* web page */ ";

    private static final Duration LOGIN_VALIDITY = Duration.ofHours(8);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_CONCURRENT_REQUESTS = 8;
    private static final int MAX_PASSWORD_LENGTH = 1024;
    private static final String LIST_QUERIES = STATEMENT_PREFIX + """
            query_id, user_name, text, state, error_message, start_time, elapsed_ms, attempt_count, node_count, scanned_row_count
            FROM system.queries WHERE NOT starts_with(text, $2) AND strpos(lower(text || ' ' || user_name || ' ' || state), lower($1)) > 0
            ORDER BY state = 'running' DESC, start_time DESC LIMIT 100""";
    private static final String LIST_TABLES = STATEMENT_PREFIX + """
            schema_name, table_name, owner, partition_key, file_count, row_count, size_bytes, count(*) OVER () AS table_count
            FROM system.tables WHERE strpos(lower(schema_name || '.' || table_name), lower($1)) > 0
            ORDER BY size_bytes DESC, table_name LIMIT 100""";
    private static final String COUNT_REPLICAS = STATEMENT_PREFIX + """
            live_replica_count, count(*) AS file_count, sum(size_bytes)::bigint AS size_bytes,
            count(DISTINCT table_name) AS table_count, min(table_name) AS example_table
            FROM system.files GROUP BY 1 ORDER BY 1""";

    private final RpcTransport transport;
    private final MembershipService membership;
    private final MetadataService metadata;
    private final Coordinator coordinator;
    private final ClusterOverview overview;
    private final ClusterSecret secret;
    private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS);
    private final Semaphore loginPermits = new Semaphore(2);

    public WebBackend(
            RpcTransport transport,
            MembershipService membership,
            MetadataService metadata,
            Coordinator coordinator,
            ClusterOverview overview,
            ClusterSecret secret) {
        this.transport = transport;
        this.membership = membership;
        this.metadata = metadata;
        this.coordinator = coordinator;
        this.overview = overview;
        this.secret = secret;
    }

    public void registerHandlers() {
        registerHandler(WebMessageTypes.LOGIN, LoginRequest.parser(), loginPermits, this::checkPassword);
        registerHandler(WebMessageTypes.PAGE, PageRequest.parser(), requestPermits, this::computePage);
    }

    private <T> void registerHandler(
            int messageType, Parser<T> parser, Semaphore permits, Function<T, MessageLite> handler) {
        transport.registerHandler(messageType, message -> {
            T request = message.parsePayload(parser);
            if (!permits.tryAcquire()) {
                throw new NyalaException(SqlState.TOO_MANY_CONNECTIONS, "too many requests at once; try again");
            }
            message.respondWhenComplete(
                    CompletableFuture.supplyAsync(() -> handler.apply(request), Thread::startVirtualThread)
                            .whenComplete((_, _) -> permits.release()));
        });
    }

    private WebUser checkPassword(LoginRequest login) {
        ScramVerifier verifier = coordinator
                .findVerifier(login.getUserName())
                .orElseGet(() -> ScramVerifier.createUnmatchable(login.getUserName(), new byte[1]));
        if (login.getPassword().length() > MAX_PASSWORD_LENGTH || !verifier.matchesPassword(login.getPassword())) {
            throw new NyalaException(SqlState.INVALID_PASSWORD, "wrong user name or password");
        }
        return WebUser.newBuilder()
                .setUserName(login.getUserName())
                .setPasswordDigest(digestVerifier(verifier))
                .setExpirySeconds(Instant.now().plus(LOGIN_VALIDITY).getEpochSecond())
                .build();
    }

    private ByteString digestVerifier(ScramVerifier verifier) {
        return ByteString.copyFrom(
                secret.computeCode("web password", verifier.storedKey().toByteArray()));
    }

    private PageContent computePage(PageRequest request) {
        String userName = request.getUser().getUserName();
        if (request.getUser().getExpirySeconds() < Instant.now().getEpochSecond()
                || coordinator
                        .findVerifier(userName)
                        .map(this::digestVerifier)
                        .filter(request.getUser().getPasswordDigest()::equals)
                        .isEmpty()) {
            throw new NyalaException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the login has expired");
        }
        String argument = request.getArgument();
        boolean superuser = metadata.getSnapshot()
                .findRole(userName)
                .filter(Role::superuser)
                .isPresent();
        String visibleUserName = superuser ? null : userName;
        WorkerInfo queryCoordinator = membership.getView().findWorker(argument.split(":", 2)[0]);
        if (request.getPage().equals("query")
                && queryCoordinator != null
                && !queryCoordinator.name().equals(transport.getLocalIdentity().name())) {
            return Futures.awaitResult(transport
                    .getConnection(queryCoordinator.address(), Lane.BULK)
                    .request(WebMessageTypes.PAGE, request, PageContent.parser(), PEER_TIMEOUT));
        }
        Object content = switch (request.getPage()) {
            case "overview" -> overview.collectOverview(metadata.getSnapshot());
            case "queries" -> queryRows(userName, LIST_QUERIES, argument, STATEMENT_PREFIX);
            case "tables" -> queryRows(userName, LIST_TABLES, argument);
            case "replication" -> queryRows(userName, COUNT_REPLICAS);
            case "query" -> describeQuery(argument, visibleUserName);
            case "cancel" -> coordinator.getQueryHistory().cancelClusterQuery(argument, visibleUserName);
            default -> throw new NyalaException(SqlState.UNDEFINED_OBJECT, "unknown page");
        };
        return PageContent.newBuilder().setJson(Json.format(content)).build();
    }

    private List<Map<String, Object>> queryRows(String userName, String sql, String... parameters) {
        try (LocalSession session = new LocalSession(coordinator, userName)) {
            return session.queryRows(sql, parameters);
        }
    }

    private Map<String, Object> describeQuery(String queryId, @Nullable String visibleUserName) {
        QueryDetail detail = coordinator
                .getQueryHistory()
                .findLocalDetail(queryId)
                .filter(found ->
                        visibleUserName == null || found.info().getUserName().equals(visibleUserName))
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_OBJECT, "the coordinator no longer has the details of this query"));
        Map<String, Object> fields = new HashMap<>();
        detail.info().getAllFields().forEach((field, value) -> fields.put(field.getName(), value));
        DistributedPlan plan = detail.plan();
        AttemptProfile profile = detail.profile();
        if (plan != null) {
            fields.put("plan", PlanPrinter.formatPlan(plan, profile == null ? PlanPrinter.Annotations.NONE : profile));
        }
        if (profile != null) {
            fields.put(
                    "timeline",
                    profile.nodes().stream()
                            .flatMap(WebBackend::describeFragments)
                            .toList());
        }
        return fields;
    }

    private static Stream<Map<String, Object>> describeFragments(AttemptProfile.NodeProfile node) {
        return node.statistics().getFragmentsList().stream()
                .map(fragment -> Map.of(
                        "node", node.workerName(),
                        "fragment_id", fragment.getFragmentId(),
                        "instance_count", fragment.getInstanceCount(),
                        "start_nanos", node.arrivalNanos() + fragment.getStartNanos(),
                        "end_nanos", node.arrivalNanos() + fragment.getEndNanos()));
    }
}
