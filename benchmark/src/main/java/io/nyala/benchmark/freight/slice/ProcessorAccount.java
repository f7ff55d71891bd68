package io.nyala.benchmark.freight.slice;

import io.nyala.benchmark.freight.driver.RunObserver;
import io.nyala.benchmark.freight.driver.RunRecord.Fault;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.benchmark.freight.slice.EmulatedMachine.Field;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The workers' processor time by kind of thread, and their network traffic, in the measured part of a run. */
final class ProcessorAccount implements RunObserver {
    /** The first columns of /proc/stat. */
    private static final List<String> STATE_NAMES =
            List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");

    private final SliceCluster cluster;
    private final long[] ticksByState = new long[STATE_NAMES.size()];
    private final Map<String, ThreadTime> timesByName = new HashMap<>();
    private double workerSeconds;
    private double processorSeconds;
    private long messageCount;
    private long byteCount;

    ProcessorAccount(SliceCluster cluster) {
        this.cluster = cluster;
    }

    /** Samples once a second, since threads and workers come and go. */
    @Override
    public List<Fault> observeRun(Timeline timeline) throws IOException {
        WorkloadDriver.sleepUntil(timeline.measuredNanos());
        messageCount = -sumField(Field.MESSAGE_COUNT);
        byteCount = -sumField(Field.BYTE_COUNT);
        addStateTicks(-1);
        Map<Path, ThreadTime> lastTimes = readTimes();
        do {
            WorkloadDriver.sleepUntil(Math.min(timeline.endNanos(), System.nanoTime() + 1_000_000_000));
            readTimes().forEach((path, time) -> {
                ThreadTime lastTime = lastTimes.put(path, time);
                timesByName.merge(
                        time.name(),
                        lastTime == null ? time : time.addTime(lastTime, -1),
                        (left, right) -> left.addTime(right, 1));
            });
        } while (System.nanoTime() < timeline.endNanos());
        addStateTicks(1);
        messageCount += sumField(Field.MESSAGE_COUNT);
        byteCount += sumField(Field.BYTE_COUNT);
        workerSeconds = cluster.workers.size() * (double) (System.nanoTime() - timeline.measuredNanos()) / 1e9;
        processorSeconds =
                workerSeconds * cluster.machines.getFirst().processorIds.size();
        return List.of();
    }

    /** A tick is 10 ms, so ticks per second are a percentage. */
    void printAccount() {
        System.out.println(timesByName.values().stream()
                .sorted(Comparator.comparingLong(ThreadTime::getTicks).reversed())
                .filter(time -> time.getTicks() / processorSeconds >= 0.1)
                .map(time -> "%s %.1f (%.1f)"
                        .formatted(
                                time.name(), time.getTicks() / processorSeconds, time.systemTicks() / processorSeconds))
                .collect(Collectors.joining(", ", "% of a worker's processors (in the kernel): ", "")));
        System.out.println(IntStream.range(0, ticksByState.length)
                .mapToObj(index -> "%s %.1f".formatted(STATE_NAMES.get(index), ticksByState[index] / processorSeconds))
                .collect(Collectors.joining(", ", "% of a worker's processors by state: ", "")));
        System.out.printf(
                "per worker and second: %.0f socket calls, %.2f MB sent or received%n",
                messageCount / workerSeconds, byteCount / workerSeconds / 1e6);
    }

    /** Returns the processor time of the workers' JVMs per query, and the part of it that the JIT compilers used. */
    String formatSummary(long queryCount) {
        long compilerTicks = timesByName.values().stream()
                .filter(time -> time.name().contains("Compiler"))
                .mapToLong(ThreadTime::getTicks)
                .sum();
        long processTicks = timesByName
                .getOrDefault(ThreadTime.PROCESS_NAME, new ThreadTime("", 0, 0))
                .getTicks();
        return "JVM cpu ms/query %.2f (JIT %.2f), idle %.0f%%"
                .formatted(
                        10.0 * processTicks / queryCount,
                        10.0 * compilerTicks / queryCount,
                        ticksByState[STATE_NAMES.indexOf("idle")] / processorSeconds);
    }

    private void addStateTicks(int sign) throws IOException {
        for (EmulatedMachine machine : cluster.machines) {
            for (int processorId : machine.processorIds) {
                long[] ticks = EmulatedMachine.readProcessorTicks(processorId);
                Arrays.setAll(ticksByState, index -> ticksByState[index] + sign * ticks[index]);
            }
        }
    }

    private long sumField(Field field) {
        return cluster.machines.stream()
                .mapToLong(machine -> machine.getField(field))
                .sum();
    }

    private Map<Path, ThreadTime> readTimes() throws IOException {
        Map<Path, ThreadTime> times = new HashMap<>();
        for (ProcessHandle process : cluster.launcher.findProcesses(cluster.workers)) {
            times.putAll(ThreadTime.readTimes(process));
        }
        return times;
    }
}
