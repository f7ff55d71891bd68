package io.nyala.cli.backup;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.metadata.state.MetadataState;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.FileReferences;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that back up and restore a cluster. */
@Command(name = "backup", description = "Backs up and restores a cluster: its metadata and its data files.")
public final class BackupCommand {
    @Spec
    private @Nullable CommandSpec command;

    @Command(
            name = "create",
            description =
                    "Adds a backup of the running cluster to a directory. The workers copy the data files that it lacks.")
    void createBackup(
            @Option(
                            names = "--config",
                            required = true,
                            paramLabel = "FILE",
                            description =
                                    "The configuration file of a worker or catalog replica on this machine. In a local cluster: DIRECTORY/run/worker-1.conf.")
                    Path configFile,
            @Option(
                            names = "--keep",
                            paramLabel = "COUNT",
                            description =
                                    "Afterwards deletes all but this many backups, and the data files that only the others need.")
                    @Nullable
                    Integer keptCount,
            @Option(
                            names = "--verify",
                            description =
                                    "Also verifies the checksums of the data files that the directory already has, and replaces bad ones.")
                    boolean verifiesExistingFiles,
            @Parameters(
                            paramLabel = "BACKUP_DIRECTORY",
                            description =
                                    "Every worker must reach it under this path. Run the command as the user that runs the workers.")
                    Path root)
            throws IOException {
        if (keptCount != null && keptCount < 1) {
            throw new NyalaException(SqlState.INVALID_PARAMETER_VALUE, "--keep must be at least 1");
        }
        Settings settings = Settings.load(NodeRole.CATALOG, configFile, Map.of(DaemonSetting.NAME.key(), "backup"));
        new BackupWriter(settings, BackupDirectory.createDirectory(root)).writeBackup(verifiesExistingFiles, keptCount);
    }

    @Command(
            name = "list",
            description =
                    "Lists the backups in a directory, and warns of those with missing files or a failed verification.")
    int listBackups(@Parameters(paramLabel = "BACKUP_DIRECTORY") Path root) throws IOException {
        BackupDirectory directory = BackupDirectory.openDirectory(root);
        String format = "%-7s %-21s %-17s %-7s %-10s %-14s %s%n";
        System.out.printf(format, "NUMBER", "COMPLETED", "METADATA VERSION", "TABLES", "FILES", "BYTES", "CLUSTER");
        int exitStatus = 0;
        BackupVerifier verifier = new BackupVerifier(directory, MetadataState.INITIAL, false);
        for (int number : directory.listBackupNumbers()) {
            Path archive = directory.getArchivePath(number);
            MetadataState state = BackupRetention.tryReadArchive(archive).orElse(null);
            if (state == null) {
                exitStatus = 1;
                continue;
            }
            LongSummaryStatistics sizes = FileReferences.ofLiveFiles(state)
                    .streamIdentities()
                    .mapToLong(FileIdentity::sizeBytes)
                    .summaryStatistics();
            System.out.printf(
                    format,
                    number,
                    Files.getLastModifiedTime(archive).toInstant().truncatedTo(ChronoUnit.SECONDS),
                    state.getVersion(),
                    state.getTables().count(),
                    sizes.getCount(),
                    sizes.getSum(),
                    BackupRetention.describeCluster(state));
            if (!verifier.isBackupComplete(number, state)) {
                Objects.requireNonNull(command)
                        .commandLine()
                        .getErr()
                        .printf("warning: backup %d has missing or corrupt files%n", number);
            }
        }
        return exitStatus;
    }

    @Command(
            name = "restore",
            description =
                    "Prepares the empty data directory of a stopped catalog replica from a backup. Run it for every replica, as the user that runs the replica. Once the cluster runs, the workers fetch the data files that they lack.")
    void restoreBackup(
            @Option(
                            names = "--data-directory",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "The replica's setting data-directory.")
                    Path dataDirectory,
            @Option(
                            names = "--new-cluster",
                            description =
                                    "For a cluster of empty workers, of any number and names. Without it the catalog waits for the workers that the backup names, and their later metadata takes precedence.")
                    boolean isNewCluster,
            @Option(
                            names = "--number",
                            paramLabel = "NUMBER",
                            description = "The backup, as the command list shows it. Default: the newest.")
                    @Nullable
                    Integer number,
            @Parameters(paramLabel = "BACKUP_DIRECTORY") Path root)
            throws IOException {
        BackupReader backup = BackupReader.openBackup(root, number);
        BackupReader seed = isNewCluster ? backup.prepareNewCluster(null) : backup;
        if (isNewCluster) {
            // The seed comes last, since the command cannot be repeated once it exists.
            backup.permitFirstStart(dataDirectory);
        }
        seed.seedCatalog(dataDirectory);
        System.out.println("Restored metadata version " + backup.state().getVersion() + " into " + dataDirectory
                + ". Start the replicas when all are restored" + (isNewCluster ? " and all workers run." : "."));
        backup.checkFileSizes();
    }
}
