package io.nyala.rpc;

import io.nyala.common.ChecksummedText;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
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
    private static final String FILE_PREFIX = "format-version 2\ncluster-id ";
    private static final Pattern FILE_PATTERN = Pattern.compile(FILE_PREFIX + "([0-9a-f]{16})\n");
    private static final Pattern UNCHECKED_FILE_PATTERN =
            Pattern.compile("format-version 1\ncluster-id ([0-9a-f]{16})\n");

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
        String content = FileLookups.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : null;
        long storedId = content == null ? UNKNOWN : parseId(file, content);
        setId(storedId);
        if (content == null || storedId == UNKNOWN) {
            addListener(() -> writeFile(file));
        } else if (!content.startsWith(FILE_PREFIX)) {
            upgradeRequest.thenRun(() -> writeFile(file));
        }
    }

    /** Returns UNKNOWN if file is damaged. */
    private static long parseId(Path file, String content) {
        String lines = ChecksummedText.findVerifiedLines(content).orElse(null);
        Matcher match = lines != null ? FILE_PATTERN.matcher(lines) : UNCHECKED_FILE_PATTERN.matcher(content);
        if (match.matches()) {
            return HexFormat.fromHexDigitsToLong(match.group(1));
        } else if (lines != null) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "%s has %s, and this release reads versions 1 and 2"
                            .formatted(file, lines.lines().findFirst().orElse("no version")));
        }
        LOG.error("{} is damaged; writing it again from the metadata", file);
        return UNKNOWN;
    }

    private void writeFile(Path file) {
        try {
            DurableFiles.replaceFile(
                    file,
                    ChecksummedText.appendChecksum(FILE_PREFIX + formatId(getId()) + "\n")
                            .getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.error("Cannot write {}; the next start tries again: {}", file, e.toString());
        }
    }
}
