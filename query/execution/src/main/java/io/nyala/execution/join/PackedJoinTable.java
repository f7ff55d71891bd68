package io.nyala.execution.join;

import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.hash.DenseCode;
import io.nyala.execution.hash.LongRange;
import io.nyala.function.expression.Expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The build side of a join on one dense integer key, without its rows. A bitmap tells which keys occur, and the other
 * columns of a key's only row are one DenseCode. Immutable once built. See journal/packed-joins.md.
 *
 * @param payloadColumns the build side's columns other than the key
 * @param positions null if the join reads only the bitmap
 * @param payloads the code plus one at each position, or 0
 */
@SuppressWarnings("ArrayRecordComponent")
record PackedJoinTable(
        LongRange range,
        KeyBitmap bitmap,
        List<Column> payloadColumns,
        DenseCode payloadCode,
        @Nullable KeyPositions positions,
        int[] payloads) {}
