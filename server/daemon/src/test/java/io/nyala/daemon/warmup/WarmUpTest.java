package io.nyala.daemon.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    private static final int QUERY_COUNT = 11;

    @Test
    void runsEveryStatementAndLeavesNoFile(@TempDir Path root) throws IOException {
        Path directory = root.resolve("warm-up");
        try (WarmUp warmUp = new WarmUp(directory)) {
            assertThat(warmUp.runStatements(WarmUp.FIRST_LARGE_ROUND_INDEX + 3, () -> false))
                    .isEqualTo(WarmUp.readStatements().size() + (WarmUp.FIRST_LARGE_ROUND_INDEX + 2) * QUERY_COUNT + 1);
        }
        assertThat(directory).doesNotExist();
    }
}
