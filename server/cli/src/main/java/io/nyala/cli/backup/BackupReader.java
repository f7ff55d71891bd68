package io.nyala.cli.backup;

import io.nyala.catalog.CatalogServer;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.metadata.store.StateArchive;
import io.nyala.storage.backup.BackupCopier;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.transfer.RestoreSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One backup, from which catalog replicas are seeded. The workers then fetch the data files themselves.
 *
 * @param directory null for a backup that is a single file, which holds only metadata
 */
public record BackupReader(MetadataState state, @Nullable BackupDirectory directory) {
    /**
     * Throws unless the backup has all of its data files.
     *
     * @param number null for the newest backup
     */
    public static BackupReader openBackup(Path path, @Nullable Integer number) throws IOException {
        if (Files.isRegularFile(path) && number == null) {
            return new BackupReader(StateArchive.readArchive(path), null);
        }
        BackupDirectory directory = BackupDirectory.openDirectory(path);
        List<Integer> numbers = directory.listBackupNumbers();
        if (numbers.isEmpty() || (number != null && !numbers.contains(number))) {
            throw new NyalaException(
                    SqlState.UNDEFINED_FILE,
                    path + " has no complete backup" + (number == null ? "" : " with number " + number));
        }
        MetadataState state =
                StateArchive.readArchive(directory.getArchivePath(number == null ? numbers.getLast() : number));
        BackupCopier.streamFiles(state)
                .map(FileIdentity::of)
                .filter(file -> !directory.containsFile(file))
                .findFirst()
                .ifPresent(file -> {
                    throw new NyalaException(
                            SqlState.DATA_CORRUPTED,
                            "the backup is damaged: " + directory.getPath(file) + " is missing or has the wrong size");
                });
        return new BackupReader(state, directory);
    }

    /**
     * Returns the backup without the workers of its cluster.
     *
     * @param adminPassword replaces the password of the role that the cluster was created with, unless it is null
     */
    public BackupReader prepareNewCluster(@Nullable String adminPassword) {
        checkHasDataFiles();
        List<Change.AlterRole> changes = adminPassword == null
                ? List.of()
                : state.findRole(Role.ADMINISTRATOR_ID).stream()
                        .map(role -> new Change.AlterRole(
                                new Role(
                                        role.id(),
                                        role.name(),
                                        true,
                                        true,
                                        ScramVerifier.fromPassword(adminPassword)
                                                .toString(),
                                        role.memberOfIds(),
                                        role.extensions()),
                                role))
                        .toList();
        return new BackupReader(RestoredState.createState(state, changes, new SecureRandom()), directory);
    }

    public void checkHasDataFiles() {
        if (directory == null) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "this backup holds no data files, so only its own cluster can restore it");
        }
    }

    /** @param dataDirectory of a stopped catalog replica; it must hold no catalog */
    public void seedCatalog(Path dataDirectory) throws IOException {
        FileTrees.createPrivateDirectory(dataDirectory);
        Path archive = dataDirectory.resolve("restored-archive");
        try {
            StateArchive.writeArchive(archive, state);
            CatalogServer.restoreStorage(dataDirectory.resolve(CatalogServer.DIRECTORY_NAME), archive);
        } finally {
            Files.deleteIfExists(archive);
        }
        if (directory != null) {
            RestoreSource.saveSource(dataDirectory, directory);
        }
    }
}
