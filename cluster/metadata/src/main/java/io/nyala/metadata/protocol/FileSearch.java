package io.nyala.metadata.protocol;

import io.nyala.metadata.proto.FileIdList;
import io.nyala.rpc.Connection;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;

/** Asks a worker which data files its disk lacks. The worker needs no metadata to answer. */
public final class FileSearch {
    /** Bounds the time for which a request occupies the worker's control loop. */
    private static final int BATCH_FILE_COUNT = 16_384;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private FileSearch() {}

    /** @param containsFile tests a file id without blocking */
    public static void registerHandler(RpcTransport transport, LongPredicate containsFile) {
        transport.registerHandler(
                MetadataMessages.FIND_MISSING_FILES,
                message -> message.respond(FileIdList.newBuilder()
                        .addAllFileIds(message.parsePayload(FileIdList.parser()).getFileIdsList().stream()
                                .filter(fileId -> !containsFile.test(fileId))
                                .toList())
                        .build()));
    }

    /** Returns those of fileIds that the peer of connection lacks. */
    public static CompletableFuture<List<Long>> findMissingFiles(Connection connection, List<Long> fileIds) {
        List<Long> missingIds = new ArrayList<>();
        CompletableFuture<?> search = CompletableFuture.completedFuture(null);
        for (List<Long> batch :
                fileIds.stream().gather(Gatherers.windowFixed(BATCH_FILE_COUNT)).toList()) {
            search = search.thenCompose(_ -> connection.request(
                            MetadataMessages.FIND_MISSING_FILES,
                            FileIdList.newBuilder().addAllFileIds(batch).build(),
                            FileIdList.parser(),
                            REQUEST_TIMEOUT))
                    .thenAccept(response -> missingIds.addAll(response.getFileIdsList()));
        }
        return search.thenApply(_ -> missingIds);
    }
}
