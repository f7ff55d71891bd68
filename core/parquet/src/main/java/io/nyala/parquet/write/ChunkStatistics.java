package io.nyala.parquet.write;

import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Builds the statistics and the column index of one chunk from its pages. */
final class ChunkStatistics {
    private final StoredColumn column;
    private final ColumnIndex index =
            new ColumnIndex(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), BoundaryOrder.UNORDERED);

    /** The least and the greatest value of each page. */
    private final VectorBuilder extremeValues;

    private boolean hasBounds = true;
    private long nullCount;

    ChunkStatistics(StoredColumn column, PageContent firstPage) {
        this.column = column;
        extremeValues =
                VectorBuilder.create(firstPage.values() instanceof BytesVector ? DataType.BYTEA : DataType.BIGINT, 2);
    }

    /** @param values the page's values, or just the distinct ones */
    void addPage(PageContent page, FlatVector values) {
        int[] extremes = StoredBounds.findExtremes(column, values);
        StoredBounds bounds =
                values.size() == 0 ? StoredBounds.EMPTY : StoredBounds.createBounds(column, values, extremes);
        long pageNullCount = page.entryCount() - (long) page.values().size();
        nullCount += pageNullCount;
        hasBounds &= bounds != null;
        if (bounds != null) {
            extremeValues.appendRows(values, extremes, extremes.length);
            index.addToNull_pages(values.size() == 0);
            index.addToNull_counts(pageNullCount);
            index.addToMin_values(bounds.minimum());
            index.addToMax_values(bounds.maximum());
        }
    }

    Statistics buildStatistics() {
        Statistics statistics = new Statistics().setNull_count(nullCount);
        FlatVector values = extremeValues.build();
        StoredBounds bounds =
                hasBounds ? StoredBounds.createBounds(column, values, StoredBounds.findExtremes(column, values)) : null;
        return bounds == null
                ? statistics
                : statistics.setMin_value(bounds.minimum()).setMax_value(bounds.maximum());
    }

    /** Returns null if it would say no more than the statistics, or if a page has no bounds. */
    @Nullable
    ColumnIndex buildIndex() {
        return hasBounds && index.getNull_pagesSize() > 1 ? index : null;
    }
}
