package io.nyala.storage.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Supplier;

/**
 * Small file operations that show whether a disk works. Each progressListener runs between consecutive system calls.
 *
 * @param temporaryPathSource returns unused paths in temporaryDirectory
 */
public record DiskProbes(Path fileDirectory, Path temporaryDirectory, Supplier<Path> temporaryPathSource) {
    private static final String FILE_NAME = "latency-probe";

    /** Writes nothing. A file system that was remounted read-only after an error is not writable. */
    public boolean isWritable() {
        return Files.isWritable(fileDirectory);
    }

    /** Stores, reads and deletes a file by the steps that a replica takes. */
    public void probeSyncedWrite(Runnable progressListener) throws IOException {
        Path temporaryPath = temporaryDirectory.resolve(FILE_NAME);
        writeProbeFile(temporaryPath, progressListener);
        try (FileChannel channel = FileChannel.open(temporaryPath)) {
            progressListener.run();
            channel.force(true);
            progressListener.run();
            channel.read(ByteBuffer.allocate(FILE_NAME.length()));
            progressListener.run();
        }
        progressListener.run();
        Path path = Files.move(temporaryPath, fileDirectory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        progressListener.run();
        Files.delete(path);
    }

    /** Writes and deletes a file without an fsync. */
    public void probeBufferedWrite(Runnable progressListener) throws IOException {
        Path path = temporaryPathSource.get();
        writeProbeFile(path, progressListener);
        Files.delete(path);
    }

    private static void writeProbeFile(Path path, Runnable progressListener) throws IOException {
        try (OutputStream output = Files.newOutputStream(path)) {
            progressListener.run();
            output.write(FILE_NAME.getBytes(StandardCharsets.UTF_8));
            progressListener.run();
        }
        progressListener.run();
    }
}
