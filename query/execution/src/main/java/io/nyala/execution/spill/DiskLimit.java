package io.nyala.execution.spill;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The disk space that one kind of temporary file may take. It never falls. Thread-safe. */
public final class DiskLimit {
    private final LongSupplier source;
    private final AtomicLong limitBytes;

    /** @param source returns the limit: now, and again whenever it is reached */
    public DiskLimit(LongSupplier source) {
        this.source = source;
        limitBytes = new AtomicLong(source.getAsLong());
    }

    public static DiskLimit ofBytes(long byteCount) {
        return new DiskLimit(() -> byteCount);
    }

    /** Returns 1/divisor of the free space of the existing directory: now, or when the limit is reached if that is more. */
    public static DiskLimit ofFreeSpace(Path directory, int divisor) {
        return new DiskLimit(() -> directory.toFile().getUsableSpace() / divisor);
    }

    public long getBytes() {
        return limitBytes.get();
    }

    public boolean isExceededBy(long byteCount) {
        return byteCount > limitBytes.get() && byteCount > limitBytes.accumulateAndGet(source.getAsLong(), Math::max);
    }
}
