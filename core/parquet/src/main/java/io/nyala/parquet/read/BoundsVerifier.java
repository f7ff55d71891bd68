package io.nyala.parquet.read;

import com.google.protobuf.ByteString;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.Extremes;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the values of one column chunk against its statistics, page index and Bloom filter, which scans rely on. */
public final class BoundsVerifier {
    private final DataType type;
    private final List<ValueBounds.OfPage> pages;
    private final ValueBounds chunkBounds;
    private final Predicate<FlatVector> bloomFilterTest;
    private final List<BoundsVerifier> fieldVerifiers = new ArrayList<>();
    private final boolean hasValidOffsets;
    private int nextRow;
    private int pageIndex;

    public BoundsVerifier(ColumnReader reader, DataType type, ParquetInput input, RowGroup rowGroup) {
        this.type = type;
        hasValidOffsets = reader.verifyOffsetIndexes(input, rowGroup);
        bloomFilterTest = values -> reader.mayContainAll(input, rowGroup, values);
        List<ValueBounds.OfPage> indexedPages = reader.readPageBounds(input, rowGroup);
        pages = indexedPages.isEmpty()
                ? List.of(new ValueBounds.OfPage(0, rowGroup.rowCount(), ValueBounds.UNKNOWN))
                : indexedPages;
        chunkBounds = reader.getBounds(rowGroup);
        for (int index = 0;
                type.kind() == TypeKind.STRUCT && index < type.children().size();
                index++) {
            fieldVerifiers.add(
                    new BoundsVerifier(reader.createFieldReader(index), type.getChildType(index), input, rowGroup));
        }
    }

    /** Returns whether the next rows of the chunk lie within their bounds, and are in its Bloom filter. */
    public boolean verifyRows(FlatVector vector) {
        return verifyRows(vector, vector, null);
    }

    /**
     * @param values has each value of vector, NULL included, that no earlier vector had, and none that vector lacks
     * @param extremes those of values, if the caller has computed them
     */
    public boolean verifyRows(Vector vector, FlatVector values, @Nullable Extremes extremes) {
        boolean isValid = hasValidOffsets && bloomFilterTest.test(values);
        FlatVector rows = null;
        for (int firstRow = 0; firstRow < vector.size(); ) {
            ValueBounds.OfPage page = pages.get(pageIndex);
            int endRow = Math.min(page.endRow() - nextRow, vector.size());
            if (extremes != null && (pages.size() == 1 || (values == vector && endRow - firstRow == vector.size()))) {
                isValid &= containsExtremes(page.bounds(), values, extremes)
                        && containsExtremes(chunkBounds, values, extremes);
            } else if (pages.size() == 1) {
                isValid &= containsRows(page.bounds(), values, 0, values.size());
            } else if (endRow - firstRow == vector.size() && vector instanceof DictionaryVector encoded) {
                FlatVector entries = encoded.selectUsedEntries();
                isValid &= containsRows(page.bounds(), entries, 0, entries.size());
            } else if (firstRow < endRow) {
                rows = rows == null ? vector.toFlat() : rows;
                isValid &= containsRows(page.bounds(), rows, firstRow, endRow);
            }
            pageIndex += endRow == page.endRow() - nextRow ? 1 : 0;
            firstRow = endRow;
        }
        for (int index = 0; index < fieldVerifiers.size(); index++) {
            isValid &= fieldVerifiers.get(index).verifyRows(((StructVector) vector.toFlat()).getField(index));
        }
        nextRow += vector.size();
        return isValid;
    }

    private boolean containsRows(ValueBounds pageBounds, FlatVector vector, int firstRow, int endRow) {
        if (pageBounds.equals(ValueBounds.UNKNOWN) && chunkBounds.equals(ValueBounds.UNKNOWN)) {
            return true;
        }
        Extremes extremes = Extremes.findExtremes(vector, firstRow, endRow);
        return containsExtremes(pageBounds, vector, extremes) && containsExtremes(chunkBounds, vector, extremes);
    }

    private boolean containsExtremes(ValueBounds bounds, FlatVector vector, Extremes extremes) {
        return (!extremes.hasNull() || bounds.mayHaveNull())
                && (!extremes.hasValue()
                        || (bounds.mayHaveValue()
                                && compareRow(vector, extremes.minimumRow(), bounds.minimum()) >= 0
                                && compareRow(vector, extremes.maximumRow(), bounds.maximum()) <= 0));
    }

    /** Orders row relative to bound, which is null if it is unknown. */
    private int compareRow(FlatVector vector, int row, @Nullable Object bound) {
        if (bound == null) {
            return 0;
        } else if (vector instanceof LongVector longs) {
            VectorBuilder builder = VectorBuilder.create(type, 1);
            builder.appendValue(bound);
            return Long.compare(longs.values()[row], ((LongVector) builder.build()).values()[0]);
        } else if (vector instanceof BytesVector(byte[] data, int[] starts, int[] lengths, var _, var _)) {
            byte[] limit = ((ByteString) bound).toByteArray();
            return Arrays.compareUnsigned(data, starts[row], starts[row] + lengths[row], limit, 0, limit.length);
        }
        return Values.compareValues(vector.getValue(type, row), bound);
    }
}
