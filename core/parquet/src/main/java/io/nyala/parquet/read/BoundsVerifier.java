package io.nyala.parquet.read;

import com.google.protobuf.ByteString;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the values of one column chunk against its statistics, page index and Bloom filter, which scans rely on. */
public final class BoundsVerifier {
    private final DataType type;
    private final List<ValueBounds.OfPage> ranges;
    private final Predicate<FlatVector> bloomFilterTest;
    private final List<BoundsVerifier> fieldVerifiers = new ArrayList<>();
    private final boolean hasValidOffsets;
    private int nextRow;

    public BoundsVerifier(ColumnReader reader, DataType type, ParquetInput input, RowGroup rowGroup) {
        this.type = type;
        hasValidOffsets = reader.verifyOffsetIndexes(input, rowGroup);
        bloomFilterTest = values -> reader.mayContainAll(input, rowGroup, values);
        ranges = new ArrayList<>(reader.readPageBounds(input, rowGroup));
        ranges.add(new ValueBounds.OfPage(0, rowGroup.rowCount(), reader.getBounds(rowGroup)));
        for (int index = 0;
                type.kind() == TypeKind.STRUCT && index < type.children().size();
                index++) {
            fieldVerifiers.add(
                    new BoundsVerifier(reader.createFieldReader(index), type.getChildType(index), input, rowGroup));
        }
    }

    /** Returns whether the next rows of the chunk lie within their bounds, and are in its Bloom filter. */
    public boolean verifyRows(FlatVector vector) {
        boolean isValid = hasValidOffsets && bloomFilterTest.test(vector);
        for (ValueBounds.OfPage range : ranges) {
            int firstRow = Math.max(range.firstRow() - nextRow, 0);
            int endRow = Math.min(range.endRow() - nextRow, vector.size());
            isValid &= firstRow >= endRow || containsRows(range.bounds(), vector, firstRow, endRow);
        }
        for (int index = 0; index < fieldVerifiers.size(); index++) {
            isValid &= fieldVerifiers.get(index).verifyRows(((StructVector) vector).getField(index));
        }
        nextRow += vector.size();
        return isValid;
    }

    private boolean containsRows(ValueBounds bounds, FlatVector vector, int firstRow, int endRow) {
        IntUnaryOperator minimumOrder = createComparison(vector, bounds.minimum());
        IntUnaryOperator maximumOrder = createComparison(vector, bounds.maximum());
        for (int row = firstRow; row < endRow; row++) {
            boolean isContained = vector.isNull(row)
                    ? bounds.mayHaveNull()
                    : bounds.mayHaveValue() && minimumOrder.applyAsInt(row) >= 0 && maximumOrder.applyAsInt(row) <= 0;
            if (!isContained) {
                return false;
            }
        }
        return true;
    }

    /** Returns a function that orders a row relative to bound. */
    private IntUnaryOperator createComparison(FlatVector vector, @Nullable Object bound) {
        if (bound == null) {
            return _ -> 0;
        } else if (vector instanceof LongVector longs) {
            VectorBuilder builder = VectorBuilder.create(type, 1);
            builder.appendValue(bound);
            long limit = ((LongVector) builder.build()).values()[0];
            return row -> Long.compare(longs.values()[row], limit);
        } else if (vector instanceof BytesVector(byte[] data, int[] starts, int[] lengths, var _, var _)) {
            byte[] limit = ((ByteString) bound).toByteArray();
            return row -> Arrays.compareUnsigned(data, starts[row], starts[row] + lengths[row], limit, 0, limit.length);
        }
        return row -> Values.compareValues(vector.getValue(type, row), bound);
    }
}
