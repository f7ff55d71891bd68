package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.runtime.spool.ResultSpool;
import io.nyala.runtime.spool.SpoolDirectory;
import io.nyala.testing.harness.KnownBug;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.Vector;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a spool without a cluster. The spool's own module lacks KnownBug. */
class LongValueSpoolTest {
    private static final int VALUE_BYTES = 22 << 20;

    /** No permit covers the copies of a value that no scan has read, so only a charge could make other queries wait. */
    @Test
    @KnownBug(id = "runtime-33", failure = "the charged bytes while the value is unwritten")
    void unwrittenCopyOfAComputedValueIsCharged(@TempDir Path directory) {
        MemoryPool pool = new MemoryPool(256 << 20);
        SpoolDirectory spools =
                new SpoolDirectory(directory, new MemoryQuota(pool, "results", 32 << 20), DiskLimit.ofBytes(1L << 30));
        byte[] value = new byte[VALUE_BYTES];
        new Random(1).nextBytes(value);
        Vector column = new BytesVector(value, new int[] {0}, new int[] {VALUE_BYTES}, null, 1);
        ResultSpool spool = spools.createSpool();

        // The writer thread takes this monitor first, and then finds the spool closed.
        synchronized (spool) {
            try (spool) {
                spool.broadcastBatch(new Batch(new Vector[] {column}, 1));

                assertThat(spool.getTotalBytes()).isGreaterThanOrEqualTo(VALUE_BYTES);
                assertThat(pool.getReservedBytes())
                        .as("the charged bytes while the value is unwritten")
                        .isGreaterThanOrEqualTo(VALUE_BYTES);
            }
        }
    }
}
