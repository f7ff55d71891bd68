package io.nyala.vector;

/** Orders, hashes and measures the rows of nested vectors without boxing them. */
public final class NestedValues {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private NestedValues() {}

    /** Returns an unmixed hash that is the same in every process, and equal for rows that compare as equal. */
    public static long hashRow(FlatVector vector, int row) {
        if (vector.isNull(row)) {
            return MULTIPLIER;
        } else if (vector instanceof LongVector longs) {
            return longs.values()[row];
        } else if (vector instanceof DoubleVector doubles) {
            return Double.doubleToLongBits(doubles.values()[row] + 0.0);
        } else if (vector instanceof Int128Vector wide) {
            return extendHash(wide.getHigh(row), wide.low()[row]);
        } else if (vector instanceof ObjectVector objects) {
            return Values.hashValue(objects.values()[row]);
        }
        long hash = 1;
        if (vector instanceof BytesVector bytes) {
            for (int offset = 0; offset < bytes.lengths()[row]; offset++) {
                hash = hash * 1_000_003 + bytes.data()[bytes.starts()[row] + offset];
            }
        } else if (vector instanceof ListVector lists) {
            for (int offset = 0; offset < lists.lengths()[row]; offset++) {
                hash = extendHash(hash, hashRow(lists.elements(), lists.starts()[row] + offset));
            }
        } else {
            for (FlatVector field : ((StructVector) vector).fields()) {
                hash = extendHash(hash, hashRow(field, row));
            }
        }
        return hash;
    }

    /** Like NestedVector.estimateCopyBytes, for any vector. */
    static long estimateCopyBytes(FlatVector vector, int firstRow, int rowCount) {
        if (vector instanceof NestedVector nested) {
            return nested.estimateCopyBytes(firstRow, rowCount);
        }
        long byteCount = (vector instanceof Int128Vector ? 17L : 9L) * rowCount;
        if (vector instanceof BytesVector strings) {
            for (int row = firstRow; row < firstRow + rowCount; row++) {
                byteCount += strings.lengths()[row];
            }
        } else if (vector instanceof ObjectVector objects) {
            for (int row = firstRow; row < firstRow + rowCount; row++) {
                byteCount += ObjectVector.estimateValueBytes(objects.values()[row]);
            }
        }
        return byteCount;
    }

    /** See Values.compareRows. */
    static int compareRows(NestedVector left, int leftRow, NestedVector right, int rightRow) {
        int order = 0;
        if (left instanceof ListVector lists && right instanceof ListVector other) {
            int commonLength = Math.min(lists.lengths()[leftRow], other.lengths()[rightRow]);
            for (int offset = 0; order == 0 && offset < commonLength; offset++) {
                order = compareNullableRows(
                        lists.elements(),
                        lists.starts()[leftRow] + offset,
                        other.elements(),
                        other.starts()[rightRow] + offset);
            }
            return order != 0 ? order : Integer.compare(lists.lengths()[leftRow], other.lengths()[rightRow]);
        }
        FlatVector[] fields = ((StructVector) left).fields();
        for (int index = 0; order == 0 && index < fields.length; index++) {
            order = compareNullableRows(fields[index], leftRow, ((StructVector) right).fields()[index], rightRow);
        }
        return order;
    }

    private static int compareNullableRows(FlatVector left, int leftRow, FlatVector right, int rightRow) {
        boolean isLeftNull = left.isNull(leftRow);
        boolean isRightNull = right.isNull(rightRow);
        return isLeftNull || isRightNull
                ? Boolean.compare(isLeftNull, isRightNull)
                : Values.compareRows(left, leftRow, right, rightRow);
    }

    private static long extendHash(long hash, long word) {
        return Long.rotateLeft(hash * MULTIPLIER, 29) + word;
    }
}
