package io.nyala.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.health.proto.Member;
import io.nyala.health.proto.StoredView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FileViewStoreTest {
    private static final List<Member> MEMBERS = List.of(
            Member.newBuilder().setName("worker-1").setIncarnation(7).build(),
            Member.newBuilder().setName("worker-2").setIncarnation(8).build());

    @TempDir
    Path directory;

    @Test
    void fileWithAnyFlippedBitIsIgnored() throws IOException, InterruptedException {
        Path file = directory.resolve(FileViewStore.FILE_NAME);
        FileViewStore store = new FileViewStore(file, "127.0.0.1:1");
        store.saveMembers(MEMBERS);
        while (!store.loadMembers().equals(MEMBERS)) {
            Thread.sleep(5);
        }
        byte[] content = Files.readAllBytes(file);

        for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = content.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(file, damaged);

            assertThat(store.loadMembers()).as("bit %d", bitIndex).isEmpty();
        }
    }

    @Test
    void fileOfVersion1IsReadWithoutAChecksum() throws IOException {
        Path file = directory.resolve(FileViewStore.FILE_NAME);
        Files.write(
                file,
                StoredView.newBuilder()
                        .setFormatVersion(1)
                        .addAllMembers(MEMBERS)
                        .build()
                        .toByteArray());

        assertThat(new FileViewStore(file, "127.0.0.1:1").loadMembers()).isEqualTo(MEMBERS);
    }
}
