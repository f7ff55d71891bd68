package io.nyala.storage.importing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.bounds.BoundsCollector;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.statistics.StatisticsCollector;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileOrigin;
import io.nyala.parquet.footer.ForeignFooters;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.footer.WriterZone;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.BoundsVerifier;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.Batch;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.Extremes;
import io.nyala.vector.FlatVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a whole file before it is imported, so that no later query can fail on it or be misled by its statistics. */
final class FileInspector {
    static final String REWRITE_HINT = "nyala load converts and rewrites such a file.";

    /** @param keyValues the one nullable value of each partition key column that the file contains */
    record Inspection(
            long rowCount,
            ColumnMapping mapping,
            Map<Column, Object> keyValues,
            WriteStatistics statistics,
            FileAttributes bounds,
            List<String> warnings,
            FileOrigin origin) {}

    /** The arrays of its arguments are reused after the call. */
    private interface VectorConsumer {
        /**
         * @param values at least those values of vector that no earlier vector of the chunk had
         * @param extremes those of values, or null for a nested type
         */
        void acceptVector(Vector vector, FlatVector values, @Nullable Extremes extremes);
    }

    private final ParquetInput input;
    private final ParquetFooter footer;
    private final Map<Column, Object> keyValues = new HashMap<>();
    private final ArrayPool pool = new ArrayPool();

    private FileInspector(ParquetInput input) {
        this.input = input;
        footer = ForeignFooters.readFooter(input);
    }

    /** @param excludedNames as in ColumnCoverage */
    static Inspection inspectFile(ParquetInput input, WriteLayout layout, List<String> excludedNames) {
        return new FileInspector(input).inspectColumns(layout, excludedNames);
    }

    private Inspection inspectColumns(WriteLayout layout, List<String> excludedNames) {
        List<String> warnings = new ArrayList<>();
        ColumnCoverage coverage = new ColumnCoverage(excludedNames, warnings::add);
        Map<Column, FileColumn.Supported> matches =
                ColumnMatcher.matchColumns(footer.schema(), layout.columns(), coverage);
        coverage.reportMissingColumns(
                layout.columns(),
                column -> matches.containsKey(column) || layout.partitionKey().contains(column));
        StatisticsCollector collector = new StatisticsCollector(layout.columns());
        BoundsCollector bounds = new BoundsCollector(layout.columns(), layout.boundColumnIds());
        Map<Integer, String> namesByColumnId = new HashMap<>();
        for (Column column : layout.columns()) {
            FileColumn.Supported source = matches.get(column);
            if (layout.partitionKey().contains(column)) {
                if (source != null) {
                    readColumn(column, source, (_, values, _) -> recordKeyValue(column, values));
                }
            } else if (source != null) {
                int columnIndex = layout.columns().indexOf(column);
                readColumn(column, source, (vector, values, extremes) -> {
                    collector.addVector(columnIndex, vector, values, extremes);
                    bounds.addVector(columnIndex, values);
                });
                namesByColumnId.put(column.id(), source.name());
                String readOptions = ReadOptions.formatOptions(source, column.type(), findWriterZone(column, source));
                if (readOptions != null) {
                    namesByColumnId.put(ColumnMapping.getReadOptionsKey(column.id()), readOptions);
                }
            } else if (column.notNull() && footer.getRowCount() > 0) {
                throw ValueValidator.createNullError(column);
            }
        }
        return new Inspection(
                footer.getRowCount(),
                new ColumnMapping(namesByColumnId),
                keyValues,
                collector.build(),
                bounds.build(),
                warnings,
                footer.origin());
    }

    private void readColumn(Column column, FileColumn.Supported source, VectorConsumer consumer) {
        ColumnMatcher.checkJsonbWriter(column, source, footer);
        WriterZone zone = findWriterZone(column, source);
        ColumnReader reader;
        try {
            reader = new ColumnReader(zone == null ? source : zone.markTimestamps(source), column.type(), true);
        } catch (NyalaException e) {
            throw e.withHint(REWRITE_HINT);
        }
        reader.setArrayPool(pool);
        for (RowGroup rowGroup : footer.rowGroups()) {
            BoundsVerifier verifier = new BoundsVerifier(reader, column.type(), input, rowGroup);
            BatchFileReader batches = new BatchFileReader(input, List.of(rowGroup), List.of(reader));
            FlatVector dictionary = null;
            boolean[] isKnownEntry = new boolean[0];
            for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
                Vector vector = batch.getColumn(0);
                if (vector instanceof DictionaryVector encoded && encoded.dictionary() != dictionary) {
                    dictionary = encoded.dictionary();
                    isKnownEntry = new boolean[dictionary.size()];
                }
                FlatVector values = vector instanceof DictionaryVector encoded
                        ? encoded.selectNewEntries(isKnownEntry)
                        : vector.toFlat();
                ValueValidator.validateValues(column, values);
                Extremes extremes =
                        values instanceof NestedVector ? null : Extremes.findExtremes(values, 0, values.size());
                if (!verifier.verifyRows(vector, values, extremes)) {
                    throw new NyalaException(
                                    SqlState.DATA_CORRUPTED,
                                    "the statistics of column \"" + source.name() + "\" do not match its values")
                            .withHint(REWRITE_HINT);
                }
                consumer.acceptVector(vector, values, extremes);
                pool.recycleArrays();
            }
        }
    }

    private @Nullable WriterZone findWriterZone(Column column, FileColumn.Supported source) {
        return footer.origin().findWriterZone(source, column.type());
    }

    private void recordKeyValue(Column column, FlatVector vector) {
        if (!keyValues.containsKey(column)) {
            keyValues.put(column, vector.getValue(column.type(), 0));
        }
        Object expected = keyValues.get(column);
        for (int row = 0; row < vector.size(); row++) {
            if (!Objects.equals(vector.getValue(column.type(), row), expected)) {
                throw new NyalaException(
                                SqlState.DATA_EXCEPTION,
                                "it has more than one value of partition key column \"" + column.name() + "\"")
                        .withHint(REWRITE_HINT);
            }
        }
    }
}
