package io.nyala.daemon;

import io.nyala.catalog.CatalogServer;
import io.nyala.common.VersionedFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the setting bootstrap start one cluster per seed, and one per version of admin-password-file. The record is stored in several
 * directories outside the data directory, since the loss of that one is what repeats a first start.
 * See journal/bugs/catalog-37-image-with-permit.md.
 */
final class BootstrapRecord {
    private static final Logger LOG = LoggerFactory.getLogger(BootstrapRecord.class);
    private static final VersionedFile FORMAT = new VersionedFile(1);

    private final Path seedFile;
    private final @Nullable Path passwordFile;
    private final List<Path> recordFiles;

    /** @param runtimeDirectory the RuntimeDirectory of a systemd unit, which may write nowhere else outside its data volume */
    BootstrapRecord(Path dataDirectory, @Nullable Path passwordFile, @Nullable String runtimeDirectory) {
        Path absoluteDirectory = dataDirectory.toAbsolutePath().normalize();
        String fileName = "first-start-"
                + UUID.nameUUIDFromBytes(absoluteDirectory.toString().getBytes(StandardCharsets.UTF_8));
        seedFile = dataDirectory.resolve(CatalogServer.DIRECTORY_NAME).resolve(CatalogServer.SEED_FILE_NAME);
        this.passwordFile = passwordFile;
        recordFiles = Stream.of(
                        absoluteDirectory.getParent(),
                        passwordFile == null
                                ? null
                                : passwordFile.toAbsolutePath().normalize().getParent(),
                        runtimeDirectory == null ? null : Path.of(runtimeDirectory))
                .filter(Objects::nonNull)
                .map(directory -> directory.resolve(fileName))
                .distinct()
                .toList();
    }

    /** Whether a cluster has started from the seed, or, if there is none, with the password file from which it would be created. */
    boolean isPermitUsed() throws IOException {
        Optional<String> permitKey = Files.exists(seedFile) ? findSeedKey() : findPasswordKey();
        List<Path> matchingFiles = recordFiles.stream()
                .filter(file -> permitKey.filter(readKeys(file)::contains).isPresent())
                .toList();
        if (!matchingFiles.isEmpty()) {
            LOG.warn(
                    "Ignoring bootstrap, which has already started a cluster. Remove the setting or, only to create another cluster in an empty data-directory, touch admin-password-file or delete {}, and restart",
                    matchingFiles);
        }
        return !matchingFiles.isEmpty();
    }

    /** Call once the cluster has started. It skips the directories that it cannot write. */
    void recordPermit() {
        List<Path> writtenFiles = new ArrayList<>();
        for (Path file : recordFiles) {
            try {
                Set<String> keys = readKeys(file);
                findSeedKey().ifPresent(keys::add);
                findPasswordKey().ifPresent(keys::add);
                FORMAT.writeBody(file, String.join("\n", keys) + "\n");
                writtenFiles.add(file);
            } catch (IOException e) {
                LOG.debug("Cannot write {}: {}", file, e.toString());
            }
        }
        if (writtenFiles.isEmpty()) {
            LOG.warn(
                    "Remove the setting bootstrap: the cluster has started, and none of {} can be written to record that",
                    recordFiles);
        } else {
            LOG.info("Remove the setting bootstrap: the cluster has started, as recorded in {}", writtenFiles);
        }
    }

    /** A replica with a complete log starts without a readable seed. */
    private Optional<String> findSeedKey() {
        try (DigestInputStream input =
                new DigestInputStream(Files.newInputStream(seedFile), MessageDigest.getInstance("SHA-256"))) {
            input.transferTo(OutputStream.nullOutputStream());
            return Optional.of(
                    "seed " + HexFormat.of().formatHex(input.getMessageDigest().digest()));
        } catch (IOException _) {
            return Optional.empty();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private Optional<String> findPasswordKey() throws IOException {
        return passwordFile != null && Files.exists(passwordFile)
                ? Optional.of("password " + Files.getLastModifiedTime(passwordFile))
                : Optional.empty();
    }

    /** An unreadable record counts as absent, since it must not stop a real first start. */
    private static Set<String> readKeys(Path file) {
        Set<String> keys = new TreeSet<>();
        try {
            FORMAT.findContent(file).ifPresent(content -> content.body().lines().forEach(keys::add));
        } catch (IOException e) {
            LOG.warn("Ignoring {}: {}", file, e.toString());
        }
        return keys;
    }
}
