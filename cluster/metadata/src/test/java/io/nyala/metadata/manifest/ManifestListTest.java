package io.nyala.metadata.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.store.PackFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestListTest {
    private static final List<Integer> KEY_COLUMN_IDS = List.of(7, 8);

    @ParameterizedTest
    @ValueSource(ints = {1, 9, 300, 5000})
    void removalSplitsEntriesAsTheConditionsDoAndRetainsAttributes(int fileCount) {
        Random random = new Random(fileCount);
        List<ManifestEntry> entries = IntStream.range(0, fileCount)
                .mapToObj(index -> createEntry(index, random))
                .toList();
        ManifestList list = ManifestList.EMPTY
                .appendManifests(ManifestWriter.writeEntries(entries.subList(0, fileCount / 2)))
                .appendManifests(ManifestWriter.writeEntries(entries.subList(fileCount / 2, fileCount)));
        for (int round = 0; round < 30; round++) {
            List<KeyCondition> conditions = Stream.generate(() -> createCondition(random))
                    .limit(1 + random.nextInt(2))
                    .toList();
            Set<ManifestEntry> expected = entries.stream()
                    .filter(entry -> conditions.stream()
                            .allMatch(condition -> condition.matchesKey(
                                    entry.file().partitionValues().get(KEY_COLUMN_IDS.indexOf(condition.columnId())))))
                    .collect(Collectors.toSet());
            List<List<Object>> partitions = expected.stream()
                    .map(entry -> entry.file().partitionValues())
                    .toList();

            for (FileSelector selector : List.of(
                    FileSelector.ofConditions(conditions, KEY_COLUMN_IDS), FileSelector.ofPartitions(partitions))) {
                ManifestList.Removal removal = list.removeFiles(selector);

                assertThat(collectEntries(removal.removedManifests())).isEqualTo(expected);
                assertThat(collectEntries(removal.remaining().blobs()))
                        .isEqualTo(entries.stream()
                                .filter(entry -> !expected.contains(entry))
                                .collect(Collectors.toSet()));
                for (Blob blob : removal.remaining().blobs()) {
                    assertThat(blob.getId())
                            .isEqualTo(ManifestWriter.writeEntries(new PackedManifest(blob).getEntries())
                                    .getFirst()
                                    .getId());
                }
            }
        }
    }

    /** The pack of the middle manifest is emptied, so that any read of it fails. */
    @Test
    void removalReadsNoManifestThatItsHeaderExcludes(@TempDir Path directory) throws IOException {
        long lastDay = 3L * ManifestWriter.MAX_FILE_COUNT - 1;
        List<Blob> blobs = ManifestWriter.writeEntries(LongStream.rangeClosed(0, lastDay)
                .mapToObj(day -> new ManifestEntry(
                        new DataFile(day, 1, 1, 0, 0, 0, List.of(day)), FileAttributes.of(new TreeMap<>())))
                .toList());
        ManifestList list = ManifestList.EMPTY.appendManifests(blobs);
        Path pack = directory.resolve("pack");
        PackFile.write(pack, List.of(list.blobs().get(1)));
        Files.write(pack, new byte[0]);

        for (FileSelector selector : List.of(
                FileSelector.ofFileIds(List.of(0L, 1L, 1L << 40)),
                FileSelector.ofPartitions(List.of(List.of(0L), List.of(lastDay))),
                FileSelector.ofConditions(
                        List.of(new KeyCondition(7, KeyCondition.Comparison.LESS, 2L)), List.of(7)))) {
            assertThat(list.removeFiles(selector).remaining().fileCount()).isEqualTo(list.fileCount() - 2);
        }
    }

    private static ManifestEntry createEntry(int index, Random random) {
        SortedMap<Integer, Long> attributes = new TreeMap<>(Map.of(5, 42L));
        if (random.nextBoolean()) {
            attributes.put(1000, random.nextLong());
        }
        return new ManifestEntry(
                new DataFile(
                        index,
                        index * 3L,
                        10,
                        random.nextInt(),
                        0,
                        0,
                        Arrays.asList(createKey(0, random), createKey(1, random))),
                FileAttributes.of(attributes));
    }

    private static KeyCondition createCondition(Random random) {
        int keyIndex = random.nextInt(2);
        Object value = createKey(keyIndex, random);
        KeyCondition.Comparison[] comparisons = KeyCondition.Comparison.values();
        return new KeyCondition(
                KEY_COLUMN_IDS.get(keyIndex),
                value == null ? KeyCondition.Comparison.EQUAL : comparisons[random.nextInt(comparisons.length)],
                value);
    }

    private static @Nullable Object createKey(int keyIndex, Random random) {
        long number = random.nextInt(12);
        return number == 0 ? null : keyIndex == 0 ? "depot " + number : (Object) number;
    }

    private static Set<ManifestEntry> collectEntries(List<Blob> blobs) {
        return blobs.stream()
                .flatMap(blob -> new PackedManifest(blob).getEntries().stream())
                .collect(Collectors.toSet());
    }
}
