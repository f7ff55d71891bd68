package io.nyala.storage.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.common.FileTrees;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.ScratchDirectory;
import io.nyala.storage.local.UnlinkedFiles;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DerivedStoreTest {
    private static final ByteString DIGEST = ByteString.copyFromUtf8("a");

    @TempDir
    Path root;

    private DiskSet disks;
    private DerivedSet set;

    @BeforeEach
    void openStore() throws IOException {
        disks = DiskSet.openDisks("worker", List.of(root.resolve("disk-1"), root.resolve("disk-2")), 0);
        set = new DerivedStore(disks).openSet(DIGEST);
    }

    @Test
    void mergesFilesAndFreesTheSpaceOfRemovedEntries() throws IOException {
        for (int index = 0; index < 500; index++) {
            set.addEntry(getKey(index), index, index % 10 == 0 ? null : getContent(index));
            set.flushEntries();
            set.retainEntries(IntStream.rangeClosed(index - 99, index)
                    .mapToObj(DerivedStoreTest::getKey)
                    .collect(Collectors.toSet()));
        }
        assertThat(listFiles()).hasSizeLessThan(25);
        assertThat(listFiles().stream()
                        .mapToLong(path -> path.toFile().length())
                        .sum())
                .isLessThan(220L * getContent(499).size());
        assertThat(set.findEntry(getKey(399))).isNull();
        set = new DerivedStore(disks).openSet(DIGEST);
        assertThat(set.findEntry(getKey(400)).hasContent()).isFalse();
        IntStream.range(400, 500)
                .filter(index -> index % 10 != 0)
                .forEach(index -> assertThat(readContent(index)).contains(getContent(index)));
        new DerivedStore(disks).retainSets(Set.of());
        assertThat(listFiles()).isEmpty();
    }

    /** The empty directory would count as a replaced disk, and take replicas on the file system above it. */
    @Test
    void writesDoNotRecreateARemovedStorageDirectory() throws IOException {
        Path firstPath = root.resolve("disk-1");
        Path secondPath = root.resolve("disk-2");
        ScratchDirectory scratch = disks.chooseScratchDirectory("spill");
        FileTrees.deleteTree(firstPath);
        FileTrees.deleteTree(secondPath);

        assertThatThrownBy(() -> UnlinkedFiles.createFile(scratch, ".spill", Files::newInputStream, () -> {}))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> {
                    set.addEntry(getKey(1), 1, getContent(1));
                    set.flushEntries();
                })
                .isInstanceOf(IOException.class);
        ScratchDirectory spool = new ScratchDirectory(firstPath.resolve("spool"));
        assertThatThrownBy(() -> UnlinkedFiles.createFile(spool, ".spool", Files::newInputStream, () -> {}))
                .isInstanceOf(IOException.class);
        assertThat(firstPath).doesNotExist();
        assertThat(secondPath).doesNotExist();
    }

    @Test
    void restartErasesEveryDroppedEntry() throws IOException {
        for (int index = 0; index < 9; index++) {
            set.addEntry(getKey(index), index, getContent(index));
        }
        set.flushEntries();
        set = new DerivedStore(disks).openSet(DIGEST);
        set.retainEntries(
                IntStream.range(0, 8).mapToObj(DerivedStoreTest::getKey).collect(Collectors.toSet()));
        assertThat(listFiles()).hasSize(1);
        assertThat(Files.readAllBytes(listFiles().getFirst()))
                .asString(StandardCharsets.ISO_8859_1)
                .doesNotContain(getContent(8).toStringUtf8());
        assertThat(readContent(7)).contains(getContent(7));
    }

    @Test
    void noticesAChangeOfAnyByte() throws IOException {
        set.addEntry(getKey(1), 1, getContent(1));
        set.flushEntries();
        Path path = listFiles().getFirst();
        byte[] bytes = Files.readAllBytes(path);
        for (int position = 0; position < bytes.length; position++) {
            byte[] damaged = bytes.clone();
            damaged[position] = (byte) ~damaged[position];
            Files.write(path, damaged);
            set = new DerivedStore(disks).openSet(DIGEST);
            assertThat(readContent(1)).as("position %d", position).isEmpty();
            assertThat(set.findEntry(getKey(1))).isNull();
        }
    }

    private Optional<ByteString> readContent(int index) {
        return Optional.ofNullable(set.findEntry(getKey(index)))
                .flatMap(entry -> set.readEntry(entry, ReadAccount.MAINTENANCE).join())
                .map(ByteString::copyFrom);
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.getParent().endsWith("derived/61")).toList();
        }
    }

    private static ByteString getKey(int index) {
        return ByteString.copyFromUtf8("key " + index);
    }

    private static ByteString getContent(int index) {
        return ByteString.copyFromUtf8(Integer.toString(index).repeat(100));
    }
}
