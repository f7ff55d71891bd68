package io.nyala.external.table;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.ThreadPools;
import io.nyala.external.cache.ExternalFiles;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.storage.local.OpenFile;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What a TableSource needs of its statement. Any thread may call the functions.
 *
 * @param cancellationCheck throws once the statement has ended
 */
public record RefreshContext(
        ExternalFiles files,
        Consumer<String> warningSink,
        Runnable cancellationCheck,
        AddedFileReservation reservation) {
    private static final int CONCURRENCY = 64;

    public ObjectStores getStores() {
        return files.getStores();
    }

    /** Applies function, which waits for a store, to many inputs at once. The results are in their order. */
    public <T, R> List<R> mapConcurrently(Collection<T> inputs, Function<T, R> function) {
        return mapConcurrently(inputs, CONCURRENCY, function);
    }

    public <T, R> List<R> mapConcurrently(Collection<T> inputs, int threadCount, Function<T, R> function) {
        ExecutorService pool =
                ThreadPools.createOnDemandPool("external-refresh", threadCount, ThreadPools.LOAD_PRIORITY);
        try {
            List<Future<R>> results = inputs.stream()
                    .map(input -> pool.submit(() -> function.apply(input)))
                    .toList();
            return results.stream()
                    .map(result -> {
                        cancellationCheck.run();
                        return Futures.awaitResult(result, cancellationCheck);
                    })
                    .toList();
        } finally {
            pool.shutdownNow();
        }
    }

    /** Passes the open object to reader, and adds its URL to any error. */
    public <T> T readFile(ObjectInfo object, Function<OpenFile, T> reader) {
        try (OpenFile file = files.openObject(object)) {
            return reader.apply(file);
        } catch (NyalaException e) {
            throw ExternalFiles.addFileName(object.url(), e);
        }
    }
}
