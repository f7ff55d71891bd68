package io.nyala.metadata.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileAttributes;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManifestMergerTest {
    private static final List<List<Object>> KEY_VALUES = List.of(
            Arrays.asList(1L, -5L, 70_000L, null),
            Arrays.asList("a", "b", "", null),
            Arrays.asList(new BigDecimal("1.0"), new BigDecimal("1.00"), BigDecimal.TEN, null));

    private final Random random = new Random(1);

    /** A replay must create the same blobs as the release that wrote the log. */
    @Test
    void givesTheBytesOfAManifestOfAllEntries() {
        for (int index = 0; index < 2000; index++) {
            PackedManifest first = createManifest(index % (KEY_VALUES.size() + 1));
            PackedManifest second = createManifest(index % (KEY_VALUES.size() + 1));
            List<ManifestEntry> entries = Stream.concat(first.getEntries().stream(), second.getEntries().stream())
                    .toList();

            assertThat(ManifestMerger.mergeManifests(first, second).getId())
                    .isEqualTo(ManifestWriter.writeEntries(entries).getFirst().getId());
        }
    }

    private PackedManifest createManifest(int keyCount) {
        return new PackedManifest(ManifestWriter.writeEntries(Stream.generate(() -> createEntry(keyCount))
                        .limit(random.nextInt(1, 12))
                        .toList())
                .getFirst());
    }

    private ManifestEntry createEntry(int keyCount) {
        SortedMap<Integer, Long> attributes = new TreeMap<>();
        random.ints(random.nextInt(4), 100, 106)
                .forEach(tag -> attributes.put(tag, random.nextLong() >> random.nextInt(64)));
        DeletionVector vector = random.nextInt(4) > 0
                ? null
                : new DeletionVector(
                        random.nextLong(1, 1000),
                        random.nextLong(1, 10),
                        new DeletionVector.VectorFile(random.nextLong(1, 1000), 50, random.nextInt(), 3),
                        random.nextInt(50));
        DataFile file = new DataFile(
                random.nextLong(1L << 40),
                random.nextLong(1000),
                random.nextLong(10, 1000),
                random.nextInt(),
                random.nextInt(5),
                random.nextInt(2),
                KEY_VALUES.stream()
                        .limit(keyCount)
                        .map(values -> values.get(random.nextInt(values.size())))
                        .toList(),
                ByteString.EMPTY,
                vector);
        return new ManifestEntry(file, FileAttributes.of(attributes));
    }
}
