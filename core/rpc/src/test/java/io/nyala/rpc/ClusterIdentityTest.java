package io.nyala.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.VersionedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterIdentityTest {
    private static final long CLUSTER_ID = 0x0123456789abcdefL;

    @TempDir
    Path directory;

    @Test
    void fileWithAFlippedBitIsIgnoredAndWrittenAgain() throws IOException {
        Path file = directory.resolve(ClusterIdentity.FILE_NAME);
        bindIdentity().setId(CLUSTER_ID);
        byte[] intactContent = Files.readAllBytes(file);
        for (int byteIndex = 0; byteIndex < intactContent.length; byteIndex++) {
            byte[] content = intactContent.clone();
            content[byteIndex] ^= 1;
            Files.write(file, content);

            ClusterIdentity identity = bindIdentity();

            assertThat(identity.getId()).as("byte %d", byteIndex).isEqualTo(ClusterIdentity.UNKNOWN);
            identity.setId(CLUSTER_ID);
            assertThat(bindIdentity().getId()).isEqualTo(CLUSTER_ID);
        }
    }

    @Test
    void fileOfVersion1IsRead() throws IOException {
        Files.writeString(
                directory.resolve(ClusterIdentity.FILE_NAME), "format-version 1\ncluster-id 0123456789abcdef\n");
        assertThat(bindIdentity().getId()).isEqualTo(CLUSTER_ID);
    }

    @Test
    void fileOfVersion1GetsItsChecksumOnlyOnRequest() throws IOException {
        Path file = directory.resolve(ClusterIdentity.FILE_NAME);
        String content = "format-version 1\ncluster-id 0123456789abcdef\n";
        Files.writeString(file, content);
        ClusterIdentity identity = bindIdentity();
        identity.setId(CLUSTER_ID);
        assertThat(file).hasContent(content);

        identity.upgradeFile();

        assertThat(bindIdentity().getId()).isEqualTo(CLUSTER_ID);
        Files.writeString(file, Files.readString(file).replace("abcdef", "abcdee"));
        assertThat(bindIdentity().getId()).isEqualTo(ClusterIdentity.UNKNOWN);
    }

    @Test
    void intactFileOfALaterVersionIsRefused() throws IOException {
        new VersionedFile(3).writeBody(directory.resolve(ClusterIdentity.FILE_NAME), "cluster-id 0123456789abcdef\n");
        assertThatThrownBy(this::bindIdentity).hasMessageContaining("format-version 3");
    }

    private ClusterIdentity bindIdentity() throws IOException {
        ClusterIdentity identity = new ClusterIdentity();
        identity.bindDirectory(directory);
        return identity;
    }
}
