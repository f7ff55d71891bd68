package io.nyala.parquet.write;

import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.StructVector;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/**
 * Derives the repetition and definition levels of one leaf from nested vectors. It starts with one entry per row, and
 * makes one pass over the entries for each schema element above the leaf.
 */
final class LevelShredder {
    private FlatVector vector;
    /** The row of vector for each entry, or -1 if the entry has ended at a NULL or at an empty list. */
    private int[] indexes;

    private long[] repetitionLevels;
    private long[] definitionLevels;
    private int listDepth;

    /** @param rows each struct in it has one field */
    LevelShredder(FlatVector rows) {
        vector = rows;
        indexes = RowRanges.getRange(0, rows.size());
        repetitionLevels = new long[rows.size()];
        definitionLevels = new long[rows.size()];
    }

    PageContent createPage(StoredColumn column) {
        int rowCount = vector.size();
        for (SchemaElement element : column.path()) {
            if (element.getRepetition_type() == FieldRepetitionType.OPTIONAL) {
                endNullEntries();
            }
            if (element.getRepetition_type() != FieldRepetitionType.REPEATED) {
                enterContainer(element.getConverted_type() == ConvertedType.MAP);
            }
        }
        int valueCount = 0;
        for (int index : indexes) {
            indexes[valueCount] = index;
            valueCount += index < 0 ? 0 : 1;
        }
        return new PageContent(
                rowCount,
                indexes.length,
                repetitionLevels,
                definitionLevels,
                PageContent.toPhysical(column.leafType(), vector.gatherRows(indexes, valueCount)));
    }

    /** Moves from a list to its elements, from a map to its keys or values, or from a struct to its field. */
    private void enterContainer(boolean isMap) {
        if (vector instanceof ListVector lists) {
            expandEntries(lists);
            vector = isMap ? ((StructVector) lists.elements()).fields()[0] : lists.elements();
        } else if (vector instanceof StructVector structs) {
            vector = structs.fields()[0];
        }
    }

    private void endNullEntries() {
        boolean[] nulls = vector.nulls();
        for (int entry = 0; entry < indexes.length; entry++) {
            boolean isDefined = indexes[entry] >= 0 && (nulls == null || !nulls[indexes[entry]]);
            definitionLevels[entry] += isDefined ? 1 : 0;
            indexes[entry] = isDefined ? indexes[entry] : -1;
        }
    }

    /** Replaces each entry whose list has elements by one entry per element. */
    private void expandEntries(ListVector lists) {
        listDepth++;
        int entryCount = 0;
        for (int index : indexes) {
            entryCount += index < 0 ? 1 : Math.max(1, lists.lengths()[index]);
        }
        int[] newIndexes = new int[entryCount];
        long[] newRepetitionLevels = new long[entryCount];
        long[] newDefinitionLevels = new long[entryCount];
        for (int entry = 0, position = 0; entry < indexes.length; entry++) {
            int length = indexes[entry] < 0 ? 0 : lists.lengths()[indexes[entry]];
            for (int offset = 0; offset < Math.max(1, length); offset++, position++) {
                newIndexes[position] = length == 0 ? -1 : lists.starts()[indexes[entry]] + offset;
                newRepetitionLevels[position] = offset == 0 ? repetitionLevels[entry] : listDepth;
                newDefinitionLevels[position] = definitionLevels[entry] + Math.min(length, 1);
            }
        }
        indexes = newIndexes;
        repetitionLevels = newRepetitionLevels;
        definitionLevels = newDefinitionLevels;
    }
}
