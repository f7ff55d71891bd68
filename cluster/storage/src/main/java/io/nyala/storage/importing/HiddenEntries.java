package io.nyala.storage.importing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.StreamSupport;

/**
 * Lists the entries of a directory whose names start with a dot or an underscore, and reads an unchanged directory only once.
 * Every import needs those of the import directory, which may hold the trees of thousands of tables. Thread-safe.
 */
final class HiddenEntries {
    static final HiddenEntries SHARED = new HiddenEntries(InstantSource.system());

    private static final int MAX_DIRECTORY_COUNT = 16;

    private record Listing(SourceVersion directoryVersion, List<Path> entries) {}

    private final InstantSource clock;
    private final Cache<Path, Listing> listings = Caffeine.newBuilder()
            .maximumSize(MAX_DIRECTORY_COUNT)
            .softValues()
            .executor(Runnable::run)
            .build();

    HiddenEntries(InstantSource clock) {
        this.clock = clock;
    }

    List<Path> listEntries(Path directory) throws IOException {
        // Opening the directory first makes an NFS client revalidate its attributes.
        try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory, "[._]*")) {
            SourceVersion version = SourceVersion.readFrom(directory);
            Listing cached = listings.getIfPresent(directory);
            if (cached != null && cached.directoryVersion.equals(version)) {
                return cached.entries;
            }
            boolean isSettled = version.isSettled(clock.instant());
            List<Path> entries =
                    StreamSupport.stream(stream.spliterator(), false).toList();
            if (isSettled) {
                listings.put(directory, new Listing(version, entries));
            }
            return entries;
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
    }
}
