package io.nyala.storage.repair;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.storage.proto.TaskStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The progress of one maintenance task, as system.maintenance shows it. Thread-safe. */
final class TaskProgress {
    /** The rate is measured over the last one to two of these intervals. */
    private static final long RATE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    private record Sample(long timeNanos, long doneBytes) {}

    private final MonotonicClock clock;

    @GuardedBy("this")
    private final TaskStatus.Builder status = TaskStatus.newBuilder();

    @GuardedBy("this")
    private Sample olderSample;

    @GuardedBy("this")
    private Sample newerSample;

    TaskProgress(String kind, String detail, MonotonicClock clock) {
        this(kind, detail, Instant.now(), 0, clock);
    }

    /** @param doneBytes the work of earlier processes, which does not count toward the rate */
    TaskProgress(String kind, String detail, Instant startTime, long doneBytes, MonotonicClock clock) {
        this.clock = clock;
        status.setKind(kind)
                .setDetail(detail)
                .setStartMicros(ChronoUnit.MICROS.between(Instant.EPOCH, startTime))
                .setDoneBytes(doneBytes)
                .setTotalBytes(doneBytes);
        olderSample = new Sample(clock.getNanos(), doneBytes);
        newerSample = olderSample;
    }

    synchronized void setRemainingBytes(long byteCount) {
        status.setTotalBytes(status.getDoneBytes() + byteCount);
    }

    synchronized void addDoneBytes(long byteCount) {
        status.setDoneBytes(Math.min(status.getTotalBytes(), status.getDoneBytes() + byteCount));
        if (clock.getNanos() - newerSample.timeNanos >= RATE_INTERVAL_NANOS) {
            olderSample = newerSample;
            newerSample = new Sample(clock.getNanos(), status.getDoneBytes());
        }
    }

    /** @param message empty once the task works again */
    synchronized void setError(String message) {
        status.setError(message);
    }

    synchronized TaskStatus getStatus() {
        long elapsedNanos = Math.max(1, clock.getNanos() - olderSample.timeNanos);
        return status.setBytesPerSecond((long) (1e9 * (status.getDoneBytes() - olderSample.doneBytes) / elapsedNanos))
                .build();
    }
}
