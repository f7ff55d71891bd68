package io.nyala.catalog.raft;

import io.nyala.common.ChecksummedText;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The witnesses that a replica has last applied. After a restart its log shows them only once a leader is elected. */
final class WitnessFile {
    private static final String HEADER = "format-version 2\n";
    private static final String UNCHECKED_HEADER = "format-version 1\n";

    private final Path file;
    private volatile List<String> names;
    private volatile boolean hasChecksum;

    /** Ignores a file that is damaged or of an unknown version. */
    WitnessFile(Path dataDirectory) throws IOException {
        file = dataDirectory.resolve("witnesses");
        String content = FileLookups.exists(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : "";
        String lines = ChecksummedText.findVerifiedLines(content).orElse("");
        hasChecksum = lines.startsWith(HEADER);
        names = hasChecksum || content.startsWith(UNCHECKED_HEADER)
                ? (hasChecksum ? lines : content).lines().skip(1).toList()
                : List.of();
    }

    /** Thread-safe. */
    List<String> getNames() {
        return names;
    }

    void saveNames(List<String> newNames) throws IOException {
        if (!newNames.isEmpty() && (!hasChecksum || !newNames.equals(names))) {
            names = newNames;
            hasChecksum = true;
            DurableFiles.replaceFile(
                    file,
                    ChecksummedText.appendChecksum(HEADER + String.join("\n", newNames) + "\n")
                            .getBytes(StandardCharsets.UTF_8));
        }
    }
}
