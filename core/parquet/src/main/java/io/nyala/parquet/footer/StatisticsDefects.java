package io.nyala.parquet.footer;

import java.util.List;
import java.util.regex.Pattern;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** The statistics that some writers get wrong, although they look consistent. They count as absent. */
final class StatisticsDefects {
    /** Before version 6, Arrow counts no NULL of a dictionary array. Before 11, it omits the later dictionaries of a chunk. */
    private static final Pattern EARLY_ARROW = Pattern.compile("parquet-cpp(-arrow)? version (\\d|10)\\.");

    private final boolean[] hasWrongBounds;
    private final boolean[] mayOmitNulls;

    StatisticsDefects(FileMetaData metadata) {
        String writerName = String.valueOf(metadata.getCreated_by());
        boolean isEarlyArrow = EARLY_ARROW.matcher(writerName).lookingAt();
        List<SchemaElement> elements = metadata.getSchema();
        hasWrongBounds = new boolean[elements.size()];
        mayOmitNulls = new boolean[elements.size()];
        int chunkIndex = 0;
        int pendingFieldCount = 0;
        for (SchemaElement element : elements.subList(1, elements.size())) {
            boolean isNested = pendingFieldCount > 0;
            pendingFieldCount += Math.max(0, element.getNum_children()) - (isNested ? 1 : 0);
            if (ColumnParser.isPrimitive(element)) {
                boolean mayBeDictionary = isEarlyArrow && element.getType() == Type.BYTE_ARRAY;
                boolean hasUnknownOrder =
                        element.isSetLogicalType() && !element.getLogicalType().isSet();
                hasWrongBounds[chunkIndex] = mayBeDictionary
                        || hasUnknownOrder
                        || (writerName.startsWith("Parquet.Net") && isTimestamp(element))
                        || (writerName.startsWith("Polars") && hasWrongPolarsBounds(element));
                // A required field is NULL where its struct is, which Arrow does not count for a dictionary array.
                mayOmitNulls[chunkIndex] = mayBeDictionary
                        || (isNested
                                && element.getRepetition_type() == FieldRepetitionType.REQUIRED
                                && !writerName.startsWith("nyala "));
                chunkIndex++;
            }
        }
    }

    boolean hasWrongBounds(int chunkIndex) {
        return hasWrongBounds[chunkIndex];
    }

    /** Returns -1 if it is unknown. */
    long getNullCount(int chunkIndex, Statistics statistics) {
        return !statistics.isSetNull_count() || (mayOmitNulls[chunkIndex] && statistics.getNull_count() == 0)
                ? -1
                : statistics.getNull_count();
    }

    /** The bounds of a chunk of floats omit each page that has a NaN. Those of Int128, which is fixed bytes, are wrong too. */
    private static boolean hasWrongPolarsBounds(SchemaElement element) {
        return element.getType() == Type.FLOAT
                || element.getType() == Type.DOUBLE
                || (element.getType() == Type.FIXED_LEN_BYTE_ARRAY
                        && !element.isSetLogicalType()
                        && !element.isSetConverted_type());
    }

    private static boolean isTimestamp(SchemaElement element) {
        return (element.isSetLogicalType() && element.getLogicalType().isSetTIMESTAMP())
                || element.getConverted_type() == ConvertedType.TIMESTAMP_MILLIS
                || element.getConverted_type() == ConvertedType.TIMESTAMP_MICROS;
    }
}
