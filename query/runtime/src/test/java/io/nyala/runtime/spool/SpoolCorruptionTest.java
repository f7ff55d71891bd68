package io.nyala.runtime.spool;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolCorruptionTest {
    private static final int INPUT_BYTES = 256 << 10;

    @TempDir
    Path directory;

    @Test
    void aChangedByteFailsTheInputOfACopy() throws IOException {
        try (InputSpool spool =
                new InputSpool(new ByteArrayInputStream(new byte[INPUT_BYTES]), createDirectory(), 2 * INPUT_BYTES)) {
            spool.getBufferedFuture(Long.MAX_VALUE).join();
            corruptOpenFile();
            assertThatThrownBy(spool.openStream()::readAllBytes).hasMessageContaining("checksum");
        }
    }

    @Test
    void aChangedByteFailsAResult() throws IOException {
        Queue<Runnable> writes = new ArrayDeque<>();
        try (ResultSpool spool = new ResultSpool(createDirectory(), writes::add, Long.MAX_VALUE)) {
            spool.broadcastBatch(Batch.fromRows(List.of(DataType.TEXT), List.of(List.of("x".repeat(2000)))));
            writes.remove().run();
            corruptOpenFile();
            assertThatThrownBy(() -> spool.readBatch(0)).hasMessageContaining("checksum");
        }
    }

    private SpoolDirectory createDirectory() {
        return new SpoolDirectory(
                directory, new MemoryQuota(new MemoryPool(1L << 40), "results", 0), DiskLimit.ofBytes(Long.MAX_VALUE));
    }

    /** A spool file has no name, so it is opened through its descriptor. */
    private void corruptOpenFile() throws IOException {
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            try {
                if (Files.readSymbolicLink(descriptor.toPath()).startsWith(directory.toRealPath())) {
                    try (RandomAccessFile file = new RandomAccessFile(descriptor, "rw")) {
                        file.seek(1000);
                        file.write('y');
                    }
                }
            } catch (NoSuchFileException _) {
                // The descriptor was that of the listing.
            }
        }
    }
}
