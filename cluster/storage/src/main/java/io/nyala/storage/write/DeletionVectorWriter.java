package io.nyala.storage.write;

import io.nyala.metadata.Change;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.NewFile;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.storage.FileWriteAccess;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.VectorFileFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Packs the deletion vectors of one write into few replicated files. No method waits for a disk. Confined to one thread. */
public final class DeletionVectorWriter {
    /** A bitmap holds 32-bit indexes. */
    public static final long MAX_ROW_COUNT = Integer.MAX_VALUE;

    /** A reader of one bitmap fetches its whole file. */
    private static final int TARGET_FILE_BYTES = 256 << 10;

    private final FileWriteAccess store;
    private final FileIdRange fileIds;
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private final List<CompletableFuture<NewFile>> files = new ArrayList<>();
    private final List<Change.DeleteRows.Entry> entries = new ArrayList<>();

    /** @param fileIds supplies the ids of the vector files and of the new entries */
    public DeletionVectorWriter(FileWriteAccess store, FileIdRange fileIds) {
        this.store = store;
        this.fileIds = fileIds;
    }

    /** @param deletedRows all deleted rows of the entry fileId, including earlier ones. At least one row must remain */
    public void addVector(long fileId, RoaringBitmap deletedRows) {
        if (content.size() >= TARGET_FILE_BYTES) {
            storeContent();
        }
        if (content.size() == 0) {
            content.writeBytes(VectorFileFormat.encodeHeader());
        }
        entries.add(new Change.DeleteRows.Entry(
                fileId, fileIds.allocateFileId(), deletedRows.getLongCardinality(), files.size(), content.size()));
        deletedRows.runOptimize();
        content.writeBytes(VectorFileFormat.encodeBitmap(deletedRows));
    }

    /** Call once, after at least one addVector. The result completes when the files are durable. */
    public CompletableFuture<Change.DeleteRows> finishWrite(int tableId) {
        storeContent();
        return CompletableFuture.allOf(files.toArray(CompletableFuture[]::new))
                .thenApply(_ -> new Change.DeleteRows(
                        tableId,
                        files.stream().map(CompletableFuture::resultNow).toList(),
                        entries));
    }

    private void storeContent() {
        byte[] bytes = content.toByteArray();
        content.reset();
        long fileId = fileIds.allocateFileId();
        int checksum = BlockChecksums.computeChecksum(bytes, 0, bytes.length);
        files.add(store.watchBufferedWrites(new CompletableFuture<Path>())
                .completeAsync(store::createTemporaryPath, store.getShortWriteExecutor())
                .thenCompose(path -> store.watchTemporaryFile(
                        path,
                        CompletableFuture.runAsync(() -> writeTemporaryFile(path, bytes), store.getShortWriteExecutor())
                                .thenCompose(_ ->
                                        store.storeFile(fileId, path, new WrittenFile(bytes.length, 0, checksum)))))
                .thenApply(workerNames -> new NewFile(
                        fileId, bytes.length, 0, checksum, workerNames, new ColumnMapping(Map.of()), List.of())));
    }

    private static void writeTemporaryFile(Path path, byte[] bytes) {
        try {
            Files.write(path, bytes);
        } catch (IOException e) {
            path.toFile().delete();
            throw StorageErrors.createWriteError(e);
        }
    }
}
