package io.nyala.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSyncerTest {
    @Test
    void aFailedSyncKeepsFailingUntilTheFileIsWrittenAgain(@TempDir Path root) throws IOException {
        AtomicInteger callCount = new AtomicInteger();
        FileSyncer syncer = new FileSyncer(_ -> {
            if (callCount.getAndIncrement() == 0) {
                throw new IOException("Input/output error");
            }
        });
        Path source = Files.writeString(root.resolve("source"), "first");
        assertThatThrownBy(() -> syncer.syncFile(source)).hasMessage("Input/output error");

        Path link = Files.createLink(root.resolve("link"), source);
        assertThatThrownBy(() -> syncer.syncFile(link)).hasMessageContaining("an earlier fsync");

        syncer.syncFile(Files.writeString(source, "written again"));
        assertThat(callCount).hasValue(2);
    }
}
