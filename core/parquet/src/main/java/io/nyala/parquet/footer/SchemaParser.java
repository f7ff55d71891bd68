package io.nyala.parquet.footer;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.SchemaElement;

/** Turns the flattened schema tree of a footer into top-level columns. */
final class SchemaParser {
    private final List<SchemaElement> elements;

    private int position = 1;
    private int chunkCount;

    private SchemaParser(List<SchemaElement> elements) {
        this.elements = elements;
    }

    static FileSchema parseSchema(List<SchemaElement> elements, Map<String, String> metadata) {
        checkFormat(!elements.isEmpty(), "the schema is empty");
        SchemaParser parser = new SchemaParser(elements);
        List<FileColumn> columns = new ArrayList<>();
        Map<List<String>, Integer> fieldIdsByPath = new HashMap<>();
        for (int index = 0; index < elements.getFirst().getNum_children(); index++) {
            int chunkIndex = parser.chunkCount;
            columns.add(ColumnParser.parseColumn(parser.readSubtree(), chunkIndex, metadata, fieldIdsByPath));
        }
        List<FileColumn> markedColumns =
                SparkIntervals.markIntervals(ArrowDurations.markDurations(List.copyOf(columns), metadata), metadata);
        return new FileSchema(
                PandasIndexes.addRangeIndexes(markedColumns, metadata), parser.chunkCount, Map.copyOf(fieldIdsByPath));
    }

    /** Returns the elements of the next column in depth-first order. */
    private List<SchemaElement> readSubtree() {
        int start = position;
        for (long pendingCount = 1; pendingCount > 0; pendingCount--) {
            checkFormat(position < elements.size(), "the schema ends before its last column");
            SchemaElement element = elements.get(position++);
            pendingCount += Math.max(0, element.getNum_children());
            chunkCount += ColumnParser.isPrimitive(element) ? 1 : 0;
        }
        return elements.subList(start, position);
    }
}
