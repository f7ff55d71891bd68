package io.nyala.common;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Pools that cost an idle node no threads. */
public final class ThreadPools {
    /**
     * For decoding and encoding loaded rows, which has no time slices and so must yield to queries. Those already use
     * Thread.MIN_PRIORITY, which is nice 4, so bin/jvm.options maps this otherwise unused priority to nice 10.
     */
    public static final int LOAD_PRIORITY = 2;

    private static final long IDLE_TIMEOUT_SECONDS = 10;

    private ThreadPools() {}

    /** Returns a pool of up to threadCount daemon platform threads, which end when idle, with an unbounded queue. */
    public static ExecutorService createOnDemandPool(String name, int threadCount) {
        return createOnDemandPool(name, threadCount, Thread.NORM_PRIORITY);
    }

    @SuppressWarnings("ThreadPriorityCheck")
    public static ThreadPoolExecutor createOnDemandPool(String name, int threadCount, int threadPriority) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform()
                        .daemon()
                        .priority(threadPriority)
                        .name(name + "-", 0)
                        .factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
