package io.nyala.daemon;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.DirectoryOrigin;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.config.CertificateCheck;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NetworkConfig;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.http.HttpServer;
import io.nyala.health.FileViewStore;
import io.nyala.health.MembershipClient;
import io.nyala.health.MembershipConfig;
import io.nyala.rpc.config.TlsConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the nodes of all roles share. It closes the resources that they register, in reverse order. */
final class DaemonContext implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DaemonContext.class);

    final Settings settings;
    final NetworkConfig network;
    final @Nullable Instant certificateExpiry;
    final NettyTransport transport;
    final HttpServer httpServer = new HttpServer();
    /** Completes when the operator has removed this worker permanently. */
    final CompletableFuture<@Nullable Void> removal = new CompletableFuture<>();

    @GuardedBy("this")
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    @GuardedBy("this")
    private boolean modulesStopped;

    DaemonContext(Settings settings) {
        this.settings = settings;
        this.network = NetworkConfig.createFrom(settings);
        TlsConfig tls = network.transport().tls();
        this.certificateExpiry = tls == null
                ? null
                : CertificateCheck.verifyCertificate(tls, network.transport().advertisedHost());
        this.transport = NettyTransport.start(network.transport());
    }

    synchronized <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        if (modulesStopped) {
            stopModules();
        }
        return resource;
    }

    /** Creates the data directory, and locks it against a second process. A worker's holds the id of its cluster. */
    Path openDataDirectory() {
        Path directory = settings.getValue(DaemonSetting.DATA_DIRECTORY);
        try {
            FileTrees.createPrivateDirectory(directory);
            FileChannel lockFile = addResource(
                    FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
            if (lockFile.tryLock() == null) {
                throw new NyalaException(
                        SqlState.SYSTEM_ERROR, "data-directory " + directory + " is in use by another process");
            }
            // Leaves the mark by which "backup create --keep" tells a copy of the cluster from its original.
            DirectoryOrigin.detectCopy(directory);
            if (settings.getRole() == NodeRole.WORKER) {
                transport.getClusterIdentity().bindDirectory(directory);
            }
            return directory;
        } catch (IOException e) {
            throw new NyalaException(SqlState.IO_ERROR, "cannot open data-directory " + directory + ": " + e, e);
        }
    }

    MembershipClient startMembership(MembershipConfig config, Path dataDirectory) {
        MembershipClient membership = addResource(new MembershipClient(
                transport,
                config,
                new FileViewStore(
                        dataDirectory.resolve(FileViewStore.FILE_NAME),
                        transport.getLocalAddress().toString())));
        membership.start();
        return membership;
    }

    @Override
    public synchronized void close() {
        resources.addLast(httpServer);
        resources.addLast(transport);
        stopModules();
    }

    /** Closes the registered resources, and those that are registered later. /health and /metrics keep answering. */
    synchronized void stopModules() {
        modulesStopped = true;
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                LOG.warn("A component did not stop cleanly", e);
            }
        }
    }
}
