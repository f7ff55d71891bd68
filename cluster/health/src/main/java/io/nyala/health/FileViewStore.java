package io.nyala.health;

import io.nyala.common.DurableFiles;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.proto.Member;
import io.nyala.health.proto.StoredView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ViewStore in one file. */
public final class FileViewStore implements ViewStore {
    /** The file within a node's data directory. */
    public static final String FILE_NAME = "membership";

    private static final Logger LOG = LoggerFactory.getLogger(FileViewStore.class);
    private static final int FORMAT_VERSION = 2;
    private static final int CHECKSUM_FIELD_BYTES = 5;

    private final Path file;
    private final String nodeAddress;
    private final AtomicReference<@Nullable List<Member>> unsavedMembers = new AtomicReference<>();

    /** @param nodeAddress this node's address, or an empty string to read the view of another node */
    public FileViewStore(Path file, String nodeAddress) {
        this.file = file;
        this.nodeAddress = nodeAddress;
    }

    /** A damaged file is ignored, because the health service and the peers have the same records. */
    @Override
    public List<Member> loadMembers() {
        try {
            byte[] content = Files.readAllBytes(file);
            StoredView view = StoredView.parseFrom(content);
            if (view.hasChecksum()
                    ? view.getChecksum() != computeChecksum(content, content.length - CHECKSUM_FIELD_BYTES)
                    : view.getFormatVersion() != 1) {
                throw new IOException("it does not match its checksum");
            }
            if (view.getFormatVersion() > FORMAT_VERSION) {
                throw new NyalaException(
                        SqlState.DATA_CORRUPTED,
                        "%s has format version %d, and this release reads version %d"
                                .formatted(file, view.getFormatVersion(), FORMAT_VERSION));
            }
            if (!nodeAddress.isEmpty()
                    && !view.getNodeAddress().isEmpty()
                    && !view.getNodeAddress().equals(nodeAddress)) {
                // The directory may be a copy, whose view names the workers of the original cluster.
                LOG.info("Ignoring the membership view {}, which was stored at {}", file, view.getNodeAddress());
                return List.of();
            }
            return view.getMembersList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            LOG.warn("Ignoring the unreadable membership view {}: {}", file, e.toString());
            return List.of();
        }
    }

    @Override
    public void saveMembers(List<Member> members) {
        if (unsavedMembers.getAndSet(members) == null) {
            Thread.ofPlatform().daemon().name("view-store").start(this::writeFile);
        }
    }

    private synchronized void writeFile() {
        StoredView view = StoredView.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setNodeAddress(nodeAddress)
                .addAllMembers(Objects.requireNonNull(unsavedMembers.getAndSet(null)))
                .build();
        try {
            int checksum = computeChecksum(view.toByteArray(), view.getSerializedSize());
            DurableFiles.replaceFile(
                    file, view.toBuilder().setChecksum(checksum).build().toByteArray());
        } catch (IOException e) {
            LOG.warn("Cannot save the membership view {}: {}", file, e.toString());
        }
    }

    private static int computeChecksum(byte[] content, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, 0, length);
        return (int) checksum.getValue();
    }
}
