package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces the values of a key column with few distinct values by the integers 0, 1, 2 and so on, and back. */
final class KeyInterner {
    private static final int MAX_VALUE_COUNT = 128 * 1024;

    /** Without a dictionary each row takes a lookup, which is cheap only while the table stays in the cache. */
    private static final int MAX_FLAT_VALUE_COUNT = 1024;

    private final GroupTable table;
    private @Nullable FlatVector dictionary;
    private LongVector dictionaryCodes = new LongVector(new long[0], null, 0);
    private @Nullable FlatVector valuesByCode;

    KeyInterner(DataType type, MemoryReservation reservation) {
        table = GroupTable.create(List.of(type), reservation);
    }

    /** Returns the code of each row of key, or null if the column has too many distinct values. NULL has a code too. */
    @Nullable
    Vector encodeValues(Vector key, int rowCount) {
        FlatVector values = Batches.getValues(key);
        if (key == values || (values != dictionary && values.size() > 2L * rowCount + Long.SIZE)) {
            LongVector codes = assignCodes(key, rowCount);
            boolean cachesIds = key != values && values.size() <= DictionaryGroupCache.MAX_ENTRY_COUNT;
            return table.getGroupCount() > (cachesIds ? MAX_VALUE_COUNT : MAX_FLAT_VALUE_COUNT) ? null : codes;
        }
        if (values != dictionary) {
            dictionaryCodes = assignCodes(values, values.size());
            dictionary = values;
        }
        if (table.getGroupCount() > MAX_VALUE_COUNT) {
            return null;
        }
        return key instanceof DictionaryVector vector
                ? new DictionaryVector(dictionaryCodes, vector.ids(), rowCount)
                : new ConstantVector(dictionaryCodes, rowCount);
    }

    /** The results share one dictionary instance until a value is added. */
    DictionaryVector decodeValues(LongVector codes) {
        if (valuesByCode == null || valuesByCode.size() != table.getGroupCount()) {
            valuesByCode = table.getKeys(0, table.getGroupCount())[0].toFlat();
        }
        long[] values = codes.values();
        int[] ids = new int[codes.size()];
        for (int row = 0; row < ids.length; row++) {
            ids[row] = (int) values[row];
        }
        return new DictionaryVector(valuesByCode, ids, ids.length);
    }

    private LongVector assignCodes(Vector values, int rowCount) {
        int[] groupIds = new int[rowCount];
        table.assignGroups(new Vector[] {values}, rowCount, groupIds);
        long[] codes = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            codes[row] = groupIds[row];
        }
        return new LongVector(codes, null, rowCount);
    }
}
