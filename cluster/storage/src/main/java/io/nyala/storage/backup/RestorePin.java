package io.nyala.storage.backup;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.PathFile;
import io.nyala.common.SqlState;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.StateArchive;
import io.nyala.rpc.Registration;
import io.nyala.storage.local.BackupDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a backup's archive that keeps its data files from being deleted while a cluster restores it. The catalog replica
 * that was seeded from the backup stores the path of its pin, and deletes the pin when the restore is complete.
 */
public final class RestorePin {
    private static final Logger LOG = LoggerFactory.getLogger(RestorePin.class);
    private static final String FILE_NAME = "restore-pin";
    private static final String ORIGIN_FILE_NAME = "restore-pin-origin";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private RestorePin() {}

    /**
     * Replaces the pin of an interrupted restore into catalogDataDirectory, if any. A deletion removes the archive before it lists the pins, so it either sees this pin, or makes
     * this method throw.
     */
    public static void createPin(
            BackupDirectory directory, int backupNumber, MetadataState state, Path catalogDataDirectory)
            throws IOException {
        abandonPin(catalogDataDirectory);
        Path pin = directory.createPinPath(backupNumber);
        savePath(catalogDataDirectory, pin);
        StateArchive.writeArchive(pin, state);
        if (!FileLookups.exists(directory.getArchivePath(backupNumber))) {
            Files.delete(pin);
            throw new NyalaException(
                    SqlState.UNDEFINED_FILE,
                    "backup " + backupNumber + " has just been deleted from " + directory.root());
        }
    }

    static void savePath(Path catalogDataDirectory, Path pin) throws IOException {
        Path file = catalogDataDirectory.resolve(FILE_NAME);
        PathFile.writePath(file, pin);
        DurableFiles.replaceFile(file.resolveSibling(ORIGIN_FILE_NAME), readIdentity(file));
    }

    /** Returns bytes that differ for each copy of file, and for a link to it in another directory. */
    private static byte[] readIdentity(Path file) throws IOException {
        Path directory = file.resolveSibling(".").toRealPath();
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return (attributes.fileKey() + " " + attributes.creationTime() + " " + directory)
                .getBytes(StandardCharsets.UTF_8);
    }

    /** Deletes the pin that savePath stored, if any, once isComplete. A copy leaves the pin to its original. It uses its own thread, since a mount may block. */
    public static Registration startRelease(Path catalogDataDirectory, BooleanSupplier isComplete) throws IOException {
        Path file = catalogDataDirectory.resolve(FILE_NAME);
        Path pin = PathFile.readPath(file).orElse(null);
        if (pin == null) {
            return () -> {};
        }
        // Releases before 0.6 stored no origin.
        boolean isOwner = !FileLookups.exists(file.resolveSibling(ORIGIN_FILE_NAME)) || isOriginal(file);
        if (!isOwner) {
            LOG.warn(
                    "{} was copied or moved after the restore, so {} stays for the original. If there is none, delete it when the restore is complete",
                    catalogDataDirectory,
                    pin);
        }
        return Thread.ofPlatform().daemon().name("restore-pin").start(() -> releasePin(file, pin, isOwner, isComplete))
                ::interrupt;
    }

    /** Deletes the pin that savePath stored, if any, for a restore that is given up. A copy leaves the pin to its original. */
    public static void abandonPin(Path catalogDataDirectory) throws IOException {
        Path file = catalogDataDirectory.resolve(FILE_NAME);
        Path pin = PathFile.readPath(file).orElse(null);
        if (pin != null && isOriginal(file)) {
            releasePin(file, pin, true, () -> true);
        }
    }

    private static boolean isOriginal(Path file) throws IOException {
        Path origin = file.resolveSibling(ORIGIN_FILE_NAME);
        return FileLookups.exists(origin) && Arrays.equals(Files.readAllBytes(origin), readIdentity(file));
    }

    private static void releasePin(Path file, Path pin, boolean isOwner, BooleanSupplier isComplete) {
        try {
            while (!isComplete.getAsBoolean()) {
                Thread.sleep(POLL_INTERVAL);
            }
            if (isOwner) {
                Files.deleteIfExists(pin);
            }
            // Without the origin, a copy would pass for the owner after a crash.
            Files.delete(file);
            Files.deleteIfExists(file.resolveSibling(ORIGIN_FILE_NAME));
        } catch (IOException e) {
            LOG.warn(
                    "The restore is complete, but {} cannot be deleted; the next start tries again: {}",
                    pin,
                    e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
