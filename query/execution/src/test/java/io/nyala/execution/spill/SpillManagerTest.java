package io.nyala.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.SqlState;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The quota holds two of the test's blocks. */
@Timeout(60)
class SpillManagerTest {
    private static final int ROW_COUNT = 1000;

    private final SpillManager manager;
    private final SpillSpace query;
    private final SpillSpace background;
    private final CompletableFuture<Throwable> backgroundError = new CompletableFuture<>();

    SpillManagerTest(@TempDir Path directory) {
        manager = new SpillManager(
                new SpillConfig(directory, DiskLimit.ofBytes(20L * ROW_COUNT), SpillConfig.NO_THRESHOLD), 1);
        query = manager.createSpace(_ -> {});
        background = manager.createBackgroundSpace(backgroundError::complete);
    }

    @AfterEach
    void closeSpaces() {
        query.close();
        background.close();
        manager.close();
        assertThat(manager.getUsedBytes()).isZero();
    }

    @Test
    void aQueryStopsTheBackgroundWorkWhoseSpaceItNeeds() throws Exception {
        writeBlock(background);
        writeBlock(query);
        assertThat(backgroundError).isNotDone();

        writeBlock(query);

        assertThat(backgroundError.get()).hasFieldOrPropertyWithValue("sqlState", SqlState.DISK_FULL);
        assertThatThrownBy(() -> writeBlock(query)).hasFieldOrPropertyWithValue("sqlState", SqlState.DISK_FULL);
    }

    @Test
    void backgroundWorkGetsOnlyTheSpaceThatQueriesLeave() {
        writeBlock(query);
        writeBlock(background);

        assertThatThrownBy(() -> writeBlock(background)).hasFieldOrPropertyWithValue("sqlState", SqlState.DISK_FULL);
    }

    private static void writeBlock(SpillSpace space) {
        long[] values = new SplittableRandom(1).longs(ROW_COUNT).toArray();
        space.writeBlock(List.of(new Batch(new Vector[] {new LongVector(values, null, ROW_COUNT)}, ROW_COUNT)), "Sort");
    }
}
