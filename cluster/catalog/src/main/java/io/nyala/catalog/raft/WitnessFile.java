package io.nyala.catalog.raft;

import io.nyala.common.VersionedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The witnesses that a replica has last applied. After a restart its log shows them only once a leader is elected. */
final class WitnessFile {
    private static final VersionedFile FORMAT =
            new VersionedFile(VersionedFile.Layout.LINES, 2, Pattern.compile("(?s)format-version 1\n(.*)"));

    private final Path file;
    private volatile List<String> names;
    private volatile boolean hasChecksum;

    /** Ignores a file that is damaged. */
    WitnessFile(Path dataDirectory) throws IOException {
        file = dataDirectory.resolve("witnesses");
        Optional<VersionedFile.Content> content = FORMAT.findContent(file);
        hasChecksum = content.isPresent() && content.get().version() == FORMAT.version();
        names = content.map(stored -> stored.body().lines().toList()).orElse(List.of());
    }

    /** Thread-safe. */
    List<String> getNames() {
        return names;
    }

    boolean saveNames(List<String> newNames) throws IOException {
        boolean isChanged = !newNames.isEmpty() && (!hasChecksum || !newNames.equals(names));
        if (isChanged) {
            names = newNames;
            hasChecksum = true;
            FORMAT.writeBody(file, String.join("\n", newNames) + "\n");
        }
        return isChanged;
    }
}
