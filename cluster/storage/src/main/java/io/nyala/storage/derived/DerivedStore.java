package io.nyala.storage.derived;

import com.google.protobuf.ByteString;
import io.nyala.common.FileTrees;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.DiskSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's data that can be computed again from data files. Each definition has a directory on every disk. findSet is
 * thread-safe and does not block. The other methods block, and only one thread at a time may call them.
 */
public final class DerivedStore {
    private static final Path ROOT_DIRECTORY = Path.of("derived");

    private final DiskSet disks;
    private final Map<ByteString, DerivedSet> setsByDigest = new ConcurrentHashMap<>();

    public DerivedStore(DiskSet disks) {
        this.disks = disks;
    }

    /** @param digest covers the definition, and the version of all code that its entries depend on */
    public @Nullable DerivedSet findSet(ByteString digest) {
        return setsByDigest.get(digest);
    }

    /** The first call for digest loads what earlier processes have stored. */
    public DerivedSet openSet(ByteString digest) throws IOException {
        DerivedSet set = setsByDigest.get(digest);
        if (set == null) {
            Path directory = ROOT_DIRECTORY.resolve(formatDigest(digest));
            set = new DerivedSet(disks, directory);
            for (Disk disk : disks.getDisks()) {
                for (Path path : listDirectory(disk, directory)) {
                    set.loadFile(new DerivedFile(disk, path));
                }
            }
            setsByDigest.put(digest, set);
        }
        return set;
    }

    /** Deletes the data of all other definitions. */
    public void retainSets(Set<ByteString> digests) throws IOException {
        setsByDigest.keySet().retainAll(digests);
        Set<String> names = digests.stream().map(DerivedStore::formatDigest).collect(Collectors.toSet());
        for (Disk disk : disks.getDisks()) {
            for (Path directory : listDirectory(disk, ROOT_DIRECTORY)) {
                if (!names.contains(directory.getFileName().toString())) {
                    disk.runAction(() -> FileTrees.deleteTree(directory));
                }
            }
        }
    }

    private static String formatDigest(ByteString digest) {
        return HexFormat.of().formatHex(digest.toByteArray());
    }

    private static List<Path> listDirectory(Disk disk, Path relativeDirectory) throws IOException {
        try {
            return !disk.isOnline()
                    ? List.of()
                    : disk.runCall(() -> {
                        try (Stream<Path> paths = Files.list(disk.getPath().resolve(relativeDirectory))) {
                            return paths.toList();
                        }
                    });
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }
}
