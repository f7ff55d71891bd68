package io.nyala.storage.transfer;

import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ChannelInput;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.disk.DiskExecutor;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.proto.ReadRequest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * Serves ranges of this worker's replicas to the FileDownloader of its peers.
 *
 * @param suspectListener receives the id of each local replica that a peer could not use
 * @param repairThrottle limits the bytes that are sent for repair
 */
public record ReplicaServer(LocalReplicas replicas, LongConsumer suspectListener, Throttle repairThrottle) {
    /** Far below the timeout of a chunk. */
    private static final long MAX_THROTTLE_NANOS = Duration.ofSeconds(5).toNanos();

    /** A repair-rate below the default limits only what a worker receives. */
    public ReplicaServer(
            StorageConfig config, ClusterServices services, LocalReplicas replicas, LongConsumer suspectListener) {
        this(
                replicas,
                suspectListener,
                new RepairRate(services, Math.max(config.repairBytesPerSecond(), StorageConfig.REPAIR_RATE_PER_DISK))
                        .createThrottle());
    }

    /** @param executor runs tasks that block */
    public void registerHandlers(RpcTransport transport, Executor executor) {
        transport.registerHandler(ClusterServices.READ_MESSAGE, message -> {
            ReadRequest request = message.parsePayload(ReadRequest.parser());
            executor.execute(() -> serveRange(request, message));
        });
        transport.registerHandler(
                ClusterServices.SUSPECT_MESSAGE,
                message -> suspectListener.accept(
                        message.parsePayload(ReadRequest.parser()).getFileId()));
    }

    private void serveRange(ReadRequest request, InboundMessage message) {
        Disk disk = replicas.getDisk(request.getFileId());
        Path path = disk.getDirectory().getPath(request.getFileId());
        int length = Math.clamp(request.getLength(), 0, FileDownloader.CHUNK_BYTES);
        try {
            if (request.getIsRepair()) {
                repairThrottle.acquireBytes(length, MAX_THROTTLE_NANOS);
                disk.runAction(() -> disk.prefetchForMaintenance(path, request.getPosition()));
            }
        } catch (IOException | NyalaException e) {
            message.respondWithError(new NyalaException(SqlState.IO_ERROR, String.valueOf(e.getMessage()), e));
            return;
        }
        try {
            byte[] bytes = new byte[length];
            disk.runAction(() -> {
                try (ChannelInput input = new ChannelInput(path)) {
                    input.readBytes(request.getPosition(), bytes, bytes.length);
                }
            });
            message.respond(Unpooled.wrappedBuffer(bytes));
        } catch (DiskExecutor.BlockedDiskException e) {
            // The replica may be intact, so the peer must not count it as lost.
            message.respondWithError(new NyalaException(SqlState.IO_ERROR, String.valueOf(e.getMessage()), e));
        } catch (IOException | RuntimeException e) {
            suspectListener.accept(request.getFileId());
            String problem = e instanceof NoSuchFileException ? "it is missing" : String.valueOf(e.getMessage());
            message.respondWithError(new NyalaException(SqlState.DATA_CORRUPTED, problem, e));
        }
    }
}
