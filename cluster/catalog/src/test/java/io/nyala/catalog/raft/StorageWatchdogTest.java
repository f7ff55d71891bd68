package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageWatchdogTest {
    @TempDir
    Path root;

    /** The checks are 10 s apart, as after a slow start or a pause, and each meets the write of another term. */
    @Test
    void onlyATermThatStaysUnstoredIsAFailure() throws IOException {
        StorageWatchdog watchdog = new StorageWatchdog(new RaftDirectory(root));
        for (int term = 1; term <= 3; term++) {
            storeTerm(term - 1);
            watchdog.checkTerm(term, Duration.ofSeconds(10L * term).toNanos());
            assertThat(watchdog.findFailure())
                    .as("during the write of term %d", term)
                    .isEmpty();
        }

        watchdog.checkTerm(4, Duration.ofSeconds(36).toNanos());

        assertThat(watchdog.findFailure()).contains("the term 4 cannot be stored");
    }

    private void storeTerm(int term) throws IOException {
        Path logDirectory = Files.createDirectories(
                root.resolve(RaftDirectory.GROUP_ID.getUuid().toString()).resolve("current"));
        Files.writeString(logDirectory.resolve("raft-meta"), "term=" + term + "\nvotedFor=\n");
    }
}
