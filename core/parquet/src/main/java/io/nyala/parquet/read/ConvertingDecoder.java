package io.nyala.parquet.read;

import io.nyala.parquet.encoding.ValueDecoder;
import io.nyala.vector.FlatVector;
import io.nyala.vector.kernel.Selection;

/** Returns the values of a page without a dictionary in the table's type. */
record ConvertingDecoder(ValueDecoder physicalValues, ValueConverter converter) implements ValueDecoder {
    @Override
    public FlatVector readValues(int count) {
        return converter.convertValues(physicalValues.readValues(count).toFlat());
    }

    @Override
    public FlatVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        return converter.convertValues(
                physicalValues.readSelectedValues(count, indexes, selectedCount).toFlat());
    }

    @Override
    public FlatVector readDenseValues(Selection selection) {
        return converter.convertValues(physicalValues.readDenseValues(selection).toFlat());
    }

    @Override
    public void skipValues(int count) {
        physicalValues.skipValues(count);
    }
}
