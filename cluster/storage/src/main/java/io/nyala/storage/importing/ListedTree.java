package io.nyala.storage.importing;

import com.google.protobuf.ByteString;
import io.nyala.storage.proto.CommitMarker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Applies the rules of SourceTree to a flat listing, such as that of an object store. Hidden files are skipped. */
public final class ListedTree {
    private ListedTree() {}

    /**
     * Returns those of paths that hold committed rows, and throws if the tree belongs to a table format.
     *
     * @param paths of all files of the tree. Each is root, or starts with it and a slash
     * @param markerReader returns the content of one of paths
     */
    public static List<String> selectDataFiles(
            String root,
            NavigableSet<String> paths,
            boolean areAllFilesCurrent,
            Function<String, byte[]> markerReader) {
        List<String> dataPaths = new ArrayList<>();
        List<CommitMarker> markers = new ArrayList<>();
        Set<String> directories = new LinkedHashSet<>();
        int rootLength = root.endsWith("/") ? root.length() - 1 : root.length();
        for (String path : paths) {
            int start = rootLength;
            while (start < path.length()) {
                directories.add(path.substring(0, start));
                int slashIndex = path.indexOf('/', start + 1);
                int end = slashIndex < 0 ? path.length() : slashIndex;
                if (slashIndex < 0 && CommitMarkers.isMarker(Path.of(path))) {
                    markers.add(CommitMarker.newBuilder()
                            .setPath(path)
                            .setContent(ByteString.copyFrom(markerReader.apply(path)))
                            .build());
                }
                if (SourceTree.isMarkerOrHidden(path.substring(start + 1, end), slashIndex >= 0)) {
                    break;
                }
                start = end;
            }
            if (start == path.length()) {
                dataPaths.add(path);
            }
        }
        for (String directory : directories) {
            checkDirectory(directory, name -> {
                String prefix = directory + "/" + name + "/";
                return paths.subSet(prefix, prefix + Character.MAX_VALUE).stream()
                        .map(path -> path.substring(prefix.length()));
            });
        }
        if (!areAllFilesCurrent) {
            TableFormats.checkHiveDirectories(
                    dataPaths.stream(),
                    directories.stream().filter(directory -> TableFormats.isHiveBase(Path.of(directory))));
        }
        dataPaths.removeAll(Set.copyOf(new CommitMarkers(markers).findExcludedPaths(dataPaths.stream(), true)));
        return dataPaths;
    }

    /**
     * Throws if directory is the root of a table format.
     *
     * @param lister returns the relative paths of the files below the subdirectory with a name
     */
    public static void checkDirectory(String directory, Function<String, Stream<String>> lister) {
        try {
            TableFormats.checkDirectory(directory, new TableFormats.Entries() {
                @Override
                public boolean hasEntry(String name) {
                    return hasDirectory(name);
                }

                @Override
                public boolean hasDirectory(String name) {
                    return lister.apply(name).findAny().isPresent();
                }

                @Override
                public boolean hasFile(String directoryName, Pattern namePattern) {
                    return lister.apply(directoryName).anyMatch(namePattern.asMatchPredicate());
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
