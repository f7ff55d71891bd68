package io.nyala.daemon.warmup;

import io.nyala.common.FileTrees;
import io.nyala.coordinator.Coordinator;
import io.nyala.coordinator.security.Authenticator;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.execution.ExecutionConfig;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.scan.FileTableAccess;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.health.FixedMembership;
import io.nyala.health.WorkerInfo;
import io.nyala.pgwire.PgServer;
import io.nyala.pgwire.PgServerConfig;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.LocalFileStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.ssl.NonValidatingFactory;

/**
 * Two workers inside this process, with metadata in memory and files in a directory of their own. They share no state with
 * the real worker. Their SQL ports are on loopback, have a random password, and accept connections only while they start.
 * Confined to one thread.
 */
final class PrivateCluster implements AutoCloseable {
    private static final ExecutionConfig EXECUTION_CONFIG = new ExecutionConfig(2, 64 << 20, 64 << 20);
    private static final List<PreferQueryMode> QUERY_MODES =
            List.of(PreferQueryMode.EXTENDED_FOR_PREPARED, PreferQueryMode.EXTENDED);

    private final Path directory;
    private final String password = UUID.randomUUID().toString();
    private final List<NettyTransport> transports = new ArrayList<>();
    private final List<ExecutionEngine> engines = new ArrayList<>();
    private final List<PgServer> servers = new ArrayList<>();
    private final List<Connection> connections = new ArrayList<>();

    PrivateCluster(Path directory) {
        this.directory = directory;
    }

    /** Returns sessions in the simple and the extended protocol. Consecutive ones are on different workers. */
    List<Connection> startWorkers(@Nullable SSLContext tlsContext) throws IOException, SQLException {
        FileTrees.deleteTree(directory);
        TransportConfig firstConfig = TransportConfig.forLoopback("warm-up-1");
        List<WorkerInfo> workers = new ArrayList<>();
        for (TransportConfig config : List.of(firstConfig, TransportConfig.forLoopback("warm-up-2"))) {
            transports.add(NettyTransport.start(config));
            NodeIdentity identity = transports.getLast().getLocalIdentity();
            workers.add(WorkerInfo.createAlive(
                    identity.name(),
                    identity.incarnation(),
                    transports.getLast().getLocalAddress(),
                    identity.name()));
        }
        Map<String, WorkerInfo> workersByName =
                workers.stream().collect(Collectors.toMap(WorkerInfo::name, worker -> worker));
        MemoryMetadataService metadata =
                new MemoryMetadataService(ScramVerifier.fromPassword(password).toString());
        for (NettyTransport transport : transports) {
            String name = transport.getLocalIdentity().name();
            LocalFileStore store = new LocalFileStore(directory.resolve("files"), name);
            engines.add(new ExecutionEngine(EXECUTION_CONFIG, new FileTableAccess(store)));
            Coordinator coordinator = new Coordinator(
                    transport,
                    new FixedMembership(workersByName, name),
                    metadata,
                    store,
                    engines.getLast(),
                    EXECUTION_CONFIG,
                    directory.resolve(name),
                    DiskLimit.ofBytes(Long.MAX_VALUE),
                    null);
            servers.add(PgServer.start(
                    new PgServerConfig(
                            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                            tlsContext,
                            QUERY_MODES.size(),
                            coordinator.getMemory().messages()),
                    new Authenticator(
                            metadata,
                            firstConfig.secret(),
                            coordinator.getServices().auditLog(),
                            List.of()),
                    coordinator));
        }
        for (PreferQueryMode mode : QUERY_MODES) {
            for (PgServer server : servers) {
                connections.add(openConnection(server.getPort(), mode, tlsContext != null));
            }
        }
        servers.forEach(PgServer::stopAccepting);
        return connections;
    }

    @Override
    public void close() throws SQLException {
        try {
            for (Connection connection : connections) {
                connection.close();
            }
        } finally {
            servers.forEach(PgServer::close);
            engines.forEach(ExecutionEngine::close);
            transports.forEach(NettyTransport::close);
            FileTrees.deleteTree(directory);
        }
    }

    private Connection openConnection(int port, PreferQueryMode mode, boolean usesTls) throws SQLException {
        PGSimpleDataSource source = new PGSimpleDataSource();
        source.setServerNames(new String[] {InetAddress.getLoopbackAddress().getHostAddress()});
        source.setPortNumbers(new int[] {port});
        source.setDatabaseName("nyala");
        source.setPreferQueryMode(mode);
        source.setSslMode(usesTls ? "require" : "disable");
        // The server is this process, whose certificate need not name the loopback address.
        source.setSslfactory(NonValidatingFactory.class.getName());
        return source.getConnection("admin", password);
    }
}
