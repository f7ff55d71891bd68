package io.nyala.parquet.footer;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.FormatExtensions;
import io.nyala.parquet.footer.FileColumn.ScalarType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/** Turns the flattened schema tree of a footer into top-level columns. */
final class SchemaParser {
    private final List<SchemaElement> elements;
    private final Map<String, String> metadata;
    private int position = 1;
    private int chunkCount;

    private SchemaParser(List<SchemaElement> elements, Map<String, String> metadata) {
        this.elements = elements;
        this.metadata = metadata;
    }

    static FileSchema parseSchema(List<SchemaElement> elements, Map<String, String> metadata) {
        checkFormat(!elements.isEmpty(), "the schema is empty");
        SchemaParser parser = new SchemaParser(elements, metadata);
        List<FileColumn> columns = new ArrayList<>();
        for (int index = 0; index < elements.getFirst().getNum_children(); index++) {
            int chunkIndex = parser.chunkCount;
            columns.add(parser.createColumn(parser.readSubtree(), chunkIndex));
        }
        return new FileSchema(List.copyOf(columns), parser.chunkCount);
    }

    /** Returns the elements of the next column in depth-first order. */
    private List<SchemaElement> readSubtree() {
        int start = position;
        for (long pendingCount = 1; pendingCount > 0; pendingCount--) {
            checkFormat(position < elements.size(), "the schema ends before its last column");
            SchemaElement element = elements.get(position++);
            pendingCount += Math.max(0, element.getNum_children());
            chunkCount += isPrimitive(element) ? 1 : 0;
        }
        return elements.subList(start, position);
    }

    private FileColumn createColumn(List<SchemaElement> path, int chunkIndex) {
        String name = path.getFirst().getName();
        if (!isPrimitive(path.getLast()) || !(path.size() == 1 || isListOfScalars(path))) {
            return new FileColumn.Unsupported(name, describeGroup(path.getFirst()));
        }
        ScalarType scalar =
                LogicalTypes.resolveType(path.getLast(), metadata.get(FormatExtensions.ENCODING_KEY_PREFIX + name));
        if (scalar == null) {
            return new FileColumn.Unsupported(
                    name,
                    "%s annotated as %s"
                            .formatted(path.getLast().getType(), path.getLast().getConverted_type()));
        }
        int valueLevel = 0;
        int elementLevel = 0;
        for (SchemaElement element : path) {
            valueLevel += isRepeated(element) || element.getRepetition_type() == FieldRepetitionType.OPTIONAL ? 1 : 0;
            elementLevel = isRepeated(element) ? valueLevel : elementLevel;
        }
        return new FileColumn.Supported(
                name, chunkIndex, CalendarMarkers.applyMarkers(scalar, metadata), valueLevel, elementLevel);
    }

    /** Accepts the standard three levels and the older two, by the format's backward-compatibility rules. */
    private static boolean isListOfScalars(List<SchemaElement> path) {
        SchemaElement list = path.getFirst();
        if (!isList(list) || isRepeated(list) || list.getNum_children() != 1 || !isRepeated(path.get(1))) {
            return false;
        }
        String repeatedName = path.get(1).getName();
        boolean isStructElement = repeatedName.equals("array") || repeatedName.equals(list.getName() + "_tuple");
        return path.size() == 2 || (path.size() == 3 && !isStructElement && !isRepeated(path.getLast()));
    }

    private static String describeGroup(SchemaElement group) {
        if (isList(group)) {
            return "a list of nested values";
        }
        boolean isMap = group.getConverted_type() == ConvertedType.MAP
                || group.getConverted_type() == ConvertedType.MAP_KEY_VALUE
                || (group.isSetLogicalType() && group.getLogicalType().isSetMAP());
        return isMap ? "a map" : "a struct";
    }

    private static boolean isList(SchemaElement element) {
        return element.getConverted_type() == ConvertedType.LIST
                || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
    }

    private static boolean isPrimitive(SchemaElement element) {
        return element.getNum_children() <= 0 && element.isSetType();
    }

    private static boolean isRepeated(SchemaElement element) {
        return element.getRepetition_type() == FieldRepetitionType.REPEATED;
    }
}
