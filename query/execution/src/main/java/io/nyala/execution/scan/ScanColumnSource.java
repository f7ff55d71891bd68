package io.nyala.execution.scan;

import io.nyala.common.NyalaException;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.manifest.ExternalSource;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.SystemColumns;
import io.nyala.storage.importing.ValueValidator;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.ValueRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Selection;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One scan column in the current file: a stored column, a partition value, or NULL if the file predates the column. */
final class ScanColumnSource {
    private final ScanColumn column;
    private final DataType type;
    private final boolean isOutput;
    private final ArrayPool pool;
    private final ScanBuffers buffers;

    /** Kept from file to file with its buffers, for as long as the files store the column alike. */
    private @Nullable ColumnReader reader;

    private @Nullable FileColumn readerColumn;
    private @Nullable ScanSplit currentSplit;

    /** Null if the column is stored. */
    private @Nullable FlatVector constant;

    private @Nullable Object constantValue;
    private long formerReadByteCount;
    private long maxPageBytes = Long.MAX_VALUE;
    /** Whether an external file stores the column as another type, such as binary for text, so that its values may not fit. */
    private boolean validatesText;

    /** Whether the column of an external file may have values outside the range of its type. */
    private boolean validatesRange;

    /** Whether the values of the open row group are validated. */
    private boolean validatesValues;

    /** The index in the file of the open row group's first row. */
    private long firstRowIndex;

    ScanColumnSource(ScanColumn column, boolean isOutput, ArrayPool outputPool, ScanBuffers buffers) {
        this.isOutput = isOutput;
        this.buffers = buffers;
        pool = isOutput ? outputPool : buffers.filterPool;
        this.column = column;
        this.type = column.column().type();
    }

    void setMaxPageBytes(long byteCount) {
        maxPageBytes = byteCount;
    }

    void setFirstRowIndex(long rowIndex) {
        firstRowIndex = rowIndex;
    }

    /** @param schema null only for a column that is not stored */
    void openFile(ScanSplit split, @Nullable FileSchema schema) {
        currentSplit = split;
        if (column.partitionKeyIndex() >= 0) {
            setConstant(split.file().partitionValues().get(column.partitionKeyIndex()));
            return;
        }
        if (SystemColumns.isSystemColumn(column)) {
            setConstant(split.file().fileId());
            return;
        }
        validatesRange = split.file().isExternal() && ValueRanges.isLimited(type);
        String name = split.mapping().findName(column.tableColumnId());
        String options = split.mapping().findReadOptions(column.tableColumnId());
        FileColumn.Supported stored = name == null
                ? null
                : ReadOptions.resolveColumn(
                        Objects.requireNonNull(schema),
                        name,
                        options,
                        fieldId -> findDefault(split, ExternalSource.getFieldKey(fieldId)));
        if (stored == null) {
            setConstant(name == null ? null : findDefault(split, column.tableColumnId()));
            return;
        }
        constant = null;
        if (stored != readerColumn && !stored.equals(readerColumn)) {
            formerReadByteCount = getReadByteCount();
            // The bounds, indexes and keys of a file that release 0.5 has imported hold the unmasked values.
            FileColumn.Supported selected = split.file().isExternal() ? stored.maskSignExtension() : stored;
            for (String fieldName : column.fieldPath()) {
                selected = selected.selectField(fieldName);
            }
            reader = new ColumnReader(selected, type, ReadOptions.requiresExactValues(options));
            reader.setArrayPool(pool);
            reader.setAllocator(buffers::takeBytes);
            if (!isOutput) {
                reader.allowTransientVectors();
            }
            reader.setMaxPageBytes(maxPageBytes);
            readerColumn = stored;
            validatesText = split.file().isExternal()
                    && !selected.getType().equals(type)
                    && type.containsKind(kind -> kind.isCharacter() || kind.isJson());
        }
    }

    /** @param key of ExternalSource.defaultsByColumnId */
    private static @Nullable Object findDefault(ScanSplit split, int key) {
        return split.file() instanceof DataFile file
                ? ExternalSource.decodeSource(file.externalSource())
                        .defaultsByColumnId()
                        .get(key)
                : null;
    }

    ValueBounds getBounds(RowGroup rowGroup) {
        if (constant == null) {
            return getReader().getBounds(rowGroup);
        }
        if (validatesRange && constantValue != null) {
            return ValueBounds.ofStatistics(type, constantValue, constantValue, false);
        }
        return column.tableColumnId() == SystemColumns.ROW_INDEX
                ? getRowIndexBounds(0, rowGroup.rowCount()).bounds()
                : ValueBounds.ofValue(constantValue);
    }

    List<ValueBounds.OfPage> readPageBounds(ParquetInput input, RowGroup rowGroup) {
        if (column.tableColumnId() == SystemColumns.ROW_INDEX) {
            return IntStream.iterate(0, row -> row < rowGroup.rowCount(), row -> row + SystemColumns.BLOCK_ROW_COUNT)
                    .mapToObj(row ->
                            getRowIndexBounds(row, Math.min(rowGroup.rowCount(), row + SystemColumns.BLOCK_ROW_COUNT)))
                    .toList();
        }
        return constant == null ? getReader().readPageBounds(input, rowGroup) : List.of();
    }

    /** Returns false if a Bloom filter proves that the row group has none of keys. */
    boolean mayContainAny(ParquetInput input, RowGroup rowGroup, FlatVector keys) {
        return constant != null || getReader().mayContainAny(input, rowGroup, keys);
    }

    /** Returns null unless the current file stores the column. */
    @Nullable
    ColumnReader findReader() {
        return constant == null ? reader : null;
    }

    boolean validatesValues() {
        return validatesValues;
    }

    void openRowGroup(ParquetInput input, RowGroup rowGroup, boolean readsAllRows) {
        validatesValues = constant == null && (validatesText || (validatesRange && !isRangeProven(rowGroup)));
        if (constant == null && readsAllRows) {
            getReader().openRowGroup(input, rowGroup, false);
        } else if (constant == null) {
            getReader().openRowGroupPart(input, rowGroup);
        }
    }

    int getMaxBatchRowCount(RowGroup rowGroup) {
        return constant == null ? getReader().getMaxBatchRowCount(rowGroup) : Integer.MAX_VALUE;
    }

    Vector readRows(int firstRow, Selection selection) {
        int selectedCount = selection.getSize();
        if (column.tableColumnId() == SystemColumns.ROW_INDEX) {
            int[] selectedRows = selection.getRows();
            long[] rowIndexes = new long[selectedCount];
            Arrays.setAll(rowIndexes, index -> firstRowIndex + firstRow + selectedRows[index]);
            return new LongVector(rowIndexes, null, selectedCount);
        }
        if (constant != null) {
            if (validatesRange && selectedCount > 0) {
                validateValues(constant);
            }
            return new ConstantVector(constant, selectedCount);
        }
        Vector values = getReader().readRows(firstRow, selection);
        if (validatesValues) {
            validateValues(values.toFlat());
        }
        return values;
    }

    private void validateValues(FlatVector values) {
        try {
            ValueValidator.validateValues(
                    new Column(column.tableColumnId(), column.column().name(), type, false), values);
        } catch (NyalaException e) {
            throw Objects.requireNonNull(currentSplit).addUrl(e);
        }
    }

    long getReadByteCount() {
        return formerReadByteCount + (reader == null ? 0 : reader.getReadByteCount());
    }

    long getRetainedBytes() {
        return reader == null ? 0 : reader.getRetainedBytes();
    }

    long getDecodedBytes() {
        return reader == null ? 0 : reader.getDecodedBytes();
    }

    /** Bounds outside the range are unknown. */
    private boolean isRangeProven(RowGroup rowGroup) {
        ValueBounds bounds = getReader().getBounds(rowGroup);
        return !bounds.mayHaveValue() || bounds.maximum() != null;
    }

    private void setConstant(@Nullable Object value) {
        if (constant == null || !Objects.equals(value, constantValue)) {
            constant = ConstantVector.of(type, value, 1).value();
            constantValue = value;
        }
    }

    private ColumnReader getReader() {
        return Objects.requireNonNull(reader);
    }

    private ValueBounds.OfPage getRowIndexBounds(int firstRow, int endRow) {
        return new ValueBounds.OfPage(
                firstRow, endRow, ValueBounds.ofRange(firstRowIndex + firstRow, firstRowIndex + endRow - 1, false));
    }
}
