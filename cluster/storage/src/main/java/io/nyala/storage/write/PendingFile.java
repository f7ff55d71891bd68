package io.nyala.storage.write;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.bounds.BoundsCollector;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.parquet.write.PageCompression;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A temporary file of one partition that can take further row groups. Used by one thread at a time. */
public final class PendingFile {
    private static final Logger LOG = LoggerFactory.getLogger(PendingFile.class);

    /** A large cluster assigns whole files to workers, so even a table of a few million rows needs several. */
    private static final long TARGET_ROW_COUNT = 8L * BatchFileWriter.ROW_GROUP_ROW_COUNT;

    private static final long TARGET_SIZE_BYTES = 128L << 20;
    private static final long TARGET_FOOTER_BYTES = FooterParser.MAX_METADATA_BYTES / 4;

    private final Path path;
    private final BatchFileWriter writer;
    private final BoundsCollector bounds;
    private long rowCount;

    public PendingFile(Path path, WriteLayout layout) throws IOException {
        List<Column> columns = layout.getStoredColumns();
        bounds = new BoundsCollector(columns, layout.boundColumnIds());
        this.path = path;
        writer = new BatchFileWriter(
                path,
                columns.stream().map(Column::name).toList(),
                columns.stream().map(Column::type).toList(),
                PageCompression.LZ4);
    }

    public Path getPath() {
        return path;
    }

    public void writeBatch(Batch batch) throws IOException {
        writer.writeBatch(batch);
        bounds.addBatch(batch);
        rowCount += batch.rowCount();
    }

    void writeRowGroup(List<Batch> batches) throws IOException {
        for (Batch batch : batches) {
            writeBatch(batch);
        }
        writer.flushRowGroup();
    }

    long getMetadataBytes() {
        return writer.getMetadataBytes();
    }

    boolean isFull() {
        return rowCount >= TARGET_ROW_COUNT || writer.getWrittenBytes() >= TARGET_SIZE_BYTES || isFooterFull();
    }

    /** Whether the file should take no further rows, so that its footer stays far below the size that readers accept. */
    public boolean isFooterFull() {
        return writer.estimateFooterBytes() >= TARGET_FOOTER_BYTES;
    }

    /** Throws PROGRAM_LIMIT_EXCEEDED for a file that no scan could open. */
    public WrittenFile finishFile() throws IOException {
        WrittenFile content = writer.finishFile();
        if (writer.getFooterBytes() > FooterParser.MAX_METADATA_BYTES) {
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the footer of a data file would have %d bytes, but the limit is %d"
                                    .formatted(writer.getFooterBytes(), FooterParser.MAX_METADATA_BYTES))
                    .withHint("Use fewer struct fields, or shorter names for deeply nested ones.");
        }
        return content;
    }

    public FileAttributes getBounds() {
        return bounds.build();
    }

    public void discardFile() {
        try (writer) {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.debug("Error while discarding {}", path, e);
        }
    }
}
