package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.MemoryInput;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.parquet.write.PageCompression;
import io.nyala.storage.importing.ColumnMatcher;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.orc.FileOrcDataSource;
import io.trino.orc.OrcColumn;
import io.trino.orc.OrcDataSource;
import io.trino.orc.OrcPredicate;
import io.trino.orc.OrcReader;
import io.trino.orc.OrcReaderOptions;
import io.trino.orc.OrcRecordReader;
import io.trino.orc.metadata.CalendarKind;
import io.trino.orc.metadata.Footer;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.joda.time.DateTimeZone;

/** Converts an ORC file to Parquet, which the server then loads by its usual rules. */
final class OrcConverter {
    private static final List<String> TRANSACTIONAL_NAMES =
            List.of("operation", "originalTransaction", "bucket", "rowId", "currentTransaction", "row");

    private OrcConverter() {}

    /** Returns the schema that convertFile writes. */
    static FileSchema readSchema(Path path) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        convertFile(path, bytes, false, Set.of(), true);
        return FooterParser.readFooter(new MemoryInput(bytes.toByteArray())).schema();
    }

    /**
     * Closes output.
     *
     * @param excludedNames the columns that are written as NULL
     */
    static void convertFile(
            Path path, OutputStream output, boolean includesRows, Set<String> excludedNames, boolean allowsRounding)
            throws IOException {
        OrcReaderOptions options = new OrcReaderOptions().withReadLegacyShortZoneId(true);
        try (output;
                OrcDataSource source = new FileOrcDataSource(path.toFile(), options);
                // The library closes the source of a small file once it has read it.
                OrcDataSource secondarySource = new FileOrcDataSource(path.toFile(), options)) {
            OrcReader reader =
                    OrcReader.createOrcReader(source, options).orElseThrow(() -> new EOFException("it is empty"));
            List<OrcColumn> columns = reader.getRootColumn().getNestedColumns();
            if (reader.getColumnNames().equals(TRANSACTIONAL_NAMES)
                    || columns.stream()
                            .anyMatch(column -> column.getAttributes().containsKey("iceberg.id")
                                    || column.getColumnName().matches("_VALUE_KIND|_hoodie_commit_time"))) {
                throw new NyalaException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "it belongs to an Iceberg, Paimon, Hudi or transactional Hive table, whose files may contain deleted or uncommitted rows")
                        .withHint("Export the table's current rows, and load those.");
            }
            OrcSecondaryStreams streams = new OrcSecondaryStreams(secondarySource, reader, options);
            List<OrcColumns.Conversion> conversions = columns.stream()
                    .map(new OrcColumns(
                            streams,
                            reader.getFooter().getWriterId().orElse(OrcColumns.JAVA_WRITER_ID),
                            hasHybridCalendar(reader.getFooter()),
                            allowsRounding)::createConversion)
                    .toList();
            BatchFileWriter writer = new BatchFileWriter(
                    output,
                    reader.getColumnNames(),
                    conversions.stream().map(OrcColumns.Conversion::type).toList(),
                    PageCompression.SNAPPY);
            if (includesRows) {
                try (OrcRecordReader rows = reader.createRecordReader(
                        conversions.stream()
                                .map(OrcColumns.Conversion::readColumn)
                                .toList(),
                        conversions.stream()
                                .map(OrcColumns.Conversion::readType)
                                .toList(),
                        false,
                        OrcPredicate.TRUE,
                        DateTimeZone.UTC,
                        AggregatedMemoryContext.newSimpleAggregatedMemoryContext(),
                        OrcReader.INITIAL_BATCH_SIZE,
                        OrcConverter::convertError)) {
                    for (SourcePage page = rows.nextPage(); page != null; page = rows.nextPage()) {
                        streams.startPage(page.getPositionCount());
                        writer.writeBatch(convertPage(page, reader.getColumnNames(), excludedNames, conversions));
                    }
                }
            }
            writer.finishFile();
        } catch (IOException | RuntimeException e) {
            throw convertError(e);
        }
    }

    /** Of the writers that record no calendar, only the Java one used the hybrid calendar. */
    private static boolean hasHybridCalendar(Footer footer) {
        return footer.getCalendar() == CalendarKind.UNKNOWN_CALENDAR
                ? footer.getWriterId().orElse(OrcColumns.JAVA_WRITER_ID) == OrcColumns.JAVA_WRITER_ID
                : footer.getCalendar() == CalendarKind.JULIAN_GREGORIAN;
    }

    private static Batch convertPage(
            SourcePage page, List<String> names, Set<String> excludedNames, List<OrcColumns.Conversion> conversions) {
        Vector[] vectors = new Vector[conversions.size()];
        for (int index = 0; index < vectors.length; index++) {
            if (excludedNames.contains(names.get(index))) {
                vectors[index] = ConstantVector.of(conversions.get(index).type(), null, page.getPositionCount());
                continue;
            }
            Block block = page.getBlock(index);
            VectorBuilder values = VectorBuilder.create(conversions.get(index).type(), page.getPositionCount());
            try {
                for (int position = 0; position < page.getPositionCount(); position++) {
                    values.appendValue(conversions.get(index).readValue(block, position));
                }
            } catch (NyalaException e) {
                throw ColumnMatcher.addColumnName(names.get(index), e);
            }
            vectors[index] = values.build();
        }
        return new Batch(vectors, page.getPositionCount());
    }

    private static NyalaException convertError(Exception error) {
        return error instanceof NyalaException known
                ? known
                : new NyalaException(
                        SqlState.BAD_COPY_FILE_FORMAT,
                        "its content is ORC, but cannot be converted: " + error.getMessage(),
                        error);
    }
}
