package io.nyala.benchmark.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/** Compiles and controls slow_disk.c, which delays a process's reads of data files as a DiskModel would. Needs gcc and glibc 2.34. */
final class DiskEmulator {
    private static final int STATE_BYTES = 4096;

    /** The fields of struct shared_state: settings, then counters. */
    enum Field {
        DISK_COUNT,
        QUEUE_DEPTH,
        SEEK_NANOS,
        BYTES_PER_SECOND,
        STRIPE_BYTES,
        CACHE_GENERATION,
        READ_CALLS,
        READ_BYTES,
        DISK_READS,
        DISK_BYTES,
        SEEKS,
        CHECKSUM_BYTES,
        QUERY_THREAD_WAITS,
        WAIT_NANOS,
        MAX_IN_FLIGHT
    }

    private final Map<String, String> environment;
    private final LongBuffer state;

    DiskEmulator(Path directory) throws IOException, InterruptedException {
        Path sourcePath = directory.resolve("slow_disk.c");
        String libraryPath = directory.resolve("slow_disk.so").toString();
        try (InputStream source = Objects.requireNonNull(DiskEmulator.class.getResourceAsStream("/disk/slow_disk.c"))) {
            Files.write(sourcePath, source.readAllBytes());
        }
        int status = new ProcessBuilder(
                        "gcc", "-O2", "-shared", "-fPIC", "-o", libraryPath, sourcePath.toString(), "-ldl")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .waitFor();
        if (status != 0) {
            throw new IOException("gcc exited with status " + status + " for " + sourcePath);
        }
        Path statePath = Files.write(directory.resolve("slow_disk.state"), new byte[STATE_BYTES]);
        try (FileChannel channel = FileChannel.open(statePath, READ, WRITE)) {
            state = channel.map(FileChannel.MapMode.READ_WRITE, 0, STATE_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .asLongBuffer();
        }
        environment = Map.of("LD_PRELOAD", libraryPath, "SLOW_DISK_STATE", statePath.toString());
    }

    Map<String, String> getEnvironment() {
        return environment;
    }

    /** DISK_COUNT comes last, because it enables the emulation. */
    void setModel(DiskModel model) {
        setValue(Field.QUEUE_DEPTH, model.queueDepth);
        setValue(Field.SEEK_NANOS, model.seekNanos);
        setValue(Field.BYTES_PER_SECOND, model.bytesPerSecond);
        setValue(Field.STRIPE_BYTES, model.stripeBytes);
        setValue(Field.DISK_COUNT, model.diskCount);
    }

    /** Returns how long each disk has worked so far. These counters follow those of Field. */
    long[] getBusyNanos() {
        long[] busyNanos = new long[(int) getValue(Field.DISK_COUNT)];
        state.get(Field.values().length, busyNanos);
        return busyNanos;
    }

    void evictPages() {
        setValue(Field.CACHE_GENERATION, getValue(Field.CACHE_GENERATION) + 1);
    }

    @SuppressWarnings("EnumOrdinal")
    long getValue(Field field) {
        return state.get(field.ordinal());
    }

    @SuppressWarnings("EnumOrdinal")
    private void setValue(Field field, long value) {
        state.put(field.ordinal(), value);
    }
}
