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

    private static final long MIN_HEAP_BYTES = 160 * MIB;
    /** The largest heap with compressed references, which the AOT cache assumes. */
    private static final long MAX_HEAP_BYTES = 30L << 30;

    /** A full collection of a larger heap can pause a worker until it is declared dead. See journal/memory-budget.md. */
    private static final long MAX_STOP_THE_WORLD_HEAP_BYTES = 4L << 30;

    /** From this size on, a worker's heap is tuned for speed instead of a small footprint. */
    private static final long MIN_THROUGHPUT_HEAP_BYTES = 2L << 30;

    /**
     * The part of an explicitly sized heap that a worker touches at start and keeps, as `nyala worker` does. Touching pages
     * inside a collection lengthens its pause. See journal/admission.md.
     */
    private static final long RESERVED_HEAP_BYTES = 1L << 30;

    /** All workers together reserve at most this part of the machine's memory. */
    private static final int RESERVED_MEMORY_DIVISOR = 8;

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
                && cluster.heapBytes() >= RESERVED_HEAP_BYTES
                && workerCount * RESERVED_HEAP_BYTES <= memoryBytes / RESERVED_MEMORY_DIVISOR
                && initialHeapBytes <= RESERVED_HEAP_BYTES;
        // Every worker compiles the same methods, so in a dense cluster C2 costs more processor time than it saves.
        int compilerLevel = role == NodeRole.WORKER && isDense ? 1 : 4;
        List<String> options = new ArrayList<>(List.of(
                "-XX:ActiveProcessorCount=" + nodeProcessorCount,
                chooseCollector(heapBytes, nodeProcessorCount),
                "-Xmx" + heapBytes / MIB + "m",
                "-Xms" + (reservesHeap ? RESERVED_HEAP_BYTES : initialHeapBytes) / MIB + "m",
                "-XX:MaxDirectMemorySize=" + Math.max(heapBytes / 2, 256 * MIB) / MIB + "m",
                "-XX:ReservedCodeCacheSize=" + (heapBytes < 1024 * MIB ? 96 : 240) + "m",
                "-XX:TieredStopAtLevel=" + compilerLevel,
                "-Djdk.virtualThreadScheduler.maxPoolSize=" + (nodeProcessorCount + SPARE_CARRIER_COUNT)));
        if (reservesHeap) {
            options.add("-XX:+AlwaysPreTouch");
        }
        if (reservesHeap
                || (role == NodeRole.WORKER && nodeProcessorCount > 1 && heapBytes >= MIN_THROUGHPUT_HEAP_BYTES)) {
            // A parallel full collection would release the old generation, and the next query would touch it again.
            options.add("-XX:-UseAdaptiveGenerationSizePolicyAtMajorCollection");
            if (System.getProperty("os.name").equals("Linux")) {
                options.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off:stderr"));
            }
        }
        return options;
    }

    private static String chooseCollector(long heapBytes, int nodeProcessorCount) {
        if (heapBytes > MAX_STOP_THE_WORLD_HEAP_BYTES) {
            return "-XX:+UseG1GC";
        }
        return nodeProcessorCount > 1 ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC";
    }
}
