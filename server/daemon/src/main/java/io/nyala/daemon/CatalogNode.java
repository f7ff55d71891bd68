package io.nyala.daemon;

import io.nyala.catalog.CatalogServer;
import io.nyala.catalog.context.CatalogConfig;
import io.nyala.common.BootTime;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.proto.NodeStatus;
import io.nyala.health.MembershipClient;
import io.nyala.health.MembershipConfig;
import io.nyala.health.MembershipView;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.backup.RestorePin;
import io.nyala.storage.transfer.RestoreSource;
import io.nyala.topic.Topic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A catalog replica's process. It follows membership only to display it. */
final class CatalogNode implements Node {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogNode.class);
    private static final String ADMIN_NAME = "admin";

    private final RpcTransport transport;
    private final MembershipClient membership;
    private final CatalogServer server;

    CatalogNode(DaemonContext context) throws IOException {
        Settings settings = context.settings;
        transport = context.transport;
        Path dataDirectory = context.openDataDirectory();
        RestoreSource.serveSource(dataDirectory, transport);
        Path catalogDirectory = dataDirectory.resolve(CatalogServer.DIRECTORY_NAME);
        membership = context.startMembership(
                MembershipConfig.forObserver(settings.getValue(DaemonSetting.HEALTH_ADDRESS)), dataDirectory);
        BootstrapRecord bootstrapRecord = new BootstrapRecord(
                dataDirectory,
                settings.findValue(DaemonSetting.ADMIN_PASSWORD_FILE).orElse(null),
                System.getenv("RUNTIME_DIRECTORY"));
        boolean isBootstrap = isBootstrapPermitted(settings)
                && !bootstrapRecord.isPermitUsed()
                && checkWorkerCount(settings, catalogDirectory);
        if (isBootstrap && CatalogServer.canBootstrap(catalogDirectory)) {
            String password = settings.readSecretFile(DaemonSetting.ADMIN_PASSWORD_FILE);
            CatalogServer.bootstrapStorage(
                    catalogDirectory,
                    ADMIN_NAME,
                    ScramVerifier.fromPassword(password).toString());
        }
        CatalogConfig defaults =
                new CatalogConfig(catalogDirectory, settings.getValue(DaemonSetting.CATALOG_ADDRESSES));
        CatalogConfig config = new CatalogConfig(
                catalogDirectory,
                defaults.replicaAddresses(),
                settings.getValue(DaemonSetting.DELETION_GRACE_PERIOD),
                settings.getValue(DaemonSetting.WRITE_TIMEOUT),
                defaults.snapshotEntryCount(),
                defaults.snapshotApplyTime(),
                settings.findValue(DaemonSetting.BOOTSTRAP_WORKERS).orElse(1));
        server = context.addResource(CatalogServer.start(config, transport, isBootstrap));
        if (settings.getValue(DaemonSetting.BOOTSTRAP)) {
            server.waitForFirstStart()
                    .thenRunAsync(
                            bootstrapRecord::recordPermit,
                            task -> Thread.ofPlatform()
                                    .daemon()
                                    .name("bootstrap-record")
                                    .start(task));
        }
        context.addResource(RestorePin.startRelease(dataDirectory, server::isRestoreComplete));
    }

    /** A configuration file from before the boot may be part of an image, and the cluster may have served since. */
    static boolean isBootstrapPermitted(Settings settings) throws IOException {
        if (!settings.getValue(DaemonSetting.BOOTSTRAP)) {
            return false;
        }
        Path file = settings.findSourceFile(DaemonSetting.BOOTSTRAP).orElse(null);
        if (file == null || BootTime.isModifiedSinceBoot(file)) {
            return true;
        }
        LOG.warn(
                "Ignoring bootstrap in {}, which was last modified before this machine booted. Remove the setting or, only if the cluster has never served, touch the file and restart",
                file);
        return false;
    }

    /**
     * Returns whether bootstrap comes with a number of workers, and throws if an empty replica lacks it. A replica with a
     * catalog must start, since an earlier release allowed a leftover bootstrap without that number.
     */
    private static boolean checkWorkerCount(Settings settings, Path catalogDirectory) throws IOException {
        if (settings.findValue(DaemonSetting.BOOTSTRAP_WORKERS).isPresent()) {
            return true;
        }
        String message = "bootstrap requires bootstrap-workers, the number of the cluster's workers."
                + " If the cluster has served before, remove bootstrap instead";
        if (CatalogServer.canBootstrap(catalogDirectory)) {
            throw new NyalaException(SqlState.CONFIG_FILE_ERROR, message);
        }
        LOG.warn("Ignoring the setting: {}", message);
        return false;
    }

    @Override
    public boolean isServing() {
        return server.isLeader() ? server.isServing() || server.isAwaitingFirstWorker() : server.isFollowing();
    }

    @Override
    public RecoveryStatus getRecoveryStatus() {
        return server.getRecoveryStatus();
    }

    @Override
    public MembershipView getView() {
        return membership.getView();
    }

    @Override
    public void addHealthFields(Map<String, Object> fields) {
        fields.put("metadata_version", server.getVersion());
        fields.put("leader", server.isLeader());
        fields.put("alerts", server.listAlerts());
        fields.put("health_service_reachable", membership.isServiceConnected());
    }

    @Override
    public void addStatusFields(NodeStatus.Builder status) {
        status.setMetadataVersion(server.getVersion()).setLeader(server.isServing());
    }

    @Override
    public void addMetrics(Metrics metrics) {
        metrics.addTopicBytes(Topic.MEMBERSHIP.getReceivedBytes(transport), server.getReceivedBytes());
        metrics.addMetadataVersion(server.getVersion());
        metrics.addGauge(
                "nyala_catalog_alerts",
                "Logs that were set aside, replicas of another cluster, and unresolved forks",
                server.listAlerts().size());
        metrics.addGauge("nyala_catalog_leader", "1 if this replica is the serving leader", server.isServing() ? 1 : 0);
    }
}
