package io.nyala.external.table;

import com.google.protobuf.ByteString;
import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.bounds.BoundsCollector;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.StatisticsCollector;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.Batch;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives file bounds and the optimizer's statistics from the bounds that other writers have recorded. Those lack distinct
 * counts, which a sample gives for the columns with few values. Thread-safe.
 */
public final class SourceStatistics {
    private static final int SAMPLE_COUNT = 8;
    private static final int MIN_ROWS_PER_VALUE = 4;

    /** Bounds the download of one sample, which is about one page of each column. */
    private static final int MAX_SAMPLED_COLUMN_COUNT = 64;

    /** What a writer has recorded about one column of one file. */
    public record ColumnSummary(ValueBounds bounds, long nullCount) {
        /** Throws unless type can hold the values of stored. */
        public static ColumnSummary ofFooter(ParquetFooter footer, FileColumn.Supported stored, DataType type) {
            ColumnReader reader = new ColumnReader(stored, type);
            return new ColumnSummary(
                    footer.rowGroups().stream()
                            .map(reader::getBounds)
                            .reduce(ValueBounds::mergeBounds)
                            .orElse(ValueBounds.ONLY_NULL),
                    countNulls(footer, stored));
        }

        private static long countNulls(ParquetFooter footer, FileColumn.Supported stored) {
            if (stored.isAlwaysNull()) {
                return footer.getRowCount();
            }
            return stored instanceof FileColumn.Leaf leaf
                    ? footer.rowGroups().stream()
                            .mapToLong(rowGroup -> Math.max(
                                    0, rowGroup.chunks().get(leaf.chunkIndex()).nullCount()))
                            .sum()
                    : 0;
        }
    }

    private record Totals(ValueBounds bounds, long rowCount, long nullCount) {
        Totals mergeTotals(Totals other) {
            return new Totals(bounds.mergeBounds(other.bounds), rowCount + other.rowCount, nullCount + other.nullCount);
        }
    }

    private final TableMetadata table;
    private final List<Column> columns;
    private final Map<Integer, Totals> totalsByColumnId = new ConcurrentHashMap<>();

    public SourceStatistics(TableMetadata table) {
        this.table = table;
        columns = BoundColumns.listCandidates(table);
    }

    /** Counts a file, and returns its bounds of boundColumnIds. */
    public FileAttributes addFile(
            long rowCount, List<Integer> boundColumnIds, Function<Column, ColumnSummary> summarizer) {
        for (Column column : columns) {
            ColumnSummary summary = summarizer.apply(column);
            totalsByColumnId.merge(
                    column.id(), new Totals(summary.bounds, rowCount, summary.nullCount), Totals::mergeTotals);
        }
        return computeBounds(boundColumnIds, summarizer);
    }

    /** Whether the bounds in the attributes of a file are those that addFile derives. */
    public boolean hasCurrentBounds(FileAttributes attributes, Function<Column, ColumnSummary> summarizer) {
        List<Integer> storedIds =
                BoundColumns.listStoredColumnIds(attributes).boxed().toList();
        return attributes
                .toMap()
                .entrySet()
                .containsAll(computeBounds(storedIds, summarizer).toMap().entrySet());
    }

    private FileAttributes computeBounds(List<Integer> boundColumnIds, Function<Column, ColumnSummary> summarizer) {
        BoundsCollector collector = new BoundsCollector(columns, boundColumnIds);
        for (int index = 0; index < columns.size(); index++) {
            if (boundColumnIds.contains(columns.get(index).id())) {
                collector.addBounds(index, summarizer.apply(columns.get(index)).bounds);
            }
        }
        return collector.build();
    }

    /** Blocks while it samples files, all of which have been counted. */
    public WriteStatistics buildStatistics(RefreshContext context, List<AddedFile> files) {
        List<Column> sampledColumns = columns.stream()
                .filter(column -> table.getStatistics().fileCount() == 0 || hasDistinctCount(column))
                .limit(MAX_SAMPLED_COLUMN_COUNT)
                .toList();
        WriteStatistics sample = context
                .mapConcurrently(IntStream.range(0, SAMPLE_COUNT).boxed().toList(), sampleIndex -> {
                    double position = (sampleIndex + 0.5) / SAMPLE_COUNT * files.size();
                    AddedFile added = files.get((int) position);
                    return context.readFile(
                            added.getObject(), file -> sampleFile(file, added.mapping(), sampledColumns, position % 1));
                })
                .stream()
                .distinct()
                .reduce(WriteStatistics.EMPTY, WriteStatistics::mergeStatistics);
        Map<Integer, ColumnSketch> sketches = new HashMap<>();
        for (Column column : columns) {
            Totals totals = Objects.requireNonNull(totalsByColumnId.get(column.id()));
            ColumnSketch sampled = sample.sketchesByColumnId().get(column.id());
            ByteString distinctSketch = sampled != null && (hasDistinctCount(column) || hasMostValues(sampled, totals))
                    ? sampled.distinctSketch()
                    : ByteString.EMPTY;
            sketches.put(
                    column.id(),
                    new ColumnSketch(
                            totals.rowCount,
                            totals.nullCount,
                            findNumber(totals.bounds.minimum()),
                            findNumber(totals.bounds.maximum()),
                            distinctSketch));
        }
        return new WriteStatistics(sketches);
    }

    private boolean hasDistinctCount(Column column) {
        ColumnStatistics statistics = table.getStatistics().columnsById().get(column.id());
        return statistics != null && statistics.distinctCount() > 0;
    }

    /** A clustered column repeats its values within a sample too, but the sample then misses its extremes. */
    private static boolean hasMostValues(ColumnSketch sample, Totals totals) {
        Object minimum = findNumber(totals.bounds.minimum());
        boolean hasExtremes = minimum == null
                || (minimum.equals(sample.minimum()) && Objects.equals(totals.bounds.maximum(), sample.maximum()));
        return 2 * sample.rowCount() >= totals.rowCount
                || (hasExtremes
                        && sample.toStatistics().distinctCount() * MIN_ROWS_PER_VALUE
                                <= sample.rowCount() - sample.nullCount());
    }

    private static @Nullable Object findNumber(@Nullable Object bound) {
        return bound instanceof Number ? bound : null;
    }

    /** Reads the first batch of the row group at fraction of file. */
    private static WriteStatistics sampleFile(
            OpenFile file, ColumnMapping mapping, List<Column> columns, double fraction) {
        StatisticsCollector collector = new StatisticsCollector(columns);
        List<RowGroup> rowGroups = file.footer().rowGroups();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            FileColumn.Supported stored = ReadOptions.resolveColumn(
                    file.footer().schema(), mapping.findName(column.id()), mapping.findReadOptions(column.id()));
            Batch batch = stored == null
                    ? null
                    : new BatchFileReader(
                                    file.input(),
                                    rowGroups.subList((int) (fraction * rowGroups.size()), rowGroups.size()),
                                    List.of(new ColumnReader(stored, column.type())))
                            .readBatch();
            if (batch != null) {
                collector.addVector(index, batch.getColumn(0));
            }
        }
        return collector.build();
    }
}
