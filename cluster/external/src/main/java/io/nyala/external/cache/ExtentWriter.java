package io.nyala.external.cache;

import io.nyala.common.NyalaException;
import io.nyala.external.store.ObjectStores;
import io.nyala.storage.disk.StorageErrors;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** Writes an ExtentFile, which is complete with the last byte of its range. Each write must start a block. Confined to one thread. */
final class ExtentWriter extends ObjectStores.RangeSink {
    final ExtentFile file;
    private final ByteBuffer trailer;
    private final OutputStream output;
    private long position;

    ExtentWriter(ExtentFile file) {
        this.file = file;
        trailer = ByteBuffer.allocate(file.getTrailerBytes());
        position = file.range().start();
        try {
            Files.createDirectories(file.getPath().getParent());
            output = Files.newOutputStream(file.getPath(), StandardOpenOption.CREATE_NEW);
        } catch (IOException e) {
            throw createError(e);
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
            output.write(bytes, offset, length);
            if (position == file.range().end()) {
                output.write(trailer.array());
                output.close();
            }
        } catch (IOException e) {
            throw createError(e);
        }
    }

    @Override
    protected void discardBytes() {
        try {
            output.close();
        } catch (IOException _) {
            // The content is not needed.
        }
        file.deleteLater();
    }

    private static NyalaException createError(IOException cause) {
        return new NyalaException(
                StorageErrors.getSqlState(cause), "could not write to the cache of external files: " + cause, cause);
    }
}
