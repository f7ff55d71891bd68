package io.nyala.storage.backup;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.BackupMounts;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.BackupRequest;
import io.nyala.storage.proto.BackupResponse;
import io.nyala.storage.proto.FileCopy;
import io.nyala.storage.transfer.ClusterServices;
import java.io.IOException;
import java.nio.file.Path;

/** Copies this worker's replicas into a backup directory. */
public record BackupServer(LocalReplicas replicas, SuspectReplicas suspects) {
    private static final int THREAD_COUNT = 4;

    public void registerHandler(RpcTransport transport) {
        BackupMounts mounts =
                new BackupMounts(transport.getControlLoop()::scheduleRepeating, true, "storage-backup", THREAD_COUNT);
        transport.registerHandler(ClusterServices.BACKUP_MESSAGE, message -> {
            BackupRequest request = message.parsePayload(BackupRequest.parser());
            message.respondWhenComplete(mounts.submitJob(
                    new BackupDirectory(Path.of(request.getDirectory())),
                    () -> copyFiles(request, message.getConnection())));
        });
    }

    private BackupResponse copyFiles(BackupRequest request, Connection client) {
        BackupResponse.Builder response = BackupResponse.newBuilder();
        try {
            BackupDirectory backup = BackupDirectory.openDirectory(Path.of(request.getDirectory()));
            for (FileCopy encodedFile : request.getFilesList()) {
                FileIdentity file = FileIdentity.decode(encodedFile);
                if (!client.isOpen()) {
                    throw new NyalaException(SqlState.QUERY_CANCELED, "the backup command has ended");
                }
                if (!backup.hasReadableCopy(file) && !copyReplica(file, backup)) {
                    suspects.addFile(file.fileId());
                    response.addMissingFileIds(file.fileId());
                }
            }
            return response.build();
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        }
    }

    /** Each call on an only disk that is blocked would wait for its own timeout, and its replica is not lost. */
    private static void checkDiskAnswers(Disk disk) {
        if (disk.getHealth().isBlocked()) {
            throw new NyalaException(SqlState.IO_ERROR, "the disk of " + disk.getPath() + " is blocked");
        }
    }

    /** Returns false if the replica is missing, corrupt or unreadable, and throws for an error of backup. */
    private boolean copyReplica(FileIdentity file, BackupDirectory backup) {
        Disk disk = replicas.getDisk(file.fileId());
        Path replicaPath = disk.getDirectory().getPath(file.fileId());
        checkDiskAnswers(disk);
        try {
            return disk.runCall(() -> backup.addFile(
                    file, replicaPath, (position, _) -> disk.prefetchForMaintenance(replicaPath, position)));
        } catch (IOException e) {
            checkDiskAnswers(disk);
            // The exception does not say whether the read or the write has failed.
            if (!replicas.hasIntactCopy(file, _ -> {})) {
                return false;
            }
            throw new NyalaException(
                    StorageErrors.getSqlState(e),
                    "could not copy %s to %s: %s".formatted(replicaPath, backup.root(), e),
                    e);
        }
    }
}
