package io.nyala.daemon.web;

import io.nyala.daemon.proto.LatencySlot;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** The durations of the statements of the last five minutes, in a form that can be summed over workers. Thread-safe. */
public final class LatencyHistory {
    private static final int SLOT_SECONDS = 5;
    private static final int SLOT_COUNT = 60;
    /** Neighbouring buckets differ by 19%. */
    private static final double BUCKETS_PER_DOUBLING = 4;

    private final InstantSource clock;

    private final ConcurrentNavigableMap<Long, Slot> slots = new ConcurrentSkipListMap<>();

    private record Slot(Map<Integer, LongAdder> countsByBucket, LongAdder failureCount) {
        LatencySlot encode(long startSeconds) {
            LatencySlot.Builder slot =
                    LatencySlot.newBuilder().setStartSeconds(startSeconds).setFailureCount(failureCount.intValue());
            countsByBucket.forEach((bucket, count) -> slot.putCounts(bucket, count.intValue()));
            return slot.build();
        }
    }

    public LatencyHistory(InstantSource clock) {
        this.clock = clock;
    }

    public void recordStatement(long elapsedNanos, boolean failed) {
        long startSeconds = getSlotStart();
        int bucket = (int) Math.round(BUCKETS_PER_DOUBLING * Math.log(Math.max(1, elapsedNanos / 1e3)) / Math.log(2));
        Slot slot = slots.computeIfAbsent(startSeconds, start -> {
            slots.headMap(start - (long) SLOT_COUNT * SLOT_SECONDS).clear();
            return new Slot(new ConcurrentSkipListMap<>(), new LongAdder());
        });
        slot.countsByBucket().computeIfAbsent(bucket, _ -> new LongAdder()).increment();
        if (failed) {
            slot.failureCount().increment();
        }
    }

    public List<LatencySlot> getSlots() {
        return slots.tailMap(getSlotStart() - (long) SLOT_COUNT * SLOT_SECONDS).entrySet().stream()
                .map(entry -> entry.getValue().encode(entry.getKey()))
                .toList();
    }

    /** Returns one chart point for each complete slot: statements and failures per second, and percentiles. */
    List<Map<String, Object>> summarizeSlots(List<LatencySlot> clusterSlots) {
        Map<Long, List<LatencySlot>> slotsByStart =
                clusterSlots.stream().collect(Collectors.groupingBy(LatencySlot::getStartSeconds));
        List<Map<String, Object>> points = new ArrayList<>();
        long endSeconds = getSlotStart();
        for (long start = endSeconds - (long) SLOT_COUNT * SLOT_SECONDS; start < endSeconds; start += SLOT_SECONDS) {
            SortedMap<Integer, Integer> counts = new TreeMap<>();
            int failureCount = 0;
            for (LatencySlot slot : slotsByStart.getOrDefault(start, List.of())) {
                slot.getCountsMap().forEach((bucket, count) -> counts.merge(bucket, count, Integer::sum));
                failureCount += slot.getFailureCount();
            }
            double totalCount =
                    counts.values().stream().mapToInt(Integer::intValue).sum();
            Map<String, Object> point = new HashMap<>(Map.of(
                    "seconds",
                    start,
                    "rate",
                    totalCount / SLOT_SECONDS,
                    "failure_rate",
                    (double) failureCount / SLOT_SECONDS));
            if (!counts.isEmpty()) {
                point.put("p50", findMillisAtRank(counts, 0.5 * totalCount));
                point.put("p99", findMillisAtRank(counts, 0.99 * totalCount));
            }
            points.add(point);
        }
        return points;
    }

    private static double findMillisAtRank(SortedMap<Integer, Integer> counts, double rank) {
        int seenCount = 0;
        int rankBucket = counts.lastKey();
        for (Map.Entry<Integer, Integer> bucket : counts.entrySet()) {
            seenCount += bucket.getValue();
            if (seenCount >= rank) {
                rankBucket = bucket.getKey();
                break;
            }
        }
        return Math.pow(2, rankBucket / BUCKETS_PER_DOUBLING) / 1e3;
    }

    private long getSlotStart() {
        return clock.millis() / 1000 / SLOT_SECONDS * SLOT_SECONDS;
    }
}
