package io.nyala.parquet.footer;

import io.nyala.parquet.FormatExtensions;
import io.nyala.parquet.footer.FileColumn.Leaf;
import io.nyala.parquet.footer.FileColumn.Repeated;
import io.nyala.parquet.footer.FileColumn.ScalarType;
import io.nyala.parquet.footer.FileColumn.Struct;
import io.nyala.parquet.footer.FileColumn.Supported;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;

/** Interprets the schema elements of one top-level column, by the format's rules for current and older layouts. */
final class ColumnParser {
    private static final List<String> ENTRY_FIELD_NAMES = List.of("key", "value");

    /**
     * What the ancestors of an element add up to.
     *
     * @param fieldPath as in FormatExtensions.getEncodingKey
     * @param depth the number of structs, lists and maps
     */
    private record Ancestry(List<String> fieldPath, int definitionLevel, int repetitionLevel, int depth) {
        Ancestry enterOptional() {
            return new Ancestry(fieldPath, definitionLevel + 1, repetitionLevel, depth);
        }

        Ancestry enterList() {
            return new Ancestry(fieldPath, definitionLevel + 1, repetitionLevel + 1, depth + 1);
        }

        Ancestry enterField(String name, int addedDepth) {
            return new Ancestry(
                    Stream.concat(fieldPath.stream(), Stream.of(name)).toList(),
                    definitionLevel,
                    repetitionLevel,
                    depth + addedDepth);
        }
    }

    /** The message completes "the column is ...". */
    private static final class UnsupportedColumnException extends Exception {
        private static final long serialVersionUID = 1;

        UnsupportedColumnException(String description) {
            super(description);
        }
    }

    private final List<SchemaElement> elements;
    private final Map<String, String> metadata;
    private final Map<List<String>, Integer> fieldIdsByPath;
    private int position;
    private int nextChunkIndex;

    private ColumnParser(
            List<SchemaElement> elements,
            int firstChunkIndex,
            Map<String, String> metadata,
            Map<List<String>, Integer> fieldIdsByPath) {
        this.elements = elements;
        this.metadata = metadata;
        this.fieldIdsByPath = fieldIdsByPath;
        nextChunkIndex = firstChunkIndex;
    }

    /** @param elements one complete subtree in depth-first order */
    static FileColumn parseColumn(
            List<SchemaElement> elements,
            int firstChunkIndex,
            Map<String, String> metadata,
            Map<List<String>, Integer> fieldIdsByPath) {
        String name = elements.getFirst().getName();
        try {
            return new ColumnParser(elements, firstChunkIndex, metadata, fieldIdsByPath)
                    .readField(new Ancestry(List.of(name), 0, 0, 0));
        } catch (UnsupportedColumnException e) {
            return new FileColumn.Unsupported(name, String.valueOf(e.getMessage()));
        }
    }

    static boolean isPrimitive(SchemaElement element) {
        return element.getNum_children() <= 0 && element.isSetType();
    }

    /** A repeated field outside a LIST or MAP is a list that is never NULL. */
    private Supported readField(Ancestry ancestry) throws UnsupportedColumnException {
        SchemaElement element = elements.get(position);
        if (element.isSetField_id() && element.getField_id() >= 0) {
            fieldIdsByPath.putIfAbsent(ancestry.fieldPath, element.getField_id());
        }
        if (isRepeated(element)) {
            return new Repeated(element.getName(), ancestry.definitionLevel, false, readValue(ancestry.enterList()));
        }
        return readValue(
                element.getRepetition_type() == FieldRepetitionType.OPTIONAL ? ancestry.enterOptional() : ancestry);
    }

    /** Reads the next element, whose repetition ancestry already includes. */
    private Supported readValue(Ancestry ancestry) throws UnsupportedColumnException {
        checkSupported(
                ancestry.depth <= DataType.MAX_NESTING_DEPTH,
                "nested more than " + DataType.MAX_NESTING_DEPTH + " levels deep");
        SchemaElement element = elements.get(position++);
        if (isPrimitive(element)) {
            return createLeaf(element, ancestry);
        }
        checkSupported(element.getNum_children() > 0, "a group without fields");
        boolean hasOneRepeatedChild = element.getNum_children() == 1 && isRepeated(elements.get(position));
        ConvertedType annotation = element.getConverted_type();
        if (element.isSetLogicalType()) {
            LogicalType type = element.getLogicalType();
            checkSupported(type.isSetLIST() || type.isSetMAP(), "a group annotated as " + type.getSetField());
            annotation = type.isSetLIST() ? ConvertedType.LIST : ConvertedType.MAP;
        }
        if (annotation == ConvertedType.LIST) {
            checkSupported(hasOneRepeatedChild, "a malformed list");
            return new Repeated(
                    element.getName(),
                    ancestry.definitionLevel,
                    false,
                    readListElement(element.getName(), ancestry.enterList()));
        } else if (annotation == ConvertedType.MAP
                || (annotation == ConvertedType.MAP_KEY_VALUE && hasOneRepeatedChild)) {
            checkSupported(hasOneRepeatedChild, "a malformed map");
            return readMap(element.getName(), ancestry);
        }
        return readStruct(element, ancestry);
    }

    /** In the older layouts the repeated field is itself the element. */
    private Supported readListElement(String listName, Ancestry ancestry) throws UnsupportedColumnException {
        SchemaElement repeated = elements.get(position);
        if (repeated.getNum_children() != 1
                || isRepeated(elements.get(position + 1))
                || repeated.getName().equals("array")
                || repeated.getName().equals(listName + "_tuple")) {
            return readValue(ancestry);
        }
        position++;
        return readField(ancestry);
    }

    /** A map without values is a list of its keys. One whose keys no SQL map can have is a list of its entries. */
    private Supported readMap(String name, Ancestry ancestry) throws UnsupportedColumnException {
        SchemaElement entry = elements.get(position++);
        Ancestry entryAncestry = ancestry.enterList();
        if (entry.getNum_children() == 1) {
            return new Repeated(name, ancestry.definitionLevel, false, readField(entryAncestry));
        }
        checkSupported(entry.getNum_children() == 2, "a malformed map");
        SchemaElement keyElement = elements.get(position);
        Ancestry keyAncestry = entryAncestry.enterField("key", 0);
        boolean isMap = isPrimitive(keyElement)
                && !isRepeated(keyElement)
                && resolveScalar(keyElement, keyAncestry).type().canBeMapKey();
        List<Supported> sides = new ArrayList<>();
        for (String side : ENTRY_FIELD_NAMES) {
            sides.add(readField(entryAncestry.enterField(side, isMap ? 0 : 1)));
        }
        return new Repeated(
                name,
                ancestry.definitionLevel,
                isMap,
                new Struct(entry.getName(), entryAncestry.definitionLevel, ENTRY_FIELD_NAMES, List.copyOf(sides)));
    }

    private Struct readStruct(SchemaElement group, Ancestry ancestry) throws UnsupportedColumnException {
        checkSupported(
                group.getNum_children() <= DataType.MAX_FIELD_COUNT,
                "a struct with more than " + DataType.MAX_FIELD_COUNT + " fields");
        List<Supported> fields = new ArrayList<>();
        for (int index = 0; index < group.getNum_children(); index++) {
            fields.add(readField(ancestry.enterField(elements.get(position).getName(), 1)));
        }
        List<String> names = fields.stream().map(Supported::name).toList();
        String repeatedName = Names.findRepeatedName(names);
        checkSupported(repeatedName == null, "a struct with two fields named \"" + repeatedName + "\"");
        checkSupported(
                names.stream().noneMatch(name -> name.isEmpty() || name.indexOf(0) >= 0),
                "a struct with a field name that is empty or has a zero byte");
        return new Struct(group.getName(), ancestry.definitionLevel, names, List.copyOf(fields));
    }

    private Leaf createLeaf(SchemaElement element, Ancestry ancestry) throws UnsupportedColumnException {
        ScalarType scalar = CalendarMarkers.applyMarkers(resolveScalar(element, ancestry), metadata);
        return new Leaf(
                element.getName(), nextChunkIndex++, scalar, ancestry.definitionLevel, ancestry.repetitionLevel);
    }

    private ScalarType resolveScalar(SchemaElement element, Ancestry ancestry) throws UnsupportedColumnException {
        ScalarType scalar =
                LogicalTypes.resolveType(element, metadata.get(FormatExtensions.getEncodingKey(ancestry.fieldPath)));
        if (scalar == null) {
            throw new UnsupportedColumnException((ancestry.depth == 0 ? "" : "nested around ") + element.getType()
                    + " annotated as " + element.getConverted_type());
        }
        return scalar;
    }

    private static boolean isRepeated(SchemaElement element) {
        return element.getRepetition_type() == FieldRepetitionType.REPEATED;
    }

    private static void checkSupported(boolean isSupported, String description) throws UnsupportedColumnException {
        if (!isSupported) {
            throw new UnsupportedColumnException(description);
        }
    }
}
