package io.nyala.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.storage.disk.DiskWatchdog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackupMountsTest {
    private final List<Runnable> checks = new ArrayList<>();
    private final BackupMounts mounts = new BackupMounts((_, check) -> checks.add(check), true, "test-backup", 1);

    /** Opening a named pipe blocks, as every call on a mount whose server is gone does. */
    @Test
    void blockedMountFailsOnlyItsJobsUntilItAnswers(@TempDir Path root) throws Exception {
        BackupDirectory intact = BackupDirectory.createDirectory(root.resolve("intact"));
        BackupDirectory blocked = new BackupDirectory(Files.createDirectory(root.resolve("blocked")));
        Path pipe = blocked.root().resolve("format-version");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        CompletableFuture<Boolean> job = mounts.submitJob(blocked, release::join);

        for (int count = 0; count < 2 * DiskWatchdog.BLOCKED_CHECK_COUNT; count++) {
            checks.forEach(Runnable::run);
        }

        assertThatThrownBy(job::join).hasMessageContaining("blocked does not answer");
        assertThat(mounts.submitJob(blocked, () -> true)).isCompletedExceptionally();
        assertThat(mounts.submitJob(intact, () -> true).join()).isTrue();
        release.complete(true);
        Files.writeString(pipe, "1\n");
        while (!mounts.submitJob(blocked, () -> true).exceptionally(_ -> false).join()) {
            Thread.sleep(10);
        }
    }
}
