package io.nyala.runtime.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.rpc.Registration;
import io.nyala.storage.disk.DiskWatchdog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class InputSpoolTest {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int CAPACITY_BYTES = 4 * CHUNK_BYTES;

    private static final MemoryQuota NO_MEMORY = new MemoryQuota(new MemoryPool(1L << 40), "results", 0);

    @TempDir
    Path directory;

    @Test
    void missingDataDirectoryIsNotReportedAsAFullDisk() {
        SpoolDirectory spools =
                new SpoolDirectory(directory.resolve("missing/spool"), NO_MEMORY, DiskLimit.ofBytes(Long.MAX_VALUE));

        assertThatThrownBy(() -> spools.createFile().writeBytes(0, new byte[1], 0, 1))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.IO_ERROR);
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                0,
                1,
                CHUNK_BYTES - 1,
                CHUNK_BYTES,
                CAPACITY_BYTES - 1,
                CAPACITY_BYTES,
                CAPACITY_BYTES + 1,
                20 * CAPACITY_BYTES + 7
            })
    void returnsTheInputOnceOrRepeatedlyIfItFits(int length) throws IOException {
        byte[] input = new byte[length];
        new Random(length).nextBytes(input);
        SpoolDirectory spools = new SpoolDirectory(directory, NO_MEMORY, DiskLimit.ofBytes(Long.MAX_VALUE));
        try (InputSpool spool = new InputSpool(new ByteArrayInputStream(input), spools, CAPACITY_BYTES)) {
            spool.getBufferedFuture(Long.MAX_VALUE).join();

            assertThat(spool.openStream().readAllBytes()).isEqualTo(input);
            assertThat(spools.getDiskBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
            assertThat(spool.findCompleteSize().isPresent()).isEqualTo(length <= CAPACITY_BYTES);
            if (length <= CAPACITY_BYTES) {
                assertThat(spool.openStream().readAllBytes()).isEqualTo(input);
            }
        }
        assertThat(spools.getDiskBytes()).isZero();
    }

    @Test
    void readFailsOnceTheDiskCountsAsBlocked() throws IOException {
        SpoolDirectory spools = new SpoolDirectory(directory, NO_MEMORY, DiskLimit.ofBytes(Long.MAX_VALUE));
        try (InputSpool spool =
                new InputSpool(new ByteArrayInputStream(new byte[CHUNK_BYTES]), spools, CAPACITY_BYTES)) {
            spool.getBufferedFuture(Long.MAX_VALUE).join();
            try (Registration _ = spools.getWatchdog().beginCall()) {
                for (int count = 0; count < DiskWatchdog.BLOCKED_CHECK_COUNT; count++) {
                    spools.getWatchdog().checkDisk();
                }

                assertThatThrownBy(() -> spool.openStream().read())
                        .hasMessageContaining("has completed no read or write");
            }
            assertThat(spool.openStream().readAllBytes()).hasSize(CHUNK_BYTES);
        }
    }

    @Test
    void growsAfterItHasWrappedAround() throws IOException {
        byte[] input = new byte[20 * CHUNK_BYTES + 7];
        new Random(1).nextBytes(input);
        SpoolDirectory spools = new SpoolDirectory(directory, NO_MEMORY, DiskLimit.ofBytes(Long.MAX_VALUE));
        try (InputSpool spool = new InputSpool(new ByteArrayInputStream(input), spools, CAPACITY_BYTES)) {
            InputStream stream = spool.openStream();
            byte[] head = stream.readNBytes(5 * CHUNK_BYTES + 1);
            spool.getBufferedFuture(Long.MAX_VALUE).join();

            spool.ensureCapacity(2L * CAPACITY_BYTES);
            spool.getBufferedFuture(Long.MAX_VALUE).join();

            assertThat(spools.getDiskBytes()).isEqualTo(2L * CAPACITY_BYTES);
            assertThat(new SequenceInputStream(new ByteArrayInputStream(head), stream).readAllBytes())
                    .isEqualTo(input);
            assertThat(spool.findCompleteSize()).isEmpty();
        }
    }

    @Test
    void aFailedInputIsNeverTakenForItsEnd() throws IOException {
        InputStream failing = new ByteArrayInputStream(new byte[0]) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) {
                throw new NyalaException(SqlState.CONNECTION_FAILURE, "the client has gone");
            }
        };
        InputStream source = new SequenceInputStream(new ByteArrayInputStream(new byte[2 * CHUNK_BYTES]), failing);
        try (InputSpool spool = new InputSpool(
                source, new SpoolDirectory(directory, NO_MEMORY, DiskLimit.ofBytes(Long.MAX_VALUE)), CAPACITY_BYTES)) {
            assertThatThrownBy(spool.getBufferedFuture(Long.MAX_VALUE)::join)
                    .hasMessageContaining("the client has gone");
            assertThatThrownBy(spool.openStream()::readAllBytes).hasMessage("the client has gone");
            assertThat(spool.findCompleteSize()).isEmpty();
        }
    }
}
