package io.nyala.daemon.web;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.http.HttpRequest;
import io.nyala.daemon.http.HttpResponse;
import io.nyala.daemon.http.HttpServer;
import io.nyala.daemon.http.Json;
import io.nyala.daemon.proto.LoginRequest;
import io.nyala.daemon.proto.PageContent;
import io.nyala.daemon.proto.PageRequest;
import io.nyala.daemon.proto.WebUser;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.TransportConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The HTTP side of the web page, on a node of any role. It serves the assets, and passes each request to the WebBackend
 * of the worker that holds the login, so a page shows what its user may see in SQL.
 */
public final class WebFrontend {
    private static final String COOKIE_NAME = "nyala_login";
    private static final Pattern COOKIE =
            Pattern.compile("(?:^|; *)" + COOKIE_NAME + "=((?:[0-9a-f]{2}){1,500})(?:;|$)");
    /** Another site's page cannot set a header without this server's consent, which it never gives. */
    private static final String REQUEST_HEADER = "x-nyala-page";

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    private static final List<String> ASSETS = List.of(
            "style.css",
            "icon.svg",
            "main.js",
            "dom.js",
            "patch.js",
            "charts.js",
            "overview.js",
            "queries.js",
            "history.js",
            "tables.js");

    private final RpcTransport transport;
    private final TransportConfig config;
    private final Supplier<MembershipView> view;

    public WebFrontend(RpcTransport transport, TransportConfig config, Supplier<MembershipView> view) {
        this.transport = transport;
        this.config = config;
        this.view = view;
    }

    public void addRoutes(HttpServer server) {
        server.addRoute("GET", "/", _ -> readAsset("index.html"));
        ASSETS.forEach(name -> server.addRoute("GET", "/" + name, _ -> readAsset(name)));
        server.addRoute("POST", "/api/login", request -> callApi(request, this::logIn));
        server.addRoute("POST", "/api/logout", request -> callApi(request, this::logOut));
        server.addRoute("POST", "/api/page", request -> callApi(request, this::fetchPage));
    }

    private static HttpResponse readAsset(String name) {
        try (InputStream input = Objects.requireNonNull(WebFrontend.class.getResourceAsStream(name), name)) {
            String contentType = CONTENT_TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8";
            return new HttpResponse(200, Map.of("Content-Type", contentType), input.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static HttpResponse callApi(HttpRequest request, Function<HttpRequest, HttpResponse> handler) {
        if (!request.headers().containsKey(REQUEST_HEADER)) {
            return createJson(403, Map.of("error", "the header " + REQUEST_HEADER + " is missing"));
        }
        try {
            return handler.apply(request);
        } catch (NyalaException e) {
            int status = switch (e.getSqlState()) {
                case INVALID_PASSWORD, INVALID_AUTHORIZATION_SPECIFICATION -> 401;
                case INSUFFICIENT_PRIVILEGE -> 403;
                case UNDEFINED_OBJECT -> 404;
                default -> 503;
            };
            return createJson(status, Map.of("error", e.getMessage()));
        }
    }

    private HttpResponse logIn(HttpRequest request) {
        LoginRequest login = LoginRequest.newBuilder()
                .setUserName(request.parameters().getOrDefault("user", ""))
                .setPassword(request.parameters().getOrDefault("password", ""))
                .setClientHost(request.clientHost())
                .build();
        WebUser user = requestFromWorker(chooseWorker(), WebMessageTypes.LOGIN, login, WebUser.parser());
        return setCookie(createJson(200, Map.of()), HexFormat.of().formatHex(user.toByteArray()));
    }

    /** Fails if the worker that holds the login does not confirm, because a copy of the cookie would remain valid. */
    private HttpResponse logOut(HttpRequest request) {
        readCookie(request).ifPresent(user -> {
            if (view.get().findWorker(user.getWorkerName()) == null) {
                throw new NyalaException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "this node does not know the worker that holds the login; try again");
            }
            findIssuer(user)
                    .ifPresent(worker -> requestFromWorker(worker, WebMessageTypes.LOGOUT, user, WebUser.parser()));
        });
        return setCookie(createJson(200, Map.of()), "; Max-Age=0");
    }

    private HttpResponse fetchPage(HttpRequest request) {
        WebUser user = readCookie(request).orElseThrow(WebFrontend::createLoginError);
        WorkerInfo worker = findIssuer(user).orElseThrow(WebFrontend::createLoginError);
        String index = request.parameters().getOrDefault("index", "");
        PageRequest page = PageRequest.newBuilder()
                .setUser(user)
                .setPage(request.parameters().getOrDefault("page", ""))
                .setArgument(request.parameters().getOrDefault("argument", ""))
                .setSchemaName(request.parameters().getOrDefault("schema", ""))
                .setKeptQueryIds(request.parameters().getOrDefault("kept", ""))
                .setPeriod(request.parameters().getOrDefault("period", "hour"))
                .setSortOrder(request.parameters().getOrDefault("sort", "-start_time"))
                .setRoleName(request.parameters().getOrDefault("role", ""))
                .setGroupName(request.parameters().getOrDefault("group", ""))
                .setTabId(request.parameters().getOrDefault("tab", ""))
                .setRequestIndex(index.matches("\\d{1,18}") ? Long.parseLong(index) : 0)
                .build();
        PageContent content;
        try {
            content = requestFromWorker(worker, WebMessageTypes.PAGE, page, PageContent.parser());
        } catch (ConnectionClosedException e) {
            // While the health service is down, no view shows that the issuer has ended.
            throw e.getReason() == ConnectionClosedException.Reason.PEER_GONE ? createLoginError() : e;
        }
        return HttpResponse.create(
                200,
                "application/json",
                "{\"user\":%s,\"node\":%s,\"silent_workers\":%s,\"recording_problem\":%s,\"content\":%s}"
                        .formatted(
                                Json.format(user.getUserName()),
                                Json.format(config.name()),
                                Json.format(content.getSilentWorkersList()),
                                Json.format(content.getRecordingProblem()),
                                content.getJson()));
    }

    private static Optional<WebUser> readCookie(HttpRequest request) {
        Matcher cookie = COOKIE.matcher(request.headers().getOrDefault("cookie", ""));
        try {
            return cookie.find()
                    ? Optional.of(WebUser.parseFrom(HexFormat.of().parseHex(cookie.group(1))))
                    : Optional.empty();
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }

    /** Returns the worker that holds the login of user, or nothing if that incarnation has ended. */
    private Optional<WorkerInfo> findIssuer(WebUser user) {
        MembershipView members = view.get();
        return Optional.ofNullable(members.findWorker(user.getWorkerName()))
                .filter(_ -> !members.isDead(user.getWorkerName(), user.getWorkerIncarnation()));
    }

    private static NyalaException createLoginError() {
        return new NyalaException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "not logged in");
    }

    private HttpResponse setCookie(HttpResponse response, String value) {
        return response.withHeader(
                "Set-Cookie",
                COOKIE_NAME + "=" + value + "; Path=/; HttpOnly; SameSite=Strict"
                        + (config.tls() == null ? "" : "; Secure"));
    }

    /** Returns this node if it is a worker, and otherwise any available one. */
    private WorkerInfo chooseWorker() {
        MembershipView members = view.get();
        List<WorkerInfo> available = members.getAvailableWorkers();
        WorkerInfo worker = members.findWorker(config.name());
        if (worker == null && available.isEmpty()) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "node " + config.name() + " knows of no live worker");
        }
        return worker != null
                ? worker
                : available.get(ThreadLocalRandom.current().nextInt(available.size()));
    }

    private <T> T requestFromWorker(WorkerInfo worker, int messageType, MessageLite request, Parser<T> parser) {
        return Futures.awaitResult(transport
                .getConnection(worker.address(), Lane.BULK)
                .request(messageType, request, parser, REQUEST_TIMEOUT));
    }

    private static HttpResponse createJson(int status, Map<String, String> fields) {
        return HttpResponse.create(status, "application/json", Json.format(fields));
    }
}
