package io.nyala.parquet.write;

import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * A leaf column of a file that is being written.
 *
 * @param pathType the type of the table column, without the struct fields and map sides that do not lead to this leaf
 * @param fieldIndexes the index of the field on the way to this leaf in each struct and map entry
 * @param fieldPath the column's name, and the names of the fields at fieldIndexes
 * @param path the schema elements from the column down to its primitive
 */
record StoredColumn(
        DataType leafType,
        DataType pathType,
        List<Integer> fieldIndexes,
        List<String> fieldPath,
        List<SchemaElement> path) {
    boolean isList() {
        return getRepetitionLevel() > 0;
    }

    /** Returns the number of arrays and maps around the leaf. */
    int getRepetitionLevel() {
        return countElements(FieldRepetitionType.REPEATED);
    }

    /** Returns the definition level of a non-NULL scalar. */
    int getValueLevel() {
        return path.size() - countElements(FieldRepetitionType.REQUIRED);
    }

    Type getPhysicalType() {
        return path.getLast().getType();
    }

    /** Returns the PLAIN size of a value that is held in a LongVector, with 1 for the bound of a boolean. */
    int getNumberBytes() {
        return switch (getPhysicalType()) {
            case BOOLEAN -> 1;
            case INT32, FLOAT -> Integer.BYTES;
            default -> Long.BYTES;
        };
    }

    /** Converts rows of the table column to pathType. */
    Vector selectLeaf(Vector rows) {
        return fieldIndexes.isEmpty() ? rows : selectFields(rows.toFlat(), 0);
    }

    private FlatVector selectFields(FlatVector vector, int structDepth) {
        return switch (vector) {
            case ListVector lists -> lists.withElements(selectFields(lists.elements(), structDepth));
            case StructVector structs ->
                new StructVector(
                        new FlatVector[] {selectFields(structs.fields()[fieldIndexes.get(structDepth)], structDepth + 1)
                        },
                        structs.nulls(),
                        structs.size());
            default -> vector;
        };
    }

    private int countElements(FieldRepetitionType repetition) {
        int elementCount = 0;
        for (SchemaElement element : path) {
            elementCount += element.getRepetition_type() == repetition ? 1 : 0;
        }
        return elementCount;
    }
}
