package io.nyala.coordinator.copy;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.Column;
import io.nyala.storage.FileStore;
import io.nyala.storage.StorageErrors;
import io.nyala.storage.external.UploadStream;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the input of COPY with FORMAT parquet, which is one file, or parquet_tree, which is an UploadStream. A footer
 * is at the end of its file, so each file is first spooled to disk.
 */
public final class ParquetUploadReader implements Iterator<Batch>, AutoCloseable {
    private final InputStream input;
    private final @Nullable UploadStream tree;
    private final List<Column> columns;
    private final ParquetOptions options;
    private final FileStore store;
    private final EvaluationContext context;
    private volatile @Nullable ParquetRowConverter file;
    private volatile boolean isClosed;
    private String fileName = "";
    private boolean isLastFile;
    private @Nullable Batch nextBatch;

    /** The batches hold columns in order. */
    public ParquetUploadReader(
            InputStream input,
            ParquetOptions options,
            List<Column> columns,
            FileStore store,
            EvaluationContext context) {
        this.input = input;
        this.tree = options.isTree() ? new UploadStream(input) : null;
        this.options = options;
        this.columns = columns;
        this.store = store;
        this.context = context;
    }

    @Override
    public boolean hasNext() {
        try {
            while (nextBatch == null) {
                ParquetRowConverter current = file;
                nextBatch = current == null ? null : current.readBatch();
                if (nextBatch == null && !openNextFile()) {
                    return false;
                }
            }
            return true;
        } catch (IOException | NyalaException e) {
            throw StorageErrors.addFileName(fileName, e);
        }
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

    /** May be called while another thread is still reading. */
    @Override
    public void close() {
        isClosed = true;
        closeFile();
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
        Path path = store.createTemporaryPath();
        file = new ParquetRowConverter(
                UploadStream.spoolFile(input, entry, path), entry.assignments(), columns, options, context);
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
