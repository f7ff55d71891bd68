package io.nyala.parquet.footer;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import com.github.benmanes.caffeine.cache.Interner;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.FormatExtensions;
import io.nyala.parquet.ParquetInput;
import io.nyala.vector.LittleEndian;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Reads and validates the footer of a file. */
public final class FooterParser {
    private static final int MAGIC = 0x31524150; // "PAR1"
    private static final int ENCRYPTED_MAGIC = 0x45524150; // "PARE"
    static final int TAIL_BYTES = 8;
    public static final int MAX_METADATA_BYTES = 64 << 20;
    private static final int MAX_BOUND_BYTES = 128;
    private static final Interner<FileSchema> SCHEMAS = Interner.newWeakInterner();
    private static final Interner<FileOrigin> ORIGINS = Interner.newWeakInterner();

    /** Nyala, and DuckDB from 1.3 to 2.0, write no bounds for values that include NaN. The format lets writers skip NaN instead. */
    private static final Pattern WRITERS_WITHOUT_NAN_BOUNDS =
            Pattern.compile("nyala version |DuckDB version v(1\\.[3-9]|2\\.0)\\.");

    private final FileMetaData metadata;
    private final FileSchema schema;
    private final FileOrigin origin;
    private final StatisticsDefects defects;
    private final long dataEnd;
    private final boolean boundsExcludeNaN;
    private final boolean usesBloomFilters;
    private final boolean isWrittenByNyala;

    /** Whether each chunk's column has signed integers or floats, for which the deprecated bounds are right. */
    private final boolean[] hasSignedOrder;

    private FooterParser(FileMetaData metadata, long dataEnd, boolean usesBloomFilters) {
        this.usesBloomFilters = usesBloomFilters;
        this.metadata = metadata;
        this.dataEnd = dataEnd;
        isWrittenByNyala =
                metadata.isSetCreated_by() && metadata.getCreated_by().startsWith("nyala ");
        boundsExcludeNaN = metadata.isSetCreated_by()
                && WRITERS_WITHOUT_NAN_BOUNDS.matcher(metadata.getCreated_by()).lookingAt();
        Map<String, String> keyValues = readKeyValues(metadata);
        schema = SCHEMAS.intern(SchemaParser.parseSchema(metadata.getSchema(), keyValues));
        origin = ORIGINS.intern(FileOrigin.parseOrigin(metadata, keyValues));
        defects = new StatisticsDefects(metadata);
        hasSignedOrder = new boolean[schema.chunkCount()];
        for (FileColumn column : schema.columns()) {
            if (column instanceof FileColumn.Supported supported) {
                supported.listLeaves().forEach(leaf -> hasSignedOrder[leaf.chunkIndex()] = isSigned(leaf.scalar()));
            }
        }
    }

    public static ParquetFooter readFooter(ParquetInput input) {
        return readFooter(input, true);
    }

    public static ParquetFooter readFooter(ParquetInput input, boolean usesBloomFilters) {
        ByteWindow window = new ByteWindow();
        return parseFooter(input, window, readLength(input, window), usesBloomFilters);
    }

    /** Returns the size of the footer in bytes. */
    static int readLength(ParquetInput input, ByteWindow window) {
        long tailPosition = input.getSizeBytes() - TAIL_BYTES;
        checkFormat(tailPosition >= Integer.BYTES, "it is shorter than the smallest Parquet file");
        input.loadWindow(window, tailPosition, TAIL_BYTES);
        int length = LittleEndian.getInt(window.getBytes(), window.getIndex(tailPosition));
        int magic = LittleEndian.getInt(window.getBytes(), window.getIndex(tailPosition) + Integer.BYTES);
        checkUnencrypted(magic == ENCRYPTED_MAGIC);
        checkFormat(magic == MAGIC, "it does not end with \"PAR1\", so it is truncated or has another format");
        checkFormat(length > 0 && length <= tailPosition - Integer.BYTES, "the footer is longer than the file");
        checkFormat(length <= MAX_METADATA_BYTES, "the footer exceeds 64 MiB");
        return length;
    }

    static ParquetFooter parseFooter(ParquetInput input, ByteWindow window, int length, boolean usesBloomFilters) {
        long position = input.getSizeBytes() - TAIL_BYTES - length;
        if (!window.containsRange(position, length)) {
            input.loadWindow(window, position, length);
        }
        FileMetaData metadata = new FileMetaData();
        ThriftReader.parseStructure(metadata, window.getBytes(), window.getIndex(position), length);
        checkUnencrypted(metadata.isSetEncryption_algorithm());
        return new FooterParser(metadata, position, usesBloomFilters).createFooter();
    }

    private static boolean isSigned(FileColumn.ScalarType scalar) {
        return scalar.physicalType() != Type.BYTE_ARRAY
                && scalar.physicalType() != Type.FIXED_LEN_BYTE_ARRAY
                && scalar.format() != PhysicalFormat.UNSIGNED_32
                && scalar.format() != PhysicalFormat.UNSIGNED_64;
    }

    private static void checkUnencrypted(boolean isEncrypted) {
        if (isEncrypted) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "encrypted Parquet files are not supported");
        }
    }

    private static Map<String, String> readKeyValues(FileMetaData metadata) {
        Map<String, String> values = new HashMap<>();
        for (KeyValue entry :
                metadata.isSetKey_value_metadata() ? metadata.getKey_value_metadata() : List.<KeyValue>of()) {
            values.put(entry.getKey(), entry.getValue());
        }
        String version = values.getOrDefault(FormatExtensions.VERSION_KEY, FormatExtensions.VERSION);
        if (!FormatExtensions.VERSION.equals(version)) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the data file has format version %s, and this build reads version %s"
                            .formatted(version, FormatExtensions.VERSION));
        }
        return values;
    }

    private ParquetFooter createFooter() {
        List<RowGroup> rowGroups = new ArrayList<>();
        for (org.apache.parquet.format.RowGroup group : metadata.getRow_groups()) {
            checkFormat(
                    group.getNum_rows() >= 0 && group.getNum_rows() < Integer.MAX_VALUE,
                    "a row group's row count is negative or exceeds 31 bits");
            if (group.getNum_rows() > 0) {
                checkFormat(group.getColumnsSize() == schema.chunkCount(), "a row group does not match the schema");
                ColumnChunk[] chunks = new ColumnChunk[schema.chunkCount()];
                for (int index = 0; index < chunks.length; index++) {
                    chunks[index] = createChunk(group.getColumns().get(index), index);
                }
                rowGroups.add(new RowGroup((int) group.getNum_rows(), List.of(chunks), isWrittenByNyala));
            }
        }
        return new ParquetFooter(schema, List.copyOf(rowGroups), isWrittenByNyala, origin);
    }

    private ColumnChunk createChunk(org.apache.parquet.format.ColumnChunk chunk, int chunkIndex) {
        checkFormat(chunk.isSetMeta_data(), "a column chunk has no metadata");
        checkFormat(!chunk.isSetFile_path() || chunk.getFile_path().isEmpty(), "a column chunk is in another file");
        ColumnMetaData column = chunk.getMeta_data();
        long dictionaryPosition = column.getDictionary_page_offset();
        long position = dictionaryPosition > 0
                ? Math.min(dictionaryPosition, column.getData_page_offset())
                : column.getData_page_offset();
        checkFormat(isInFile(position, column.getTotal_compressed_size()), "a column chunk lies outside the file");
        Statistics statistics = column.isSetStatistics() ? column.getStatistics() : new Statistics();
        // An order that this release does not know is an empty union.
        boolean hasKnownOrder = !defects.hasWrongBounds(chunkIndex)
                && (chunkIndex < metadata.getColumn_ordersSize()
                        ? metadata.getColumn_orders().get(chunkIndex).isSet()
                        : hasSignedOrder[chunkIndex]);
        boolean hasBounds = hasKnownOrder && statistics.isSetMin_value() && statistics.isSetMax_value();
        boolean hasOldBounds = !defects.hasWrongBounds(chunkIndex)
                && hasSignedOrder[chunkIndex]
                && statistics.isSetMin()
                && statistics.isSetMax();
        boolean hasOffsetIndex = isInFile(chunk.getOffset_index_offset(), chunk.getOffset_index_length())
                && chunk.getOffset_index_length() <= MAX_METADATA_BYTES;
        boolean hasIndex = hasKnownOrder
                && hasOffsetIndex
                && isInFile(chunk.getColumn_index_offset(), chunk.getColumn_index_length())
                && chunk.getColumn_index_length() <= MAX_METADATA_BYTES;
        return new ColumnChunk(
                position,
                column.getTotal_compressed_size(),
                column.getTotal_uncompressed_size(),
                Math.clamp(column.getNum_values(), 0, 1L << 48),
                column.getCodec(),
                defects.getNullCount(chunkIndex, statistics),
                hasBounds || hasOldBounds
                        ? limitBound(hasBounds ? statistics.getMin_value() : statistics.getMin())
                        : null,
                hasBounds || hasOldBounds
                        ? limitBound(hasBounds ? statistics.getMax_value() : statistics.getMax())
                        : null,
                boundsExcludeNaN,
                chunk.getColumn_index_offset(),
                hasIndex ? chunk.getColumn_index_length() : 0,
                chunk.getOffset_index_offset(),
                hasOffsetIndex ? chunk.getOffset_index_length() : 0,
                usesBloomFilters && isInFile(column.getBloom_filter_offset(), 1)
                        ? new BloomFilterLocation(
                                column.getBloom_filter_offset(),
                                isWrittenByNyala
                                                && isInFile(
                                                        column.getBloom_filter_offset(),
                                                        column.getBloom_filter_length())
                                        ? column.getBloom_filter_length()
                                        : 0)
                        : null);
    }

    private boolean isInFile(long position, long length) {
        return position > 0 && length > 0 && length <= dataEnd - position;
    }

    private static byte @Nullable [] limitBound(byte[] bound) {
        return bound.length <= MAX_BOUND_BYTES ? bound : null;
    }
}
