package io.nyala.testing.simulation;

import io.nyala.common.MonotonicClock;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Virtual time and one queue of events. A run depends only on its seed. Everything runs on the caller's thread. */
public final class Simulator implements MonotonicClock {
    private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowNanos;
    private long eventCount;

    public Simulator(long seed) {
        this.random = new SplittableRandom(seed);
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a uniformly distributed duration below maximum. */
    public Duration chooseDuration(Duration maximum) {
        return Duration.ofNanos(random.nextLong(maximum.toNanos()));
    }

    /** Events of the same time run in the order of these calls. */
    public void schedule(Duration delay, Runnable task) {
        scheduleAt(nowNanos + delay.toNanos(), task);
    }

    void scheduleAt(long timeNanos, Runnable task) {
        events.add(new Event(Math.max(nowNanos, timeNanos), eventCount++, task));
    }

    /** An exception of an event, such as a violated invariant, ends the run and reaches the caller. */
    public void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.peek().timeNanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.timeNanos();
            event.task().run();
        }
        nowNanos = endNanos;
    }

    /** Tests condition every 10 ms of virtual time, and returns how long it took. Throws AssertionError at timeout. */
    public Duration runUntil(String description, Duration timeout, BooleanSupplier condition) {
        long startNanos = nowNanos;
        while (!condition.getAsBoolean()) {
            if (nowNanos - startNanos >= timeout.toNanos()) {
                throw new AssertionError("not within " + timeout.toMillis() + " ms of virtual time: " + description);
            }
            runFor(Duration.ofMillis(10));
        }
        return Duration.ofNanos(nowNanos - startNanos);
    }
}
