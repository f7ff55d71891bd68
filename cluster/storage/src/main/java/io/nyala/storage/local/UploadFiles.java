package io.nyala.storage.local;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.ParquetInput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps an uploaded file on disk while it is decoded. */
public final class UploadFiles {
    private static final long RESERVED_BYTES = 256 << 20;
    private static final long SPACE_CHECK_BYTES = 16 << 20;

    private UploadFiles() {}

    /**
     * Copies source, up to maxBytes, to a new file at path, which is deleted when the result is closed. Each read of the
     * result is verified against the bytes that source gave.
     */
    public static ParquetInput spoolFile(InputStream source, long maxBytes, Path path) throws IOException {
        FileChannel channel = FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        try {
            BlockChecksums checksums = BlockChecksums.computeChecksums(source, maxBytes, (position, bytes) -> {
                if (position % SPACE_CHECK_BYTES == 0
                        && path.resolveSibling(".").toFile().getUsableSpace() < RESERVED_BYTES) {
                    throw new NyalaException(SqlState.DISK_FULL, "the disk of the receiving worker is full");
                }
                while (bytes.hasRemaining()) {
                    channel.write(bytes);
                }
            });
            return new VerifiedInput(
                    new BlockingReader(new ChannelInput(channel)),
                    checksums,
                    error -> new NyalaException(
                            SqlState.IO_ERROR,
                            "could not read the upload back from disk: " + error.getMessage(),
                            error));
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }
}
