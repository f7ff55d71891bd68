package io.nyala.cli.backup;

import io.nyala.common.DurableFiles;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.metadata.store.PackFile;
import io.nyala.metadata.store.StateArchive;
import io.nyala.rpc.ClusterIdentity;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.FileReferences;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides which backups of a directory are a cluster's own, and deletes the older ones of those. */
record BackupRetention(BackupDirectory directory) {
    /** Returns the state in archive, or prints a warning and returns empty if it is unreadable. */
    static Optional<MetadataState> tryReadArchive(Path archive) {
        try {
            return Optional.of(StateArchive.readArchive(archive));
        } catch (IOException | NyalaException e) {
            System.err.println("warning: cannot read " + archive + ": " + e.getMessage());
            return Optional.empty();
        }
    }

    /** Throws if the newest readable backup is of another cluster than state. */
    void checkOwner(MetadataState state) throws IOException {
        for (int number : directory.listBackupNumbers().reversed()) {
            MetadataState backup =
                    tryReadArchive(directory.getArchivePath(number)).orElse(null);
            if (backup == null) {
                continue;
            } else if (isSameCluster(state, backup)) {
                return;
            }
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "%s belongs to another cluster: its backup %d is of cluster %s, and this is cluster %s"
                                    .formatted(
                                            directory.root(), number, describeCluster(backup), describeCluster(state)))
                    .withHint(
                            "Use one backup directory per cluster. A cluster that was restored as a new one needs its own.");
        }
    }

    /**
     * Keeps the newest keptCount complete backups of source whose commits state has, the damaged ones among them, and every
     * backup that may be of another source or history. The archives go first, so that an interruption leaves no backup that lacks files.
     */
    void deleteOldBackups(MetadataState state, BackupSource source, int keptCount, BackupVerifier verifier)
            throws IOException {
        Set<FileIdentity> keptFiles = new HashSet<>();
        List<MetadataState> otherHistories = new ArrayList<>();
        boolean areKeptFilesKnown = true;
        int ownCount = 0;
        int deletedCount = 0;
        for (int number : directory.listBackupNumbers().reversed()) {
            Path archive = directory.getArchivePath(number);
            MetadataState backup = tryReadArchive(archive).orElse(null);
            Optional<BackupSource> backupSource = BackupSource.findSource(directory.getSourcePath(number));
            if (backupSource.filter(source::matchesSource).isEmpty()) {
                System.out.printf(
                        "Keeping backup %d, which may be of a copy of this cluster or of its original: %s. Delete %s when you no longer need it.%n",
                        number,
                        backupSource
                                .map(other -> "it was taken with " + other.formatSource())
                                .orElse("its source is not recorded"),
                        archive);
                areKeptFilesKnown &= backup != null;
                Optional.ofNullable(backup).ifPresent(other -> collectFiles(other, keptFiles));
            } else if (backup != null && !(isSameCluster(state, backup) && Histories.containsCommits(state, backup))) {
                System.out.printf(
                        "Keeping backup %d, which has commits that this cluster lacks. Delete %s when you no longer need them.%n",
                        number, archive);
                otherHistories.add(backup);
                collectFiles(backup, keptFiles);
            } else if (ownCount >= keptCount
                    && backup != null
                    && otherHistories.stream().anyMatch(other -> Histories.containsCommits(other, backup))) {
                // An image of the disks has the same source as its original, which may have taken this backup.
                System.out.printf(
                        "Keeping backup %d, since a later one with commits that this cluster lacks continues it. Delete that one, or %s.%n",
                        number, archive);
                collectFiles(backup, keptFiles);
            } else if (ownCount >= keptCount && (backup != null || isCorrupt(archive))) {
                Files.delete(archive);
                Files.delete(directory.getSourcePath(number));
                Files.deleteIfExists(directory.getDamageMarker(number));
                deletedCount++;
            } else if (backup == null) {
                areKeptFilesKnown = false;
            } else {
                if (verifier.isBackupComplete(number, backup)) {
                    ownCount++;
                } else {
                    System.err.printf(
                            "warning: backup %d has missing or corrupt files, so --keep does not count it%n", number);
                }
                collectFiles(backup, keptFiles);
            }
        }
        DurableFiles.syncPath(directory.getArchiveDirectory());
        for (Path pin : directory.listPins()) {
            System.out.println("Keeping the files of a running restore. If it was abandoned, delete " + pin + ".");
            Optional<MetadataState> backup = tryReadArchive(pin);
            backup.ifPresent(pinned -> collectFiles(pinned, keptFiles));
            areKeptFilesKnown &= backup.isPresent();
        }
        if (!areKeptFilesKnown) {
            System.err.println("warning: no data file is deleted, since an unreadable archive may need any of them");
        }
        System.out.printf(
                "Deleted %d older backups and %d data files.%n",
                deletedCount, areKeptFilesKnown ? directory.retainFiles(keptFiles) : 0);
    }

    /** Any other error, such as that of a mount, may hide a backup of another history. */
    private static boolean isCorrupt(Path archive) {
        try {
            PackFile.open(archive);
            return false;
        } catch (IOException | NyalaException e) {
            return e instanceof PackFile.CorruptPackException;
        }
    }

    /** A cluster that release 6b86ebf restored as a new one has its source's id, and differs in having been restored. */
    private static boolean isSameCluster(MetadataState state, MetadataState backup) {
        return state.getLineage().getClusterId() == backup.getLineage().getClusterId()
                && RestoredState.isCopyWithSourceId(state) == RestoredState.isCopyWithSourceId(backup);
    }

    static String describeCluster(MetadataState state) {
        return ClusterIdentity.formatId(state.getLineage().getClusterId())
                + (RestoredState.isCopyWithSourceId(state) ? "-copy" : "");
    }

    private static void collectFiles(MetadataState backup, Set<FileIdentity> files) {
        FileReferences.ofLiveFiles(backup).streamIdentities().forEach(files::add);
    }
}
