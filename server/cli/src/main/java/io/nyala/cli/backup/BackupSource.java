package io.nyala.cli.backup;

import io.nyala.common.DirectoryOrigin;
import io.nyala.common.VersionedFile;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.identity.IdentityProviders;
import io.nyala.rpc.NodeAddress;
import io.nyala.storage.transfer.RestoreSource;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a backup was taken. A copy of a cluster's disks has that cluster's id and history, and differs only in this.
 *
 * @param catalogHosts those of catalog-addresses, with this machine's name in place of a loopback address
 * @param dataDirectory that of the node whose configuration the command has read
 * @param copyMillis the result of DirectoryOrigin.readCopyMillis for dataDirectory, or for those of the catalog if the command cannot read it
 */
record BackupSource(Set<String> catalogHosts, String dataDirectory, long copyMillis) {
    private static final VersionedFile FORMAT = new VersionedFile(1);
    private static final Pattern BODY = Pattern.compile("([^\n]*)\n(.*)\n([0-9]{1,18})\n", Pattern.DOTALL);

    static BackupSource createFrom(Settings settings, RestoreSource catalog) throws IOException {
        Set<String> hosts = new TreeSet<>();
        for (NodeAddress address : settings.getValue(DaemonSetting.CATALOG_ADDRESSES)) {
            hosts.add(IdentityProviders.isLoopback(address.host()) ? readHostName() : address.host());
        }
        Path dataDirectory =
                settings.getValue(DaemonSetting.DATA_DIRECTORY).toAbsolutePath().normalize();
        // The command needs no access to that directory. An unknown origin matches no other backup.
        long copyMillis = Files.isExecutable(dataDirectory)
                ? DirectoryOrigin.readCopyMillis(dataDirectory)
                : catalog.findCopyMillis().orElseGet(System::currentTimeMillis);
        return new BackupSource(hosts, dataDirectory.toString(), copyMillis);
    }

    /** InetAddress.getLocalHost would also resolve the name, which can fail. */
    private static String readHostName() throws IOException {
        try (BufferedReader output = new ProcessBuilder("uname", "-n").start().inputReader()) {
            return Objects.requireNonNull(output.readLine(), "uname -n has printed no host name");
        }
    }

    /** Returns an empty value if file is missing, as in a backup of release 0.5, or damaged. */
    static Optional<BackupSource> findSource(Path file) throws IOException {
        return FORMAT.findContent(file)
                .map(content -> BODY.matcher(content.body()))
                .filter(Matcher::matches)
                .map(match -> new BackupSource(
                        new TreeSet<>(List.of(match.group(1).split(" ", -1))),
                        match.group(2),
                        Long.parseLong(match.group(3))));
    }

    void saveSource(Path file) throws IOException {
        FORMAT.writeBody(file, String.join(" ", catalogHosts) + "\n" + dataDirectory + "\n" + copyMillis + "\n");
    }

    /** The replicas of a catalog may be replaced one at a time. */
    boolean matchesSource(BackupSource other) {
        return dataDirectory.equals(other.dataDirectory)
                && copyMillis == other.copyMillis
                && !Collections.disjoint(catalogHosts, other.catalogHosts);
    }

    String formatSource() {
        return "data-directory %s (%s) and the catalog on %s"
                .formatted(
                        dataDirectory,
                        copyMillis == 0 ? "the original" : "a copy made at " + Instant.ofEpochMilli(copyMillis),
                        String.join(", ", catalogHosts));
    }
}
