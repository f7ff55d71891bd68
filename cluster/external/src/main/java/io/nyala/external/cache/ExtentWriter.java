package io.nyala.external.cache;

import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.external.store.ObjectStores;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.Disk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes an ExtentFile, which is complete with the last byte of its range. Each write must start a block. Confined to one thread. */
final class ExtentWriter extends ObjectStores.RangeSink {
    /** The disk of the cache has failed, as opposed to the store. */
    static final class DiskWriteException extends NyalaException {
        private static final long serialVersionUID = 1L;

        private final transient Disk disk;

        private DiskWriteException(Disk disk, IOException cause) {
            super(StorageErrors.getSqlState(cause), "could not write to the cache of external files: " + cause, cause);
            this.disk = disk;
        }

        Disk getDisk() {
            return disk;
        }
    }

    final ExtentFile file;
    private final ByteBuffer trailer;
    private final OutputStream output;
    private long position;

    ExtentWriter(ExtentFile file) {
        this.file = file;
        trailer = ByteBuffer.allocate(file.getTrailerBytes());
        position = file.range().start();
        try {
            output = file.disk().runCall(() -> {
                FileTrees.createDirectoriesBelow(
                        file.disk().getPath(),
                        Objects.requireNonNull(file.getPath().getParent()));
                return Files.newOutputStream(file.getPath(), StandardOpenOption.CREATE_NEW);
            });
        } catch (IOException e) {
            throw new DiskWriteException(file.disk(), e);
        }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int start = 0; start < length; start += ExtentFile.BLOCK_BYTES) {
            trailer.putInt(file.computeChecksum(
                    position + start, bytes, offset + start, Math.min(ExtentFile.BLOCK_BYTES, length - start)));
        }
        position += length;
        try {
            file.disk().runAction(() -> {
                output.write(bytes, offset, length);
                if (position == file.range().end()) {
                    output.write(trailer.array());
                    output.close();
                }
            });
        } catch (IOException e) {
            throw new DiskWriteException(file.disk(), e);
        }
    }

    @Override
    protected void discardBytes() {
        try {
            file.disk().runAction(output::close);
        } catch (IOException _) {
            // The content is not needed.
        }
        file.deleteLater();
    }
}
