package io.nyala.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.nyala.daemon.config.NodeRole;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides one machine among the JVMs of a local cluster. With default options each would size its heap and its thread
 * pools for the whole machine, and 250 of them would exceed its memory and its thread limit.
 *
 * @param processorCount the processors that the launcher may use, which the nodes inherit, for example from taskset
 */
record JvmSizing(int processorCount, long memoryBytes) {
    private static final long MIB = 1 << 20;
    /** A JVM's memory outside the heap: code, class metadata, thread stacks and buffers. */
    private static final long NON_HEAP_BYTES = 80 * MIB;
    /** The rest of the memory is left to the page cache. */
    private static final double MEMORY_FRACTION = 0.7;
    /** A dense cluster also needs kernel memory for the connections between all pairs of workers. */
    private static final double DENSE_MEMORY_FRACTION = 0.5;
    /** With more workers per processor than this, a cluster is dense. */
    private static final int DENSE_WORKERS_PER_PROCESSOR = 4;
    /** Each virtual thread that waits for an fsync takes a further carrier thread, by default up to 256. */
    private static final int SPARE_CARRIER_COUNT = 15;

    /** With this many processors, C2 gets the methods of the AOT profile at their 128th call. See journal/compiler-tiers.md. */
    private static final int MIN_EARLY_COMPILATION_PROCESSOR_COUNT = 4;

    private static final long MIN_HEAP_BYTES = 160 * MIB;
    /** The largest heap with compressed references, which the AOT cache assumes. */
    private static final long MAX_HEAP_BYTES = 30L << 30;

    /** A full collection of a larger heap can pause a worker until it is declared dead. See journal/memory-budget.md. */
    private static final long MAX_STOP_THE_WORLD_HEAP_BYTES = 4L << 30;

    /**
     * From this size on, a worker with several processors uses G1, since each full collection delays short queries by about
     * 100 ms. A smaller heap cannot afford the space that G1 wastes around large arrays. See journal/admission.md.
     */
    private static final long MIN_G1_HEAP_BYTES = 1L << 30;
    /**
     * Up to this size, G1 marks the heap several times a second under load. A worker touches such a heap at start if the
     * user has chosen it, since touching pages inside a collection lengthens its pause.
     */
    private static final long MAX_SMALL_HEAP_BYTES = 2L << 30;
    /** All workers together reserve at most this part of the machine's memory. */
    private static final int RESERVED_MEMORY_DIVISOR = 8;

    /** Up to this size, a heap grows early and never shrinks. Each large query would otherwise touch its pages again. */
    private static final long MAX_RETAINED_HEAP_BYTES = 4L << 30;

    static JvmSizing forThisMachine() {
        return new JvmSizing(
                Runtime.getRuntime().availableProcessors(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    List<String> createOptions(ClusterSpec cluster, NodeRole role) {
        int workerCount = cluster.getNodes(NodeRole.WORKER).size();
        boolean isDense = workerCount > DENSE_WORKERS_PER_PROCESSOR * processorCount;
        long workerShareBytes =
                (long) ((double) memoryBytes * (isDense ? DENSE_MEMORY_FRACTION : MEMORY_FRACTION)) / workerCount;
        long heapBytes = switch (role) {
            case HEALTH -> 256 * MIB;
            case CATALOG -> Math.clamp(memoryBytes / 32, 256 * MIB, 4096 * MIB);
            case WORKER ->
                cluster.heapBytes() > 0
                        ? cluster.heapBytes()
                        : Math.clamp(workerShareBytes - NON_HEAP_BYTES, MIN_HEAP_BYTES, MAX_HEAP_BYTES);
        };
        int nodeProcessorCount = switch (role) {
            case HEALTH -> 1;
            case CATALOG -> Math.min(processorCount, 4);
            case WORKER -> Math.ceilDiv(processorCount, workerCount);
        };
        // Pages are touched only when used. A large start spares a busy node the full collections of heap growth.
        long initialHeapBytes =
                role == NodeRole.WORKER && nodeProcessorCount > 1 ? heapBytes / 4 : Math.min(heapBytes, 64 * MIB);
        boolean reservesHeap = role == NodeRole.WORKER
                && cluster.heapBytes() >= MIN_G1_HEAP_BYTES
                && heapBytes <= MAX_SMALL_HEAP_BYTES
                && workerCount * heapBytes <= memoryBytes / RESERVED_MEMORY_DIVISOR;
        boolean usesG1 = heapBytes > MAX_STOP_THE_WORLD_HEAP_BYTES
                || (role == NodeRole.WORKER && nodeProcessorCount > 1 && heapBytes >= MIN_G1_HEAP_BYTES);
        // Every worker compiles the same methods, so in a dense cluster C2 costs more processor time than it saves.
        int compilerLevel = role == NodeRole.WORKER && isDense ? 1 : 4;
        List<String> options = new ArrayList<>(List.of(
                "-XX:ActiveProcessorCount=" + nodeProcessorCount,
                "-Xmx" + heapBytes / MIB + "m",
                "-Xms" + (reservesHeap ? heapBytes : initialHeapBytes) / MIB + "m",
                "-XX:MaxDirectMemorySize=" + Math.max(heapBytes / 2, 256 * MIB) / MIB + "m",
                "-XX:ReservedCodeCacheSize=" + (heapBytes < 1024 * MIB ? 96 : 240) + "m",
                "-XX:TieredStopAtLevel=" + compilerLevel,
                "-Djdk.virtualThreadScheduler.maxPoolSize=" + (nodeProcessorCount + SPARE_CARRIER_COUNT)));
        if (role != NodeRole.WORKER) {
            // A worker instead fails the statement that has run out of memory.
            options.add("-XX:+ExitOnOutOfMemoryError");
        } else if (nodeProcessorCount >= MIN_EARLY_COMPILATION_PROCESSOR_COUNT) {
            options.addAll(List.of("-XX:Tier0InvokeNotifyFreqLog=6", "-XX:Tier2InvokeNotifyFreqLog=7"));
        }
        if (usesG1) {
            options.addAll(createG1Options(heapBytes));
        } else {
            options.add(nodeProcessorCount > 1 ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC");
        }
        if (reservesHeap) {
            // Only for a heap of fixed size: a collection that expands the heap would touch all new pages within its
            // pause.
            options.add("-XX:+AlwaysPreTouch");
        }
        if ((reservesHeap || usesG1) && System.getProperty("os.name").equals("Linux")) {
            options.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off:stderr"));
        }
        return options;
    }

    private static List<String> createG1Options(long heapBytes) {
        List<String> options = new ArrayList<>(List.of(
                "-XX:+UseG1GC",
                // Lets sessions and event loops preempt the threads that run queries and loads.
                "-XX:ThreadPriorityPolicy=1",
                "-XX:CompilerThreadPriority=0",
                "-XX:-PrintWarnings"));
        if (heapBytes <= MAX_HEAP_BYTES / 2) {
            // With regions of 1 MiB, every array of 512 KiB could start a marking cycle. Larger heaps have large
            // regions.
            options.add("-XX:G1HeapRegionSize=8m");
        }
        if (heapBytes > MAX_SMALL_HEAP_BYTES) {
            // By default each of 15 young collections would copy the metadata and the caches again.
            options.addAll(List.of("-XX:MaxGCPauseMillis=50", "-XX:MaxTenuringThreshold=1"));
            if (heapBytes <= MAX_RETAINED_HEAP_BYTES) {
                options.addAll(List.of("-XX:MaxHeapFreeRatio=100", "-XX:GCTimeRatio=49"));
            }
        } else {
            options.addAll(List.of(
                    "-XX:MaxGCPauseMillis=20",

                    // Unloading adds 15 to 60 ms to each cycle's pause, and no class becomes unreachable.
                    "-XX:-ClassUnloadingWithConcurrentMark",
                    "-XX:MetaspaceSize=256m"));
        }
        return options;
    }
}
