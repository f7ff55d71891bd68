package io.nyala.rpc;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.VersionedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The id of the cluster that this node's disk belongs to. It is UNKNOWN on an empty disk and on a node without one, and
 * never changes once it is known. Two nodes with different known ids do not connect. Thread-safe.
 */
public final class ClusterIdentity {
    public static final long UNKNOWN = 0;
    public static final String FILE_NAME = "cluster-id";

    private static final Logger LOG = LoggerFactory.getLogger(ClusterIdentity.class);
    private static final String ID_PREFIX = "cluster-id ";
    private static final VersionedFile FORMAT = new VersionedFile(
            VersionedFile.Layout.LINES, 2, Pattern.compile("format-version 1\n(cluster-id [0-9a-f]{16}\n)"));

    private final CompletableFuture<Long> id = new CompletableFuture<>();

    private final CompletableFuture<Void> upgradeRequest = new CompletableFuture<>();

    public static String formatId(long clusterId) {
        return HexFormat.of().toHexDigits(clusterId);
    }

    public long getId() {
        return id.getNow(UNKNOWN);
    }

    /** Ignores UNKNOWN, and throws if another id is already known. */
    public void setId(long clusterId) {
        if (clusterId != UNKNOWN && !id.complete(clusterId) && getId() != clusterId) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR,
                    "the data directory belongs to cluster %s, but the metadata is of cluster %s"
                            .formatted(formatId(getId()), formatId(clusterId)));
        }
    }

    /** Adds the checksum to a file of version 1. Call once the metadata has confirmed the id, and no earlier release can open it. */
    public void upgradeFile() {
        upgradeRequest.complete(null);
    }

    /** Calls listener once, on the thread that makes the id known, or at once if it is known. */
    public void addListener(Runnable listener) {
        id.thenRun(listener);
    }

    /** Returns the reason to close the connection if the peer belongs to another cluster, or else null. */
    public @Nullable ConnectionClosedException checkPeer(String peerName, long peerClusterId) {
        long clusterId = getId();
        return clusterId == UNKNOWN || peerClusterId == UNKNOWN || clusterId == peerClusterId
                ? null
                : new ConnectionClosedException(
                        ConnectionClosedException.Reason.OTHER_CLUSTER,
                        "the data directory of %s belongs to cluster %s, and that of this node to cluster %s"
                                .formatted(peerName, formatId(peerClusterId), formatId(clusterId)));
    }

    /** Reads the id from the file FILE_NAME in directory. If that is missing or damaged, writes it as soon as the id is known. */
    public void bindDirectory(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        VersionedFile.Content content = FORMAT.findContent(file).orElse(null);
        long storedId = content == null ? UNKNOWN : parseId(content);
        setId(storedId);
        if (content == null || storedId == UNKNOWN) {
            addListener(() -> writeFile(file));
        } else if (content.version() < FORMAT.version()) {
            upgradeRequest.thenRun(() -> writeFile(file));
        }
    }

    /** Returns the id in the file FILE_NAME in directory, or UNKNOWN if that is missing or damaged. */
    public static long readId(Path directory) throws IOException {
        return FORMAT.findContent(directory.resolve(FILE_NAME))
                .map(ClusterIdentity::parseId)
                .orElse(UNKNOWN);
    }

    private static long parseId(VersionedFile.Content content) {
        return HexFormat.fromHexDigitsToLong(
                content.body().substring(ID_PREFIX.length()).strip());
    }

    private void writeFile(Path file) {
        try {
            FORMAT.writeBody(file, ID_PREFIX + formatId(getId()) + "\n");
        } catch (IOException e) {
            LOG.error("Cannot write {}; the next start tries again: {}", file, e.toString());
        }
    }
}
