package io.nyala.daemon.web;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.Coordinator;
import io.nyala.coordinator.security.Authenticator;
import io.nyala.coordinator.security.VisibleQueries;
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
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** The worker's side of the web page: it computes the content of pages with the user's privileges. */
public final class WebBackend {
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_CONCURRENT_REQUESTS = 8;
    private static final int MAX_CONCURRENT_LOGINS = 128;
    private static final String LIST_QUERIES = """
            SELECT query_id, user_name, text, state, error_message, start_time, elapsed_ms, attempt_count, node_count, scanned_row_count
            FROM system.queries WHERE text NOT IN ($2, $3, $4)
            AND strpos(lower(concat_ws(' ', text, user_name, state, query_id)), lower($1)) > 0
            ORDER BY state = 'running' DESC, start_time DESC LIMIT 100""";
    private static final String LIST_TABLES = """
            SELECT schema_name, table_name, owner, partition_key, file_count, row_count, size_bytes, count(*) OVER () AS table_count
            FROM system.tables WHERE strpos(lower(schema_name || '.' || table_name), lower($1)) > 0
            ORDER BY size_bytes DESC, table_name LIMIT 100""";
    private static final String COUNT_REPLICAS = """
            SELECT live_replica_count, count(*) AS file_count, sum(size_bytes)::bigint AS size_bytes,
            count(DISTINCT table_name) AS table_count, min(table_name) AS example_table
            FROM system.files GROUP BY 1 ORDER BY 1""";

    private final RpcTransport transport;
    private final MembershipService membership;
    private final MetadataService metadata;
    private final Coordinator coordinator;
    private final ClusterOverview overview;
    private final WebLogins logins;
    private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS);
    private final Semaphore loginPermits = new Semaphore(MAX_CONCURRENT_LOGINS);

    public WebBackend(
            RpcTransport transport,
            MembershipService membership,
            MetadataService metadata,
            Coordinator coordinator,
            ClusterOverview overview,
            Authenticator authenticator) {
        this.transport = transport;
        this.membership = membership;
        this.metadata = metadata;
        this.coordinator = coordinator;
        this.overview = overview;
        this.logins = new WebLogins(authenticator, transport::getLocalIdentity);
    }

    /** Returns whether the page itself runs sql. The list of queries and the latency chart omit such statements. */
    public static boolean isPageStatement(String sql) {
        return sql.equals(LIST_QUERIES) || sql.equals(LIST_TABLES) || sql.equals(COUNT_REPLICAS);
    }

    public void registerHandlers() {
        registerHandler(WebMessageTypes.LOGIN, LoginRequest.parser(), loginPermits, logins::logIn);
        transport.registerHandler(
                WebMessageTypes.LOGOUT,
                message -> message.respond(logins.logOut(message.parsePayload(WebUser.parser()))));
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

    private PageContent computePage(PageRequest request) {

        String userName = request.getUser().getUserName();
        String argument = request.getArgument();
        int visibleRoleId = request.hasVisibleRoleId()
                ? request.getVisibleRoleId()
                : getVisibleRoleId(logins.getRole(request.getUser()));
        WorkerInfo queryCoordinator = membership.getView().findWorker(argument.split(":", 2)[0]);
        if (request.getPage().equals("query")
                && queryCoordinator != null
                && !queryCoordinator.name().equals(transport.getLocalIdentity().name())) {
            return Futures.awaitResult(transport
                    .getConnection(queryCoordinator.address(), Lane.BULK)
                    .request(
                            WebMessageTypes.PAGE,
                            request.toBuilder().setVisibleRoleId(visibleRoleId).build(),
                            PageContent.parser(),
                            PEER_TIMEOUT));
        }
        VisibleQueries queries = new VisibleQueries(coordinator.getQueryHistory(), visibleRoleId, userName);
        Object content = switch (request.getPage()) {
            case "overview" -> overview.collectOverview(metadata.getSnapshot());
            case "queries" -> queryRows(userName, LIST_QUERIES, argument, LIST_QUERIES, LIST_TABLES, COUNT_REPLICAS);
            case "tables" -> queryRows(userName, LIST_TABLES, argument);
            case "replication" -> queryRows(userName, COUNT_REPLICAS);
            case "query" -> QueryPage.describeQuery(queries, argument);
            case "cancel" -> queries.cancelQuery(argument);
            default -> throw new NyalaException(SqlState.UNDEFINED_OBJECT, "unknown page");
        };
        return PageContent.newBuilder().setJson(Json.format(content)).build();
    }

    private static int getVisibleRoleId(Role role) {
        return role.superuser() ? VisibleQueries.ALL_ROLES : role.id();
    }

    private List<Map<String, Object>> queryRows(String userName, String sql, String... parameters) {
        try (LocalSession session = new LocalSession(coordinator, userName)) {
            return session.queryRows(sql, parameters);
        }
    }
}
