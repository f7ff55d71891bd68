package io.nyala.cli.backup;

import io.nyala.catalog.CatalogBackup;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NetworkConfig;
import io.nyala.daemon.config.Settings;
import io.nyala.health.FileViewStore;
import io.nyala.health.MembershipClient;
import io.nyala.health.MembershipConfig;
import io.nyala.health.ViewStore;
import io.nyala.health.proto.Member;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.StateArchive;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.backup.BackupCopier;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.transfer.RestoreSource;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Adds one backup of a running cluster to a backup directory. */
record BackupWriter(Settings settings, BackupDirectory directory) {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    /** @param keptCount how many of the newest backups to keep, or null for all */
    void writeBackup(boolean verifiesExistingFiles, @Nullable Integer keptCount) throws IOException {
        try (FileChannel lockFile = FileChannel.open(
                directory.root().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lockFile.tryLock() == null) {
                throw new NyalaException(
                        SqlState.OBJECT_IN_USE, "another backup is being written to " + directory.root());
            }
            BackupSource source;
            BackupCopier.Result result;
            try (NettyTransport transport = NettyTransport.start(
                    NetworkConfig.createFrom(settings).transport().withPort(0))) {
                RestoreSource restoreSource =
                        new RestoreSource(transport, settings.getValue(DaemonSetting.CATALOG_ADDRESSES));
                result = copyFiles(transport, restoreSource, verifiesExistingFiles);
                source = BackupSource.createFrom(settings, restoreSource);
            }
            List<Integer> numbers = directory.listBackupNumbers();
            int number = numbers.isEmpty() ? 1 : numbers.getLast() + 1;
            // An operator may have deleted a damaged archive with this number.
            Files.deleteIfExists(directory.getDamageMarker(number));
            source.saveSource(directory.getSourcePath(number));
            StateArchive.writeArchive(directory.getArchivePath(number), result.state());
            System.out.printf(
                    "Wrote backup %d, of metadata version %d, to %s: %s %d data files with %d bytes.%n",
                    number,
                    result.state().getVersion(),
                    directory.root(),
                    verifiesExistingFiles ? "verified or copied" : "copied",
                    result.copiedCount(),
                    result.copiedBytes());
            // This precedes the retention, since older backups may have intact versions of the damaged tables.
            new BackupReader(result.state(), directory, number).checkOmittedFiles(result.lostFiles());
            BackupVerifier verifier = new BackupVerifier(directory, result.state(), verifiesExistingFiles);
            if (keptCount != null) {
                new BackupRetention(directory).deleteOldBackups(result.state(), source, keptCount, verifier);
            }
            if (verifiesExistingFiles) {
                verifyBackups(verifier);
            }
        }
    }

    /** Verifies every backup, and then throws for the newest that has a damaged file, or for unreadable archives. */
    private void verifyBackups(BackupVerifier verifier) throws IOException {
        BackupReader damagedBackup = null;
        List<Path> unreadableArchives = new ArrayList<>();
        for (int number : directory.listBackupNumbers()) {
            MetadataState state = BackupRetention.tryReadArchive(directory.getArchivePath(number))
                    .orElse(null);
            if (state == null) {
                unreadableArchives.add(directory.getArchivePath(number));
            } else if (!verifier.isBackupComplete(number, state)) {
                damagedBackup = new BackupReader(state, directory, number);
            }
        }
        if (damagedBackup != null) {
            damagedBackup.checkOtherFiles(verifier);
        }
        if (!unreadableArchives.isEmpty()) {
            throw new NyalaException(SqlState.DATA_CORRUPTED, "the archives " + unreadableArchives + " cannot be read")
                    .withHint("The new backup is complete. Delete them if they are corrupt.");
        }
    }

    private BackupCopier.Result copyFiles(
            RpcTransport transport, RestoreSource restoreSource, boolean verifiesExistingFiles) throws IOException {
        try (MembershipClient membership = new MembershipClient(
                transport,
                MembershipConfig.forObserver(settings.getValue(DaemonSetting.HEALTH_ADDRESS)),
                new ReadOnlyViewStore(new FileViewStore(
                        settings.getValue(DaemonSetting.DATA_DIRECTORY).resolve(FileViewStore.FILE_NAME), "")))) {
            membership.start();
            new BackupRetention(directory).checkOwner(fetchState(transport));
            AtomicLong printNanos = new AtomicLong(System.nanoTime());
            return new BackupCopier(transport, membership::getView, restoreSource, directory, verifiesExistingFiles)
                    .copyFiles(() -> fetchState(transport), (copiedBytes, totalBytes) -> {
                        if (System.nanoTime() - printNanos.get() > PROGRESS_INTERVAL.toNanos()) {
                            printNanos.set(System.nanoTime());
                            System.out.printf("Copied %d of %d MiB%n", copiedBytes >> 20, totalBytes >> 20);
                        }
                    });
        }
    }

    private MetadataState fetchState(RpcTransport transport) {
        return CatalogBackup.fetchState(transport, settings.getValue(DaemonSetting.CATALOG_ADDRESSES));
    }

    /** The view of the node whose settings the command uses, which names the workers while the health service is down. */
    private record ReadOnlyViewStore(ViewStore nodeStore) implements ViewStore {
        @Override
        public List<Member> loadMembers() {
            return nodeStore.loadMembers();
        }

        @Override
        public void saveMembers(List<Member> members) {}
    }
}
