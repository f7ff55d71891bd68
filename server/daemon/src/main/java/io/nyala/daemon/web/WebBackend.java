package io.nyala.daemon.web;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.Coordinator;
import io.nyala.coordinator.security.Authenticator;
import io.nyala.coordinator.security.VisibleQueries;
import io.nyala.daemon.http.HostPermits;
import io.nyala.daemon.http.Json;
import io.nyala.daemon.identity.IdentityProviders;
import io.nyala.daemon.proto.LoginRequest;
import io.nyala.daemon.proto.PageContent;
import io.nyala.daemon.proto.PageRequest;
import io.nyala.daemon.proto.WebUser;
import io.nyala.daemon.session.LocalSession;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.runtime.setting.ResourceGroup;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The worker's side of the web page: it computes the content of pages with the user's privileges. */
public final class WebBackend {
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);
    private static final Set<String> PAGES_WITH_SILENT_WORKERS =
            Set.of("workers", "queries", "table", "replication", "history", "usage");
    private static final int MAX_CONCURRENT_REQUESTS = 16;

    /** Such requests may all wait for a limit of their user. */
    private static final int MAX_CONCURRENT_REQUESTS_PER_USER_AND_PAGE = 4;

    private static final int MAX_CONCURRENT_HISTORY_REQUESTS = 64;
    private static final int MAX_CONCURRENT_HISTORY_REQUESTS_PER_GROUP = 16;
    private static final int MAX_CONCURRENT_LOGINS = 128;

    /** A delayed guess holds its permit while it waits. */
    private static final int MAX_CONCURRENT_LOGINS_PER_HOST = 32;

    private final RpcTransport transport;
    private final MembershipService membership;
    private final Coordinator coordinator;
    private final ClusterOverview overview;
    private final WebLogins logins;
    private final HostPermits pagePermits =
            new HostPermits(MAX_CONCURRENT_REQUESTS, MAX_CONCURRENT_REQUESTS_PER_USER_AND_PAGE);

    /** The pages of the history scan a table, and so wait for a slot of their user's resource group. */
    private final HostPermits historyPermits =
            new HostPermits(Integer.MAX_VALUE, MAX_CONCURRENT_REQUESTS_PER_USER_AND_PAGE);

    /** Keeps the members of one full group from taking the permits of all others. Superusers need none. */
    private final HostPermits groupPermits =
            new HostPermits(MAX_CONCURRENT_HISTORY_REQUESTS, MAX_CONCURRENT_HISTORY_REQUESTS_PER_GROUP);

    private final TabRequests tabRequests = new TabRequests();

    private final HostPermits loginPermits = new HostPermits(MAX_CONCURRENT_LOGINS, MAX_CONCURRENT_LOGINS_PER_HOST);

    public WebBackend(
            RpcTransport transport,
            MembershipService membership,
            Coordinator coordinator,
            ClusterOverview overview,
            Authenticator authenticator,
            TransportConfig network) {
        this.transport = transport;
        this.membership = membership;
        this.coordinator = coordinator;
        this.overview = overview;
        boolean isOnLoopback = IdentityProviders.isLoopback(network.bindHost());
        this.logins = new WebLogins(
                authenticator,
                transport::getLocalIdentity,
                clientHost -> network.tls() != null || (isOnLoopback && IdentityProviders.isLoopback(clientHost)));
    }

    public void registerHandlers() {
        registerHandler(
                WebMessageTypes.LOGIN,
                LoginRequest.parser(),
                request -> acquirePermit(loginPermits, request.getClientHost()),
                logins::logIn);
        transport.registerHandler(
                WebMessageTypes.LOGOUT,
                message -> message.respond(logins.logOut(message.parsePayload(WebUser.parser()))));
        registerHandler(
                WebMessageTypes.PAGE,
                PageRequest.parser(),
                this::acquirePagePermit,
                request -> tabRequests.runRequest(request, superseded -> computePage(request, superseded)));
    }

    private <T> void registerHandler(
            int messageType, Parser<T> parser, Function<T, Runnable> permitAcquirer, Function<T, MessageLite> handler) {
        transport.registerHandler(messageType, message -> {
            T request = message.parsePayload(parser);
            Runnable releaser = permitAcquirer.apply(request);
            message.respondWhenComplete(
                    CompletableFuture.supplyAsync(() -> handler.apply(request), Thread::startVirtualThread)
                            .whenComplete((_, _) -> releaser.run()));
        });
    }

    private Runnable acquirePagePermit(PageRequest request) {
        tabRequests.supersedeEarlier(request);
        String userName = request.getUser().getUserName();
        String key = request.getPage() + " " + userName;
        if (!HistoryPages.NAMES.contains(request.getPage())) {
            return acquirePermit(pagePermits, key);
        }
        MetadataSnapshot snapshot = coordinator.getServices().metadata().getSnapshot();
        Optional<Role> role = snapshot.findRole(userName);
        if (role.filter(Role::superuser).isPresent()) {
            return acquirePermit(historyPermits, key);
        }
        Runnable groupReleaser = acquirePermit(
                groupPermits,
                role.map(user -> ResourceGroup.resolveForRole(snapshot, user.id())
                                .name())
                        .orElse(""));
        try {
            Runnable userReleaser = acquirePermit(historyPermits, key);
            return () -> {
                userReleaser.run();
                groupReleaser.run();
            };
        } catch (NyalaException e) {
            groupReleaser.run();
            throw e;
        }
    }

    /** Returns the action that releases the permit. */
    private static Runnable acquirePermit(HostPermits permits, String clientKey) {
        if (!permits.tryAcquire(clientKey)) {
            throw new NyalaException(SqlState.TOO_MANY_CONNECTIONS, "too many requests at once; try again");
        }
        return () -> permits.release(clientKey);
    }

    private PageContent computePage(PageRequest request, CompletableFuture<Void> superseded) {
        String userName = request.getUser().getUserName();
        String argument = request.getArgument();
        int visibleRoleId = request.hasVisibleRoleId()
                ? request.getVisibleRoleId()
                : getVisibleRoleId(logins.getRole(request.getUser()));
        WorkerInfo queryCoordinator = membership.getView().findWorker(argument.split(":", 2)[0]);
        if (request.getPage().equals("query")
                && queryCoordinator != null
                && !queryCoordinator.name().equals(transport.getLocalIdentity().name())) {
            if (queryCoordinator.state() == WorkerState.DEAD) {
                throw new NyalaException(
                        SqlState.CONNECTION_FAILURE,
                        "The statement's coordinator " + queryCoordinator.name()
                                + " is dead. If it is only paused or cut off, the statement may continue.");
            }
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
            case "overview" -> overview.collectOverview(visibleRoleId == VisibleQueries.ALL_ROLES);
            case "workers" -> List.of();
            case "wait" ->
                coordinator
                        .getQueryHistory()
                        .findUnlistedQueueReason(
                                logins.getRole(request.getUser()).id());
            case "query" -> QueryPage.describeQuery(queries, argument);
            case "cancel" -> queries.cancelQuery(argument);
            default -> computeSqlPage(request, superseded);
        };
        return PageContent.newBuilder()
                .setJson(Json.format(content))
                .addAllSilentWorkers(
                        PAGES_WITH_SILENT_WORKERS.contains(request.getPage())
                                ? overview.describeSilentWorkers()
                                : List.of())
                .setRecordingProblem(
                        HistoryPages.LIST_NAMES.contains(request.getPage()) ? overview.describeRecordingProblem() : "")
                .build();
    }

    private static int getVisibleRoleId(Role role) {
        return role.superuser() ? VisibleQueries.ALL_ROLES : role.id();
    }

    private Object computeSqlPage(PageRequest request, CompletableFuture<Void> superseded) {
        try (LocalSession session =
                new LocalSession(coordinator, request.getUser().getUserName())) {
            superseded.thenRun(() -> session.cancelSession(
                    new NyalaException(SqlState.QUERY_CANCELED, "a later request of the page has replaced this one")));
            return HistoryPages.NAMES.contains(request.getPage())
                    ? new HistoryPages(session, overview::describeRecordingProblem).computePage(request)
                    : new SqlPages(session).computePage(request);
        }
    }
}
