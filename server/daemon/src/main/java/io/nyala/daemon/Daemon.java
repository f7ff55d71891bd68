package io.nyala.daemon;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.http.HttpRequest;
import io.nyala.daemon.http.HttpResponse;
import io.nyala.daemon.http.Json;
import io.nyala.daemon.proto.NodeStatus;
import io.nyala.daemon.web.ClusterOverview;
import io.nyala.daemon.web.WebFrontend;
import io.nyala.health.MembershipView;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.rpc.config.TlsConfig;
import io.nyala.rpc.config.TransportConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: the modules of its role, and the HTTP endpoints that all roles have. */
public final class Daemon implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Daemon.class);
    /** Covers the handover of audit records and the stop of the modules. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(15);
    /** A removed worker waits for its queries, its log records and its moved sources, each for up to drain-timeout. */
    private static final int REMOVAL_DRAIN_COUNT = 3;

    private final DaemonContext context;
    private final MetricsAccess metricsAccess;
    private volatile @Nullable Node node;
    private volatile boolean draining;

    /** Opens the node's port for peers and its HTTP port. */
    public Daemon(Settings settings) {
        metricsAccess = new MetricsAccess(settings);
        context = new DaemonContext(settings);
        context.httpServer.addRoute("GET", "/health", _ -> getHealthResponse());
        context.httpServer.addRoute("GET", "/metrics", this::getMetricsResponse);
        TransportConfig transportConfig = context.network.transport();
        new WebFrontend(context.transport, transportConfig, this::getView).addRoutes(context.httpServer);
        TlsConfig tls = transportConfig.tls();
        context.httpServer.start(
                context.transport.getDataGroup(),
                transportConfig.bindHost(),
                context.network.httpPort(),
                tls == null ? null : tls.createServerContext());
    }

    /** Starts the modules. A new worker waits here until it has its first metadata. */
    public void start() throws IOException, InterruptedException {
        NodeRole role = context.settings.getRole();
        Node createdNode = switch (role) {
            case WORKER -> new WorkerNode(context);
            case HEALTH -> new HealthNode(context);
            case CATALOG -> new CatalogNode(context);
        };
        node = createdNode;

        ClusterOverview.serveStatus(context.transport, () -> {
            NodeStatus.Builder status = NodeStatus.newBuilder()
                    .setName(context.transport.getLocalIdentity().name());
            createdNode.addStatusFields(status);
            return status.build();
        });
        createdNode.getHaltReason().thenAcceptAsync(this::haltNode, Thread::startVirtualThread);
        if (createdNode.getHaltReason().isDone()) {
            return;
        }
        createdNode.startServing();
        LOG.info(
                "Started {} {} at {}, with HTTP on port {}",
                role.getLabel(),
                context.transport.getLocalIdentity(),
                context.transport.getLocalAddress(),
                context.network.httpPort());
    }

    /** Blocks until the operator has removed this worker permanently, which for other roles is never. */
    public void awaitRemoval() {
        context.removal.join();
        LOG.warn(
                "This worker has been removed from the cluster. To use the machine again, start a worker with a new name and an empty data directory");
    }

    /** As close, but with a timeout, since the stop of a module may wait for a blocked disk. For the shutdown hook. */
    void closeBeforeExit() {
        Duration timeout = context.settings.getRole() != NodeRole.WORKER
                ? CLOSE_TIMEOUT
                : context.settings
                        .getValue(DaemonSetting.DRAIN_TIMEOUT)
                        .multipliedBy(context.removal.isDone() ? REMOVAL_DRAIN_COUNT : 1)
                        .plus(CLOSE_TIMEOUT);
        try {
            if (!Thread.ofPlatform().daemon().name("close").start(this::close).join(timeout)) {
                LOG.error("Exiting although the stop has not ended within {} s", timeout.toSeconds());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Lets running work finish, then stops the modules. */
    @Override
    public void close() {
        draining = true;
        Node startedNode = node;
        if (startedNode != null && findHaltReason() == null) {
            LOG.info("Draining");
            try {
                startedNode.drainWork();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        context.close();
        LOG.info("Stopped");
    }

    /** The process stays, so that the alert is visible and no supervisor restarts it in a loop. */
    private void haltNode(String reason) {
        LOG.error("Halted: {}", reason);
        context.stopModules();
    }

    private MembershipView getView() {
        Node startedNode = node;
        if (startedNode == null) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "This node is starting.");
        }
        return startedNode.getView();
    }

    private @Nullable String findHaltReason() {
        Node startedNode = node;
        return startedNode == null || !startedNode.getHaltReason().isDone()
                ? null
                : startedNode.getHaltReason().join();
    }

    private String describeStatus(@Nullable Node startedNode) {
        if (draining) {
            return "draining";
        } else if (startedNode == null || !startedNode.isServing()) {
            return "starting";
        }
        return startedNode.hasFailedDisk() ? "disk_failed" : "serving";
    }

    private HttpResponse getHealthResponse() {
        Node startedNode = node;
        String haltReason = findHaltReason();
        String status = haltReason != null ? "halted" : describeStatus(startedNode);
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("status", status);
        fields.put("name", context.transport.getLocalIdentity().name());
        fields.put("role", context.settings.getRole().getLabel());
        fields.put("incarnation", context.transport.getLocalIdentity().incarnation());
        if (haltReason != null) {
            fields.put("alerts", List.of(haltReason));
        } else if (startedNode != null) {
            RecoveryStatus recovery = startedNode.getRecoveryStatus();
            fields.put("waiting_for", recovery.getAwaitedNamesList());
            if (!recovery.getReason().isEmpty()) {
                fields.put("waiting_reason", recovery.getReason());
            }
            fields.put(
                    "available_workers",
                    startedNode.getView().getAvailableWorkers().size());
            startedNode.addHealthFields(fields);
        }
        return HttpResponse.create(
                status.equals("serving") ? 200 : 503, "application/json", Json.format(fields) + "\n");
    }

    private HttpResponse getMetricsResponse(HttpRequest request) {
        Metrics metrics = new Metrics();
        metrics.addProcessMetrics(context.transport);
        if (context.certificateExpiry != null) {
            metrics.addGauge(
                    "nyala_certificate_expiry_seconds",
                    "The Unix time at which this node's certificate expires",
                    context.certificateExpiry.getEpochSecond());
        }
        Node startedNode = node;
        boolean halted = findHaltReason() != null;
        metrics.addGauge("nyala_halted", "1 if this node's disk is of a fork or of another cluster", halted ? 1 : 0);
        if (startedNode != null && !halted) {
            metrics.addGauge(
                    "nyala_awaited_nodes",
                    "The nodes without whose answer reads or the catalog cannot go on",
                    startedNode.getRecoveryStatus().getAwaitedNamesCount());
            metrics.addWorkerCounts(startedNode.getView());
            startedNode.addMetrics(metrics);
        }
        boolean isWithheld = startedNode != null && !metricsAccess.hasToken(request) && startedNode.readsHiddenRows();
        metrics.addGauge(
                "nyala_metrics_withheld",
                "1 if this response lacks the counters of work, which need the token of metrics-token-file",
                isWithheld ? 1 : 0);
        return isWithheld ? metricsAccess.createPublicResponse(metrics) : metrics.createResponse(_ -> true);
    }
}
