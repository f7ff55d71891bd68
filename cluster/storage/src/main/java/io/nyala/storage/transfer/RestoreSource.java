package io.nyala.storage.transfer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.DirectoryOrigin;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.PathFile;
import io.nyala.common.SqlState;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.BackupMounts;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.proto.Acknowledgement;
import io.nyala.storage.proto.RestoreSourceResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backup directory from which the catalog was restored. A worker fetches from it the files that no other worker has. A
 * restored catalog replica keeps the path in its data directory, and workers ask for it. Thread-safe.
 */
public final class RestoreSource {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreSource.class);
    private static final String FILE_NAME = "restore-source";
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ORIGIN_REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CACHE_DURATION = Duration.ofSeconds(3);

    /** For a lookup whose failure ends a command, and is not retried. */
    private static final Duration COMMAND_REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private static final int THREAD_COUNT = 32;

    private final BackupMounts mounts;
    private final RpcTransport transport;
    private final List<NodeAddress> catalogAddresses;

    @GuardedBy("this")
    private long expiryNanos = System.nanoTime();

    @GuardedBy("this")
    private @Nullable BackupDirectory directory;

    @GuardedBy("this")
    private boolean hasLookupFailed;

    public RestoreSource(RpcTransport transport, List<NodeAddress> catalogAddresses) {
        this.transport = transport;
        mounts =
                new BackupMounts(transport.getControlLoop()::scheduleRepeating, false, "storage-restore", THREAD_COUNT);
        this.catalogAddresses = catalogAddresses;
    }

    public static void saveSource(Path catalogDataDirectory, BackupDirectory source) throws IOException {
        PathFile.writePath(catalogDataDirectory.resolve(FILE_NAME), source.root());
    }

    public static boolean hasSource(Path catalogDataDirectory) {
        return Files.exists(catalogDataDirectory.resolve(FILE_NAME));
    }

    /** Makes a catalog replica answer with the path that saveSource stored, if any. */
    public static void serveSource(Path catalogDataDirectory, RpcTransport transport) throws IOException {
        Path file = catalogDataDirectory.resolve(FILE_NAME);
        RestoreSourceResponse response = RestoreSourceResponse.newBuilder()
                .setDirectory(PathFile.readPath(file).map(Path::toString).orElse(""))
                .setCopyMillis(DirectoryOrigin.readCopyMillis(catalogDataDirectory))
                .build();
        transport.registerHandler(ClusterServices.RESTORE_SOURCE_MESSAGE, message -> message.respond(response));
    }

    /**
     * Blocks. Returns files without those that the backup is seen to lack or to have corrupt. Throws if that is unknown,
     * because no catalog replica names the directory or it is not accessible.
     */
    public List<FileIdentity> omitDamagedFiles(List<FileIdentity> files) {
        BackupDirectory backup = findDirectory();
        if (backup == null) {
            throw createUnknownDirectoryError();
        }
        return Futures.awaitResult(mounts.submitJob(backup, () -> omitDamagedFiles(files, backup)));
    }

    private static List<FileIdentity> omitDamagedFiles(List<FileIdentity> files, BackupDirectory backup) {
        List<FileIdentity> intactFiles = new ArrayList<>();
        try {
            for (FileIdentity file : files) {
                if (backup.hasIntactCopy(file)) {
                    intactFiles.add(file);
                } else {
                    // Without its mount, the directory seems to lack every file.
                    BackupDirectory.openDirectory(backup.root());
                }
            }
        } catch (IOException | NyalaException e) {
            throw new NyalaException(SqlState.IO_ERROR, "the backup directory is not accessible: " + e.getMessage(), e);
        }
        return intactFiles;
    }

    /**
     * Blocks. Returns whether the backup has an intact and readable copy of file, and false if no catalog replica has the
     * path of a backup. Throws if that is unknown, because a replica does not answer or the directory is not accessible.
     */
    public boolean canSupplyFile(FileIdentity file) {
        BackupDirectory backup = findDirectory();
        if (backup == null) {
            backup = requestDirectory(COMMAND_REQUEST_TIMEOUT);
        }
        if (backup == null) {
            return false;
        } else if (backup.hasReadableCopy(file)) {
            return true;
        }
        try {
            // Without its mount, the directory seems to lack every file.
            BackupDirectory.openDirectory(backup.root());
            return false;
        } catch (IOException e) {
            throw new NyalaException(SqlState.IO_ERROR, backup.root() + " is not accessible: " + e, e);
        }
    }

    /**
     * Blocks. Returns whether the backup had an intact copy of file, which is then in target. Throws if its mount is blocked.
     *
     * @param isBackupHolder whether the backup should have file. This then also throws if only a silent replica may know its path
     */
    boolean copyFile(FileIdentity file, LocalReplicas target, boolean isBackupHolder) {
        BackupDirectory backup = isBackupHolder ? findDirectoryOrFail() : findDirectory();
        return backup != null && Futures.awaitResult(mounts.submitJob(backup, () -> copyFile(file, backup, target)));
    }

    private static boolean copyFile(FileIdentity file, BackupDirectory backup, LocalReplicas target) {
        try {
            boolean exists = backup.containsFile(file);
            boolean isCopied = exists && target.copyFile(file, backup.getPath(file));
            if (exists && !isCopied) {
                LOG.error("The backup file {} does not match its checksum", backup.getPath(file));
            }
            return isCopied;
        } catch (IOException e) {
            // The backup may be the cause, so the other files of the request must still count.
            LOG.error("Cannot copy the backup file {}: {}", backup.getPath(file), e.toString());
            return false;
        }
    }

    private synchronized @Nullable BackupDirectory findDirectoryOrFail() {
        BackupDirectory backup = findDirectory();
        if (backup == null && hasLookupFailed) {
            throw createUnknownDirectoryError();
        }
        return backup;
    }

    private static NyalaException createUnknownDirectoryError() {
        return new NyalaException(SqlState.CONNECTION_FAILURE, "no catalog replica has named the backup directory");
    }

    private synchronized @Nullable BackupDirectory findDirectory() {
        if (System.nanoTime() - expiryNanos >= 0) {
            try {
                directory = requestDirectory(REQUEST_TIMEOUT);
                hasLookupFailed = false;
            } catch (NyalaException e) {
                hasLookupFailed = true;
                // The last answer stays, or each file would seem to be missing from the backup during an outage.
                LOG.debug("No catalog replica has named the backup directory: {}", e.getMessage());
            }
            expiryNanos = System.nanoTime() + CACHE_DURATION.toNanos();
        }
        return directory;
    }

    /** Returns null if all catalog replicas answer that they have no path. Throws if only a silent one may have it. */
    private @Nullable BackupDirectory requestDirectory(Duration timeout) {
        List<String> failures = new ArrayList<>();
        for (NodeAddress address : catalogAddresses) {
            try {
                String path = requestSource(address, timeout).getDirectory();
                if (!path.isEmpty()) {
                    return new BackupDirectory(Path.of(path));
                }
            } catch (NyalaException e) {
                failures.add("catalog replica " + address + " did not name the backup directory: " + e.getMessage());
            }
        }
        if (!failures.isEmpty()) {
            throw new NyalaException(SqlState.CONNECTION_FAILURE, String.join("; ", failures));
        }
        return null;
    }

    /** Blocks. Returns the latest time at which the data directory of a replica that answers was copied, 0 if none was, or nothing without an answer. */
    public OptionalLong findCopyMillis() {
        LongStream.Builder copyTimes = LongStream.builder();
        for (NodeAddress address : catalogAddresses) {
            try {
                copyTimes.add(requestSource(address, ORIGIN_REQUEST_TIMEOUT).getCopyMillis());
            } catch (NyalaException e) {
                LOG.debug("Catalog replica {} did not name the origin of its directory: {}", address, e.getMessage());
            }
        }
        return copyTimes.build().max();
    }

    private RestoreSourceResponse requestSource(NodeAddress address, Duration timeout) {
        return Futures.awaitResult(transport
                .getConnection(address, Lane.CONTROL)
                .request(
                        ClusterServices.RESTORE_SOURCE_MESSAGE,
                        Acknowledgement.getDefaultInstance(),
                        RestoreSourceResponse.parser(),
                        timeout));
    }
}
