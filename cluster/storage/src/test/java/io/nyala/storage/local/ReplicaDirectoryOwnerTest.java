package io.nyala.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaDirectoryOwnerTest {
    private static final long CLUSTER_ID = -99;

    @TempDir
    Path root;

    @Test
    void usesAnOwnerFileOfVersion1ThatCannotBeRewritten() throws IOException {
        Files.writeString(root.resolve("owner"), CLUSTER_ID + " 57\n");
        Files.createDirectory(root.resolve("owner.tmp"));

        assertThat(ReplicaDirectory.openDirectory(root).claimForCluster(CLUSTER_ID))
                .isEqualTo(57);
    }

    @Test
    void claimsNoExistingFileAfterABitOfTheOwnerFileHasFlipped() throws IOException {
        ReplicaDirectory directory = ReplicaDirectory.openDirectory(root);
        long firstWriteId = directory.claimForCluster(CLUSTER_ID);
        Files.writeString(root.resolve("owner"), CLUSTER_ID + " 57\n");
        assertThat(directory.claimForCluster(CLUSTER_ID))
                .as("without a checksum")
                .isEqualTo(57);
        assertThat(directory.claimForCluster(CLUSTER_ID))
                .as("with the added checksum")
                .isEqualTo(57);
        byte[] content = Files.readAllBytes(root.resolve("owner"));

        for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
            byte[] damagedContent = content.clone();
            damagedContent[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(root.resolve("owner"), damagedContent);

            assertThat(directory.claimForCluster(CLUSTER_ID))
                    .as("bit %d", bitIndex)
                    .isEqualTo(firstWriteId);
        }
    }
}
