package io.nyala.coordinator.copy;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.column.Column;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.UploadStream;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the input of COPY with FORMAT parquet, which is one file, or parquet_tree, which is an UploadStream. A footer
 * is at the end of its file, so each file is first spooled to disk.
 */
public final class ParquetUploadReader implements CopyInput {
    private final InputStream input;
    private final @Nullable UploadStream tree;
    private final List<Column> columns;
    private final ParquetOptions options;
    private final UploadResources resources;
    private final EvaluationContext context;
    private volatile @Nullable ParquetRowConverter file;
    private volatile boolean isClosed;
    /** Receives and opens the next file, and gives whether there is one. Null while file may have further rows. */
    private @Nullable CompletableFuture<Boolean> openingFuture;

    private volatile String fileName = "";
    private boolean isLastFile;
    private @Nullable Batch nextBatch;

    /** The batches hold columns in order. */
    public ParquetUploadReader(
            InputStream input,
            ParquetOptions options,
            List<Column> columns,
            UploadResources resources,
            EvaluationContext context) {
        options.checkExclusions(columns);
        this.input = input;
        this.tree = options.isTree() ? new UploadStream(input) : null;
        this.options = options;
        this.columns = columns;
        this.resources = resources;
        this.context = context;
    }

    @Override
    public boolean tryPrepareBatch() {
        while (getReadableFuture().isDone()) {
            if (openingFuture == null || !Futures.awaitResult(openingFuture)) {
                return true;
            }
            openingFuture = null;
        }
        return false;
    }

    @Override
    public CompletableFuture<?> getReadableFuture() {
        if (nextBatch == null && openingFuture == null) {
            ParquetRowConverter current = file;
            try {
                nextBatch = current == null ? null : current.readBatch();
            } catch (NyalaException e) {
                throw StorageErrors.addFileName(fileName, e);
            }
            openingFuture = nextBatch == null ? openNextFileAsync() : null;
        }
        return openingFuture == null ? CompletableFuture.completedFuture(null) : openingFuture.copy();
    }

    @Override
    public boolean hasNext() {
        while (!tryPrepareBatch()) {
            Futures.awaitResult(getReadableFuture());
        }
        return nextBatch != null;
    }

    @Override
    public Batch next() {
        Batch batch = hasNext() ? nextBatch : null;
        if (batch == null) {
            throw new NoSuchElementException();
        }
        nextBatch = null;
        return batch;
    }

    @Override
    public void close() {
        isClosed = true;
        closeFile();
    }

    private CompletableFuture<Boolean> openNextFileAsync() {
        CompletableFuture<Boolean> result = resources.store().watchBufferedWrites(new CompletableFuture<>());
        return result.isDone() ? result : result.completeAsync(this::tryOpenNextFile, Thread::startVirtualThread);
    }

    private boolean tryOpenNextFile() {
        try {
            return openNextFile();
        } catch (IOException | NyalaException e) {
            throw StorageErrors.addFileName(fileName, e);
        }
    }

    private boolean openNextFile() throws IOException {
        closeFile();
        if (isLastFile) {
            return false;
        }
        UploadStream.Entry entry =
                tree == null ? new UploadStream.Entry("STDIN", UploadStream.UNTIL_END, List.of()) : tree.readEntry();
        isLastFile = tree == null || entry == null;
        if (entry == null) {
            return false;
        }
        fileName = entry.path();

        file = new ParquetRowConverter(
                UploadStream.spoolFile(input, entry, resources.store()::spoolUpload),
                entry.assignments(),
                columns,
                options,
                resources,
                context);
        if (isClosed) {
            closeFile();
        }
        return true;
    }

    private void closeFile() {
        ParquetRowConverter current = file;
        file = null;
        if (current != null) {
            current.close();
        }
    }
}
