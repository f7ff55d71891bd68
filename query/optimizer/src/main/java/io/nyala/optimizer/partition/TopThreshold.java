package io.nyala.optimizer.partition;

import com.google.protobuf.ByteString;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Or;
import io.nyala.metadata.bounds.ColumnBounds;
import io.nyala.metadata.file.Manifest;
import io.nyala.optimizer.scan.FileSelection;
import io.nyala.plan.SortKey;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Finds from the bounds of a scan's files a value that at least rowCount of its rows reach or precede in a sort order. */
final class TopThreshold {
    /** At least rowCount rows, which no other guarantee counts, are not after value. */
    private record Guarantee(Object value, long rowCount) {}

    /** @param first the bound that no value of the manifest precedes, or null if it is unknown */
    private record Candidate(
            FileSelection selection,
            ColumnBounds bounds,
            @Nullable Object first) {}

    private final SortKey key;
    private final long requiredRowCount;
    private final Comparator<Object> order;

    /** The guarantees that come first in the order, with the last of them at the head. */
    private final PriorityQueue<Guarantee> guarantees;

    private long guaranteedRowCount;
    private @Nullable Object firstBound;
    private boolean hasUnknownBound;

    /** key must be a column of the scan. */
    TopThreshold(PrunedScan files, ScanBounds scanBounds, SortKey key, long rowCount) {
        this.key = key;
        this.requiredRowCount = rowCount;
        Comparator<Object> ascending = Values::compareValues;
        order = key.isDescending() ? ascending.reversed() : ascending;
        guarantees = new PriorityQueue<>(Comparator.comparing(Guarantee::value, order.reversed()));
        int columnIndex = scanBounds.findColumnIndex(key.column());
        List<Candidate> candidates = new ArrayList<>();
        for (FileSelection selection : files.getSelections()) {
            ColumnBounds bounds = scanBounds.readBounds(selection.manifest(), columnIndex);
            ValueBounds range = bounds.getManifestBounds();
            if (bounds.equals(ColumnBounds.UNKNOWN)) {
                hasUnknownBound = true;
            } else if (range.mayHaveValue()) {
                candidates.add(new Candidate(selection, bounds, getFirstBound(range, key)));
            }
        }
        candidates.sort(Comparator.comparing(Candidate::first, Comparator.nullsFirst(order)));
        for (Candidate candidate : candidates) {
            if (candidate.first() != null && !precedesThreshold(candidate.first())) {
                break;
            }
            for (int index = 0; index < candidate.selection().fileCount(); index++) {
                addFile(candidate, candidate.selection().getFileIndex(index));
            }
        }
        // The bounds of stored text are prefixes, and need not be valid text.
        if (firstBound instanceof ByteString
                && scanBounds.scan().columns().get(columnIndex).partitionKeyIndex() < 0) {
            guaranteedRowCount = 0;
        }
    }

    static @Nullable Object getFirstBound(ValueBounds bounds, SortKey key) {
        return key.isDescending() ? bounds.maximum() : bounds.minimum();
    }

    /** Returns null if there is no threshold. */
    @Nullable
    Literal findThreshold() {
        if (guaranteedRowCount < requiredRowCount) {
            return null;
        }
        DataType type = key.column().type();
        Object value = guarantees.element().value();
        return new Literal(
                value instanceof ByteString bytes && type.kind() != TypeKind.BYTEA ? bytes.toStringUtf8() : value,
                type);
    }

    /** Returns a condition that the first rows satisfy, or null if there is none. */
    @Nullable
    Expression findCondition() {
        Literal threshold = findThreshold();
        if (threshold == null) {
            return null;
        }
        Expression comparison = new Comparison(
                key.isDescending() ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL,
                key.column(),
                threshold);
        return key.isNullsFirst() ? new Or(List.of(comparison, new IsNull(key.column()))) : comparison;
    }

    /** For one row with NULLs last, returns the first value, or NULL if the scan has none. Returns null if it is not known. */
    @Nullable
    Literal findFirstValue() {
        if (hasUnknownBound || (firstBound != null && precedesThreshold(firstBound))) {
            return null;
        }
        return firstBound == null ? new Literal(null, key.column().type()) : findThreshold();
    }

    private void addFile(Candidate candidate, int fileIndex) {
        ValueBounds bounds = candidate.bounds().getFileBounds(fileIndex);
        Manifest manifest = candidate.selection().manifest();
        long rowCount = manifest.getLiveRowCount(fileIndex);
        if (!bounds.mayHaveValue() || rowCount == 0) {
            return;
        }
        Object first = getFirstBound(bounds, key);
        Object last = key.isDescending() ? bounds.minimum() : bounds.maximum();
        if (first == null || last == null) {
            hasUnknownBound = true;
            return;
        }
        firstBound = firstBound == null || order.compare(first, firstBound) < 0 ? first : firstBound;
        if (candidate.selection().isMatching().test(fileIndex)) {
            // A bound of a file with deleted rows may be the value of one of them.
            int exactRowCount =
                    candidate.bounds().isExact(fileIndex) && rowCount == manifest.getRowCount(fileIndex) ? 1 : 0;
            addGuarantee(first, exactRowCount);
            addGuarantee(last, bounds.mayHaveNull() && !key.isNullsFirst() ? 0 : rowCount - exactRowCount);
        }
    }

    private void addGuarantee(Object value, long rowCount) {
        if (rowCount > 0 && precedesThreshold(value)) {
            guarantees.add(new Guarantee(value, rowCount));
            guaranteedRowCount += rowCount;
            while (guaranteedRowCount - guarantees.element().rowCount() >= requiredRowCount) {
                guaranteedRowCount -= guarantees.remove().rowCount();
            }
        }
    }

    private boolean precedesThreshold(Object value) {
        return guaranteedRowCount < requiredRowCount
                || order.compare(value, guarantees.element().value()) < 0;
    }
}
