package io.nyala.cli.cluster;

import io.nyala.cli.certificate.CertificateAuthority;
import io.nyala.cli.certificate.SecretFiles;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NetworkConfig;
import io.nyala.daemon.config.NodeRole;
import io.nyala.rpc.config.TlsConfig;
import io.nyala.storage.transfer.RestoreSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The files of a local cluster. Only the directories under data hold a node's state, so those can be replaced. */
public final class ClusterDirectory {
    public static final String HOST = "127.0.0.1";
    public static final String ADMIN_NAME = "admin";
    public static final String DATABASE_NAME = "nyala";
    static final JsonMapper JSON = new JsonMapper();

    private static final String CERTIFICATE_NAME = "node";

    private final Path root;

    public ClusterDirectory(Path root) {
        this.root = root.toAbsolutePath().normalize();
    }

    public Path getRoot() {
        return root;
    }

    public boolean hasCluster() throws IOException {
        return FileLookups.exists(getSpecFile());
    }

    public ClusterSpec readSpec() throws IOException {
        if (!hasCluster()) {
            throw ClusterSpec.createError("there is no cluster in " + root)
                    .withHint("Create one with \"nyala cluster start --dir " + root + "\".");
        }
        try {
            ClusterSpec spec = JSON.readValue(Files.readString(getSpecFile()), ClusterSpec.class);
            if (spec.formatVersion() != ClusterSpec.FORMAT_VERSION) {
                throw ClusterSpec.createError("%s has format version %d, and this release reads version %d"
                        .formatted(getSpecFile(), spec.formatVersion(), ClusterSpec.FORMAT_VERSION));
            }
            return spec;
        } catch (JacksonException e) {
            throw ClusterSpec.createError(getSpecFile() + " is damaged: " + e.getOriginalMessage());
        }
    }

    public Path getDataDirectory(NodeSpec node) {
        return root.resolve("data").resolve(node.name());
    }

    public List<Path> getStorageDirectories(ClusterSpec spec, NodeSpec worker) {
        return spec.listDiskNames().stream()
                .map(getDataDirectory(worker)::resolve)
                .toList();
    }

    public Path getImportDirectory(NodeSpec node) {
        return root.resolve("import").resolve(node.name());
    }

    public Path getLogFile(NodeSpec node) {
        return root.resolve("logs").resolve(node.name() + ".log");
    }

    public Path getSecretFile() {
        return root.resolve("secret");
    }

    /** The cluster of an earlier release has none until its next cluster start. */
    Optional<Path> findMetricsTokenFile() {
        return Optional.of(getMetricsTokenFile()).filter(Files::isRegularFile);
    }

    public String readAdminPassword() throws IOException {
        return Files.readString(getAdminPasswordFile()).strip();
    }

    /** Returns a libpq URI with the administrator's credentials. */
    public String getSqlUrl(NodeSpec worker) throws IOException {
        return "postgresql://%s:%s@%s:%d/%s"
                .formatted(ADMIN_NAME, readAdminPassword(), HOST, worker.getSqlPort(), DATABASE_NAME);
    }

    public String getHttpUrl(NodeSpec node) {
        return (findTlsFiles().isPresent() ? "https://" : "http://") + HOST + ":" + node.getHttpPort();
    }

    /** Makes all ports of a new cluster use TLS, with a certificate from an authority of its own. */
    public void createCertificate() throws IOException {
        if (findTlsFiles().isEmpty()) {
            if (hasCluster()) {
                throw ClusterSpec.createError(
                        "the cluster in " + root + " was created without --tls, which cannot change");
            }
            getAuthority().issueCertificate(CERTIFICATE_NAME, List.of(HOST, "localhost"), Duration.ofDays(825));
        }
    }

    public Optional<TlsConfig> findTlsFiles() {
        TlsConfig files = getAuthority().getFiles(CERTIFICATE_NAME);
        try {
            return FileLookups.exists(files.certificateFile()) ? Optional.of(files) : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Exists from before a restore writes the spec until it has seeded every catalog replica. No node starts meanwhile. */
    Path getRestoreMarker() {
        return root.resolve("restore-incomplete");
    }

    public Path getRunFile(NodeSpec node, String extension) {
        return root.resolve("run").resolve(node.name() + "." + extension);
    }

    /** Saves spec, after creating the directories and the secrets. */
    public void writeSpec(ClusterSpec spec) throws IOException {
        Files.createDirectories(root.resolve("logs"));
        Files.createDirectories(root.resolve("run"));
        for (NodeSpec worker : spec.getNodes(NodeRole.WORKER)) {
            Files.createDirectories(getImportDirectory(worker));
        }
        for (Path file : List.of(getSecretFile(), getAdminPasswordFile(), getMetricsTokenFile())) {
            if (!FileLookups.exists(file)) {
                SecretFiles.writeRandomSecret(file);
            }
        }
        if (!hasCluster() && !hasNodeDirectories()) {
            // The catalog ignores bootstrap if a deleted cluster has started with this modification time.
            Files.setLastModifiedTime(getAdminPasswordFile(), FileTime.from(Instant.now()));
        }
        DurableFiles.replaceFile(
                getSpecFile(), JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(spec));
    }

    /** Writes the configuration file of node, and returns its path. */
    public Path writeNodeConfig(ClusterSpec spec, NodeSpec node) throws IOException {
        Map<DaemonSetting<?>, Object> values = new LinkedHashMap<>();
        values.put(DaemonSetting.NAME, node.name());
        values.put(DaemonSetting.PORT, node.getPeerPort());
        values.put(DaemonSetting.HTTP_PORT, node.getHttpPort());
        values.put(DaemonSetting.SQL_PORT, node.getSqlPort());
        values.put(DaemonSetting.RACK, node.rack());
        values.put(DaemonSetting.DATA_DIRECTORY, getDataDirectory(node));
        if (spec.diskNames() != null) {
            values.put(
                    DaemonSetting.STORAGE_DIRECTORIES,
                    getStorageDirectories(spec, node).stream()
                            .map(Path::toString)
                            .collect(Collectors.joining(",")));
        }
        values.put(DaemonSetting.IMPORT_DIRECTORY, getImportDirectory(node));
        values.put(DaemonSetting.SECRET_FILE, getSecretFile());
        findMetricsTokenFile().ifPresent(file -> values.put(DaemonSetting.METRICS_TOKEN_FILE, file));
        values.put(DaemonSetting.HEALTH_ADDRESS, formatAddresses(spec, NodeRole.HEALTH));
        values.put(DaemonSetting.CATALOG_ADDRESSES, formatAddresses(spec, NodeRole.CATALOG));
        // Workers that share a machine would warm up on each other's processors.
        values.put(DaemonSetting.WARM_UP_ROUNDS, 1);
        values.put(DaemonSetting.BOOTSTRAP, !spec.bootstrapped());
        if (!spec.bootstrapped()) {
            // A restore serves with its first worker, as it does in a deployment.
            boolean isRestored = RestoreSource.hasSource(getDataDirectory(node));
            values.put(
                    DaemonSetting.BOOTSTRAP_WORKERS,
                    isRestored ? 1 : spec.getNodes(NodeRole.WORKER).size());
        }
        values.put(DaemonSetting.ADMIN_PASSWORD_FILE, getAdminPasswordFile());
        Map<String, Object> lines = new LinkedHashMap<>();
        values.forEach((setting, value) -> {
            if (setting.roles().contains(node.role())) {
                lines.put(setting.key(), value);
            }
        });
        findTlsFiles().map(NetworkConfig::formatTlsSettings).ifPresent(lines::putAll);
        lines.putAll(spec.settings());
        StringBuilder text =
                new StringBuilder("# Written at each start of this node. Change it with nyala cluster start --set.\n");
        lines.forEach(
                (key, value) -> text.append(key).append(" = ").append(value).append('\n'));
        return Files.writeString(getRunFile(node, "conf"), text);
    }

    private static String formatAddresses(ClusterSpec spec, NodeRole role) {
        return spec.getNodes(role).stream()
                .map(node -> HOST + ":" + node.getPeerPort())
                .collect(Collectors.joining(","));
    }

    /** Any entry of data other than a regular file counts, including a symbolic link to an unmounted disk. */
    private boolean hasNodeDirectories() throws IOException {
        Path dataRoot = root.resolve("data");
        if (!FileLookups.exists(dataRoot)) {
            return FileLookups.isSymbolicLink(dataRoot);
        }
        try (Stream<Path> entries = Files.list(dataRoot)) {
            return !entries.allMatch(Files::isRegularFile);
        }
    }

    private CertificateAuthority getAuthority() {
        return new CertificateAuthority(root.resolve("tls"));
    }

    private Path getSpecFile() {
        return root.resolve("cluster.json");
    }

    private Path getMetricsTokenFile() {
        return root.resolve("metrics-token");
    }

    private Path getAdminPasswordFile() {
        return root.resolve("admin-password");
    }
}
