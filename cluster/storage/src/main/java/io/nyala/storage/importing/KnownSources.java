package io.nyala.storage.importing;

import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.ImportedFiles.Entry;
import io.nyala.storage.proto.ImportEntry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a table's ImportedFiles say about the files of one listing. A file has two entries. The first, which is all that
 * earlier releases write and read, maps its path to its size and CRC32C. The second maps those three to its digest.
 */
final class KnownSources {
    private final Set<Entry> unknownEntries;
    private final LongSet knownKeys = new LongOpenHashSet();

    KnownSources(ImportedFiles importedFiles, Stream<ImportEntry> files) {
        unknownEntries =
                files.flatMap(file -> listEntries(file).stream()).collect(Collectors.toCollection(HashSet::new));
        importedFiles.streamEntries().forEach(entry -> {
            unknownEntries.remove(entry);
            knownKeys.add(entry.pathHash());
        });
    }

    boolean isPathKnown(ImportEntry file) {
        return knownKeys.contains(listEntries(file).getFirst().pathHash());
    }

    /** A file without a digest, in the listing or in the record, is known by its size and CRC32C alone. */
    boolean isContentKnown(ImportEntry file) {
        List<Entry> entries = listEntries(file);
        return !unknownEntries.contains(entries.getFirst())
                && !(unknownEntries.contains(entries.getLast())
                        && knownKeys.contains(entries.getLast().pathHash()));
    }

    List<Entry> listUnknownEntries(ImportEntry file) {
        return listEntries(file).stream().filter(unknownEntries::contains).toList();
    }

    private static List<Entry> listEntries(ImportEntry file) {
        long fingerprint = file.getSizeBytes() << Integer.SIZE | Integer.toUnsignedLong(file.getChecksum());
        Entry checksumEntry = Entry.of(file.getPath(), fingerprint);
        // No path contains a zero byte, so the keys of the two kinds of entry differ.
        return file.getDigest() == 0
                ? List.of(checksumEntry)
                : List.of(checksumEntry, Entry.of(file.getPath() + '\0' + fingerprint, file.getDigest()));
    }
}
