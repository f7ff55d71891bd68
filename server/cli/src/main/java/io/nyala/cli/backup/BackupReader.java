package io.nyala.cli.backup;

import io.nyala.catalog.CatalogServer;
import io.nyala.catalog.FirstStartToken;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.metadata.store.StateArchive;
import io.nyala.storage.backup.RestorePin;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.transfer.RestoreSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One backup, from which catalog replicas are seeded. The workers then fetch the data files themselves.
 *
 * @param directory null for a backup that is a single file, which holds only metadata
 * @param number the backup's number in directory
 */
public record BackupReader(MetadataState state, @Nullable BackupDirectory directory, int number) {
    private static final int MAX_NAMED_FILE_COUNT = 10;
    private static final String TOKEN_DIRECTORY_NAME = "first-starts";

    private static final String RESTORE_HINT =
            "All other files are restored. Put intact copies at these paths, and the workers fetch them; or drop their partitions.";

    /** @param number null for the newest backup */
    public static BackupReader openBackup(Path path, @Nullable Integer number) throws IOException {
        if (Files.isRegularFile(path) && number == null) {
            return new BackupReader(StateArchive.readArchive(path), null, 0);
        }
        BackupDirectory directory = BackupDirectory.openDirectory(path);
        List<Integer> numbers = directory.listBackupNumbers();
        if (numbers.isEmpty() || (number != null && !numbers.contains(number))) {
            throw new NyalaException(
                    SqlState.UNDEFINED_FILE,
                    path + " has no complete backup" + (number == null ? "" : " with number " + number));
        }
        int chosenNumber = number == null ? numbers.getLast() : number;
        return new BackupReader(
                StateArchive.readArchive(directory.getArchivePath(chosenNumber)), directory, chosenNumber);
    }

    /** Throws, naming the tables, if a data file is missing or has the wrong size. */
    public void checkFileSizes() {
        checkFiles((backup, file) -> !backup.containsFile(file), RESTORE_HINT);
    }

    /** Throws, naming the tables, if one of fileIds is missing or does not match its checksum. */
    public void checkFileContents(Set<Long> fileIds) {
        checkFiles((backup, file) -> fileIds.contains(file.fileId()) && !backup.hasReadableCopy(file), RESTORE_HINT);
    }

    /** Throws, naming the tables, if verifier finds a file of this older backup damaged. */
    void checkOtherFiles(BackupVerifier verifier) {
        checkFiles(
                (_, file) -> !verifier.isFileIntact(file),
                "The new backup is complete. The cluster's tables no longer have these files, so they were not replaced.");
    }

    /** Throws, naming the tables, unless lostFiles is empty. */
    void checkOmittedFiles(Set<FileIdentity> lostFiles) {
        checkFiles(
                (_, file) -> lostFiles.contains(file),
                "The cluster has no intact replica of these files. The backup has all other files, and no older backup was deleted.");
    }

    private void checkFiles(BiPredicate<BackupDirectory, FileIdentity> isDamaged, String hint) {
        if (directory == null) {
            return;
        }
        Set<String> tableNames = new TreeSet<>();
        List<Path> paths = new ArrayList<>();
        for (TableMetadata table : state.getTables().toList()) {
            for (FileIdentity file :
                    FileReferences.ofTable(table).streamIdentities().toList()) {
                if (isDamaged.test(directory, file)) {
                    tableNames.add(state.getSchemaName(table) + "." + table.getName());
                    paths.add(directory.getPath(file));
                }
            }
        }
        if (!paths.isEmpty()) {
            throw new NyalaException(
                            SqlState.DATA_CORRUPTED,
                            "backup %d is damaged: %d data files of the tables %s are missing or corrupt, including %s"
                                    .formatted(
                                            number,
                                            paths.size(),
                                            tableNames,
                                            paths.stream()
                                                    .limit(MAX_NAMED_FILE_COUNT)
                                                    .toList()))
                    .withHint(hint);
        }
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
        return new BackupReader(RestoredState.createState(state, changes, new SecureRandom()), directory, number);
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
        Path catalogDirectory = dataDirectory.resolve(CatalogServer.DIRECTORY_NAME);
        CatalogServer.checkRestorable(catalogDirectory);
        if (directory != null) {
            pinFiles(directory, dataDirectory);
            RestoreSource.saveSource(dataDirectory, directory);
        }
        Path archive = dataDirectory.resolve("restored-archive");
        try {
            StateArchive.writeArchive(archive, state);
            CatalogServer.restoreStorage(catalogDirectory, archive);
        } finally {
            Files.deleteIfExists(archive);
        }
    }

    /** Lets the replica that seedCatalog is about to prepare start a new cluster once, without the setting bootstrap. */
    public void permitFirstStart(Path dataDirectory) throws IOException {
        Path catalogDirectory = dataDirectory.resolve(CatalogServer.DIRECTORY_NAME);
        CatalogServer.checkRestorable(catalogDirectory);
        FileTrees.createPrivateDirectory(dataDirectory);
        FileTrees.createPrivateDirectory(catalogDirectory);
        Path root = Objects.requireNonNull(directory).root();
        try {
            Path tokenDirectory = Files.createDirectories(root.resolve(TOKEN_DIRECTORY_NAME));
            DurableFiles.syncPath(root);
            FirstStartToken.createToken(catalogDirectory, tokenDirectory);
        } catch (IOException e) {
            System.err.printf(
                    "warning: cannot record the new cluster in %s, so its replicas need the setting bootstrap at their first start: %s%n",
                    root, e);
        }
    }

    /** A backup on a read-only or full disk can still be restored. */
    private void pinFiles(BackupDirectory backup, Path dataDirectory) {
        try {
            RestorePin.createPin(backup, number, state, dataDirectory);
        } catch (IOException e) {
            System.err.printf(
                    "warning: cannot record the restore in %s, so \"backup create --keep\" must not run on it until the restore is complete: %s%n",
                    backup.root(), e);
        }
    }
}
