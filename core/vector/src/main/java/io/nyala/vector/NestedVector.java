package io.nyala.vector;

/** A vector whose values consist of the rows of other vectors. */
public sealed interface NestedVector extends FlatVector permits StructVector, ListVector {
    /** Estimates the heap bytes of a copy of the rowCount rows from firstRow. Rows that share elements count each. */
    default long estimateCopyBytes(int firstRow, int rowCount) {
        return estimateRangeBytes(this, firstRow, rowCount);
    }

    private static long estimateRangeBytes(FlatVector vector, int firstRow, int rowCount) {
        long byteCount = 9L * rowCount;
        int endRow = firstRow + rowCount;
        switch (vector) {
            case LongVector _, DoubleVector _ -> {}
            case Int128Vector _ -> byteCount += 8L * rowCount;
            case BytesVector strings -> {
                for (int row = firstRow; row < endRow; row++) {
                    byteCount += strings.lengths()[row];
                }
            }
            case ObjectVector objects -> {
                for (int row = firstRow; row < endRow; row++) {
                    byteCount += ObjectVector.estimateValueBytes(objects.values()[row]);
                }
            }
            case StructVector structs -> {
                for (FlatVector field : structs.fields()) {
                    byteCount += estimateRangeBytes(field, firstRow, rowCount);
                }
            }
            case ListVector lists -> {
                for (int row = firstRow; row < endRow; ) {
                    int start = lists.starts()[row];
                    int end = start + lists.getLength(row++);
                    while (row < endRow && lists.starts()[row] == end) {
                        end += lists.getLength(row++);
                    }
                    byteCount += estimateRangeBytes(lists.elements(), start, end - start);
                }
            }
        }
        return byteCount;
    }
}
