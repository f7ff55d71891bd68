package io.nyala.parquet.encoding;

import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Selection;

/**
 * Decodes the non-NULL values of one page. Booleans and integers give a LongVector, floats a DoubleVector, the other
 * physical types a BytesVector that refers to the page's array, and dictionary ids a DictionaryVector.
 */
public interface ValueDecoder {
    Vector readValues(int count);

    /** Consumes count values, and returns those at indexes[0..selectedCount), which may repeat but not decrease. */
    Vector readSelectedValues(int count, int[] indexes, int selectedCount);

    /** Like readSelectedValues, for a selection of which isDense is true. */
    default Vector readDenseValues(Selection selection) {
        return readSelectedValues(selection.getRowCount(), selection.getRows(), selection.getSize());
    }

    /** Consumes all values of selection, and returns the selected ones in the fastest way. */
    default Vector readSelection(Selection selection) {
        if (selection.hasAllRows()) {
            return readValues(selection.getRowCount());
        }
        return selection.isDense()
                ? readDenseValues(selection)
                : readSelectedValues(selection.getRowCount(), selection.getRows(), selection.getSize());
    }

    void skipValues(int count);
}
