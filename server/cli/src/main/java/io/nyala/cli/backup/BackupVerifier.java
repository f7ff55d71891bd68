package io.nyala.cli.backup;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.metadata.state.MetadataState;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.FileReferences;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Decides whether the backups of a directory have all their files. It examines each file once. Not thread-safe. */
final class BackupVerifier {
    private final BackupDirectory directory;
    private final boolean verifiesChecksums;
    private final Map<FileIdentity, Boolean> isIntactByFile = new HashMap<>();

    /** @param newState the backup whose files the workers have just copied or verified */
    BackupVerifier(BackupDirectory directory, MetadataState newState, boolean verifiesChecksums) {
        this.directory = directory;
        this.verifiesChecksums = verifiesChecksums;
        FileReferences.ofLiveFiles(newState).streamIdentities().forEach(file -> isIntactByFile.put(file, true));
    }

    boolean isFileIntact(FileIdentity file) {
        return isIntactByFile.computeIfAbsent(
                file, verifiesChecksums ? directory::hasReadableCopy : directory::containsTrustedFile);
    }

    /** A run that verifies checksums stores its result, since later runs may compare only sizes. */
    boolean isBackupComplete(int number, MetadataState backup) throws IOException {
        boolean hasAllFiles = true;
        for (FileIdentity file :
                FileReferences.ofLiveFiles(backup).streamIdentities().toList()) {
            boolean isExamined = isIntactByFile.containsKey(file);
            hasAllFiles &= isFileIntact(file);
            if (verifiesChecksums && !isExamined) {
                // An undo can make the file part of a later backup.
                directory.recordVerification(file, isFileIntact(file));
            }
        }
        Path marker = directory.getDamageMarker(number);
        if (verifiesChecksums && hasAllFiles) {
            Files.deleteIfExists(marker);
        } else if (verifiesChecksums) {
            DurableFiles.replaceFile(marker, new byte[0]);
        }
        return hasAllFiles && !FileLookups.exists(marker);
    }
}
