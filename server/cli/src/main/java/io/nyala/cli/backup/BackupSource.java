package io.nyala.cli.backup;

import io.nyala.common.VersionedFile;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.identity.IdentityProviders;
import io.nyala.rpc.NodeAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where a backup was taken. A copy of a cluster's disks has that cluster's id and history, and differs only in this.
 *
 * @param catalogHosts those of catalog-addresses, with this machine's name in place of a loopback address
 * @param dataDirectory that of the node whose configuration the command has read
 */
record BackupSource(Set<String> catalogHosts, String dataDirectory) {
    private static final VersionedFile FORMAT = new VersionedFile(1);

    static BackupSource createFrom(Settings settings) throws IOException {
        Set<String> hosts = new TreeSet<>();
        for (NodeAddress address : settings.getValue(DaemonSetting.CATALOG_ADDRESSES)) {
            hosts.add(IdentityProviders.isLoopback(address.host()) ? readHostName() : address.host());
        }
        return new BackupSource(
                hosts,
                settings.getValue(DaemonSetting.DATA_DIRECTORY)
                        .toAbsolutePath()
                        .normalize()
                        .toString());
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
                .map(content -> content.body().split("\n", 2))
                .map(parts -> new BackupSource(
                        new TreeSet<>(List.of(parts[0].split(" ", -1))), parts[1].substring(0, parts[1].length() - 1)));
    }

    void saveSource(Path file) throws IOException {
        FORMAT.writeBody(file, String.join(" ", catalogHosts) + "\n" + dataDirectory + "\n");
    }

    /** The replicas of a catalog may be replaced one at a time. */
    boolean matchesSource(BackupSource other) {
        return dataDirectory.equals(other.dataDirectory) && !Collections.disjoint(catalogHosts, other.catalogHosts);
    }

    String formatSource() {
        return "data-directory %s and the catalog on %s".formatted(dataDirectory, String.join(", ", catalogHosts));
    }
}
