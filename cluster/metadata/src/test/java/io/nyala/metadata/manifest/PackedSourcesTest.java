package io.nyala.metadata.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedSourcesTest {
    @Test
    void sourcesSurviveMergesAndRemovals() {
        List<DataFile> files = new ArrayList<>();
        ManifestList manifests = ManifestList.EMPTY;
        for (String source :
                List.of("s3://lake/t/a", "s3://lake/t/a", "s3://lake/t/ab", "s3://lake/t", "s3://lake/u/c")) {
            files.add(new DataFile(
                    files.size(),
                    10,
                    1,
                    0,
                    ReplicaSet.NONE.id(),
                    0,
                    List.of("key" + files.size()),
                    ByteString.copyFromUtf8(source)));
            FileAttributes bounds = new FileAttributes(new int[] {600 + files.size() % 2}, new long[] {files.size()});
            manifests = manifests.appendManifests(
                    ManifestWriter.writeEntries(List.of(new ManifestEntry(files.getLast(), bounds))));
            PackedManifest manifest = new PackedManifest(manifests.blobs().getFirst());
            assertThat(manifest.getFiles()).isEqualTo(files);
            for (int index = 0; index < files.size(); index++) {
                assertThat(manifest.countVariableBytes(index))
                        .isEqualTo(files.get(index).countVariableBytes())
                        .isGreaterThan(files.get(index).externalSource().size());
            }
        }
        ManifestList.Removal removal = manifests.removeFiles(FileSelector.ofFileIds(List.of(0L, 4L)));
        assertThat(new PackedManifest(removal.remaining().blobs().getFirst()).getFiles())
                .isEqualTo(files.subList(1, 4));
        assertThat(new PackedManifest(removal.removedManifests().getFirst()).getFiles())
                .containsExactly(files.getFirst(), files.getLast());
    }
}
