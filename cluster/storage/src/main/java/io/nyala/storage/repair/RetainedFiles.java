package io.nyala.storage.repair;

import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.transfer.ClusterServices;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Requests copies of files that may reach the end of their grace period, and so be deleted, before their turn. */
public final class RetainedFiles {
    /** Bounds the files that are verified again when one of them has expired. */
    static final int BATCH_FILE_COUNT = 256;

    private RetainedFiles() {}

    /** Calls sender for one batch of files after the other. A batch that fails is repeated without its expired files. */
    public static CompletableFuture<?> requestBatches(
            ClusterServices services,
            List<FileIdentity> files,
            Function<List<FileIdentity>, CompletableFuture<?>> sender) {
        CompletableFuture<?> result = CompletableFuture.completedFuture(null);
        for (List<FileIdentity> batch :
                files.stream().gather(Gatherers.windowFixed(BATCH_FILE_COUNT)).toList()) {
            result = result.thenCompose(_ -> requestBatch(services, batch, sender));
        }
        return result;
    }

    static CompletableFuture<Boolean> requestBatch(
            ClusterServices services,
            List<FileIdentity> batch,
            Function<List<FileIdentity>, CompletableFuture<?>> sender) {
        return sender.apply(batch)
                .thenApply(_ -> true)
                .exceptionallyComposeAsync(
                        error -> {
                            List<FileIdentity> retainedFiles = selectRetainedFiles(services, batch);
                            return retainedFiles.size() < batch.size()
                                    ? requestBatch(services, retainedFiles, sender)
                                    : CompletableFuture.failedFuture(error);
                        },
                        Thread::startVirtualThread);
    }

    private static List<FileIdentity> selectRetainedFiles(ClusterServices services, List<FileIdentity> files) {
        LongSet expiredIds = services.fileIndex()
                .getFiles(services.metadata().getSnapshot())
                .findUnreferencedIds(files.stream().mapToLong(FileIdentity::fileId));
        return files.stream()
                .filter(file -> !expiredIds.contains(file.fileId()))
                .toList();
    }
}
