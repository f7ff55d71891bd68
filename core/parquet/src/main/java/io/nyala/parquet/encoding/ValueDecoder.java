package io.nyala.parquet.encoding;

import io.nyala.vector.Vector;

/**
 * Decodes the non-NULL values of one page. Booleans and integers give a LongVector, floats a DoubleVector, the other
 * physical types a BytesVector that refers to the page's array, and dictionary ids a DictionaryVector.
 */
public interface ValueDecoder {
    Vector readValues(int count);

    /** Consumes count values, and returns those at indexes[0..selectedCount), which may repeat but not decrease. */
    Vector readSelectedValues(int count, int[] indexes, int selectedCount);

    void skipValues(int count);
}
