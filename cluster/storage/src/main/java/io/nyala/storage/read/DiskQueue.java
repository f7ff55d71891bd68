package io.nyala.storage.read;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.Futures;
import io.nyala.common.ThreadPools;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs the blocking reads of one disk or array, in the sequence of a ReadOrder and up to a DepthLimit at once. Each disk has
 * its own queue and threads, so one that hangs delays no other. Thread-safe.
 */
public final class DiskQueue {
    /** A few large scans keep a disk busy for minutes, which must not pass for a rate of arrivals that it cannot serve. */
    private static final int MAX_LARGE_QUERY_COUNT = 3;

    private record Request<T>(ReadAccount account, Callable<T> read, CompletableFuture<T> future) {}

    private final Executor executor;
    private final int minDepth;

    @GuardedBy("this")
    private final ReadOrder<Request<?>> waitingRequests = new ReadOrder<>();

    @GuardedBy("this")
    private final Set<Request<?>> runningRequests = new HashSet<>();

    @GuardedBy("this")
    private final DepthLimit depthLimit;

    @GuardedBy("this")
    private boolean hasCompletedRead;

    @GuardedBy("this")
    private long stalledCheckCount;

    public DiskQueue() {
        this(false);
    }

    /** @param isSingleDevice as in DepthLimit */
    public DiskQueue(boolean isSingleDevice) {
        this(ThreadPools.createOnDemandPool("storage-read", DepthLimit.MAX_DEPTH), isSingleDevice);
    }

    /** @param executor must not run a task on the calling thread */
    public DiskQueue(Executor executor) {
        this(executor, false);
    }

    /** @param minDepth the reads that may run at once however long they take, as in an object store */
    public DiskQueue(Executor executor, int minDepth) {
        this(executor, false, minDepth);
    }

    private DiskQueue(Executor executor, boolean isSingleDevice) {
        this(executor, isSingleDevice, 0);
    }

    private DiskQueue(Executor executor, boolean isSingleDevice, int minDepth) {
        this.executor = executor;
        this.minDepth = minDepth;
        depthLimit = new DepthLimit(isSingleDevice);
    }

    /** Queues read, which transfers about byteCount bytes. Cancelling the future drops it unless it has started. */
    public <T> CompletableFuture<T> submitRead(ReadAccount account, long byteCount, Callable<T> read) {
        Request<T> request = new Request<>(account, read, new CompletableFuture<>());
        synchronized (this) {
            waitingRequests.addRequest(request, account, byteCount);
            if (runningRequests.stream().anyMatch(running -> running.account != account)) {
                depthLimit.recordContention();
            }
        }
        startRequests();
        return request.future;
    }

    /** Blocks until a maintenance read would be started. Work that reads on its own thread calls this before each read. */
    public void awaitMaintenanceSlot() {
        synchronized (this) {
            if (runningRequests.size() < depthLimit.getDepth()) {
                return;
            }
        }
        Futures.awaitResult(submitRead(ReadAccount.MAINTENANCE, 0, () -> true));
    }

    /**
     * Returns how many queries wait behind another, counting up to MAX_LARGE_QUERY_COUNT large ones. It is 0 unless a read has ended
     * since the last call, because a disk that hangs must not pass for a busy one. For one consumer.
     */
    public synchronized int sampleBacklog() {
        int queryCount = waitingRequests.countWaitingQueries(ReadAccount::isLarge, MAX_LARGE_QUERY_COUNT)
                + waitingRequests.countWaitingQueries(account -> !account.isLarge(), Integer.MAX_VALUE);
        int backlog = hasCompletedRead ? Math.max(0, queryCount - 1) : 0;
        hasCompletedRead = false;
        return backlog;
    }

    /** Returns for how many calls of this method, which has one caller, reads have run without the end of any. */
    public synchronized long checkStall() {
        stalledCheckCount = runningRequests.isEmpty() ? 0 : stalledCheckCount + 1;
        return stalledCheckCount;
    }

    /** Fails the futures of all waiting and running reads, for a disk that hangs. Running reads keep their slots. */
    public void failPendingReads(IOException error) {
        List<Request<?>> requests;
        synchronized (this) {
            requests = new ArrayList<>(runningRequests);
            for (Request<?> next = waitingRequests.pollRequest(); next != null; next = waitingRequests.pollRequest()) {
                requests.add(next);
            }
        }
        requests.forEach(request -> request.future.completeExceptionally(error));
    }

    private void startRequests() {
        for (Request<?> request : takeStartableRequests()) {
            try {
                executor.execute(() -> runRequest(request));
            } catch (OutOfMemoryError e) {
                // No thread could be started.
                releaseSlot(request, DepthLimit.TARGET_NANOS);
                request.future.completeExceptionally(e);
            }
        }
    }

    private synchronized List<Request<?>> takeStartableRequests() {
        List<Request<?>> requests = new ArrayList<>(1);
        while (runningRequests.size() < Math.max(minDepth, depthLimit.getDepth())) {
            Request<?> request = waitingRequests.pollRequest();
            if (request == null) {
                break;
            } else if (!request.future.isDone()) {
                runningRequests.add(request);
                requests.add(request);
            }
        }
        return requests;
    }

    /** The next read starts before the callbacks of this one run. */
    private <T> void runRequest(Request<T> request) {
        long startNanos = System.nanoTime();
        try {
            T result;
            try {
                result = request.read.call();
            } finally {
                releaseSlot(request, System.nanoTime() - startNanos);
                startRequests();
            }
            request.future.complete(result);
        } catch (Throwable e) {
            request.future.completeExceptionally(e);
        }
    }

    private synchronized void releaseSlot(Request<?> request, long elapsedNanos) {
        depthLimit.recordRead(elapsedNanos, runningRequests.size());
        runningRequests.remove(request);
        hasCompletedRead = true;
        stalledCheckCount = 0;
    }
}
