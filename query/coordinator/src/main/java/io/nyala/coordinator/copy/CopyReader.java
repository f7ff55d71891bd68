package io.nyala.coordinator.copy;

import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.coordinator.format.PgValueFormat;
import io.nyala.coordinator.format.Utf8;
import io.nyala.coordinator.session.TableWriteRunner;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Column;
import io.nyala.metadata.TableMetadata;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DataType;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Decodes the input of COPY FROM into batches with all columns of the table. Errors name the line and the column. */
public final class CopyReader implements Iterator<Batch> {
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private final InputBuffer input;
    private final RowParser parser;
    private final CopyOptions options;
    private final TableMetadata table;
    private final List<Column> inputColumns;
    private final PgValueFormat valueFormat;
    private final List<Evaluator> textCasts;
    private final long[] lineNumbers = new long[Batch.TARGET_ROW_COUNT];

    /** The size of each input column in the previous batch. */
    private final int[] previousByteCounts;

    private boolean isHeaderPending;
    private boolean isFinished;
    private @Nullable Batch nextBatch;

    public CopyReader(
            InputStream source,
            CopyOptions options,
            TableMetadata table,
            List<Column> inputColumns,
            EvaluationContext context) {
        this.options = options;
        this.table = table;
        this.inputColumns = inputColumns;
        input = new InputBuffer(source);
        previousByteCounts = new int[inputColumns.size()];
        parser = options.isBinary()
                ? new BinaryRowParser(input)
                : new TextRowParser(
                        input, options, inputColumns.stream().map(Column::name).toList());
        valueFormat = new PgValueFormat(context);
        isHeaderPending = options.header() != CopyOptions.Header.ABSENT;
        Expression.Column field = new Expression.Column(0, "field", DataType.TEXT);
        textCasts = inputColumns.stream()
                .map(column ->
                        column.type().equals(DataType.TEXT) ? field : new Expression.Cast(field, column.type(), false))
                .map(cast -> ExpressionCompiler.compileExpression(cast, List.of(field), context))
                .toList();
    }

    @Override
    public boolean hasNext() {
        if (nextBatch == null && !isFinished) {
            nextBatch = readBatch();
        }
        return nextBatch != null;
    }

    @Override
    public Batch next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Batch batch = requireNonNull(nextBatch);
        nextBatch = null;
        return batch;
    }

    private @Nullable Batch readBatch() {
        BytesVectorBuilder[] fields = createFields();
        int rowCount = 0;
        long endByteCount = input.getConsumedByteCount() + MAX_BATCH_BYTES;
        try {
            isFinished = isHeaderPending && !readHeader();
            while (!isFinished && rowCount < lineNumbers.length && input.getConsumedByteCount() < endByteCount) {
                isFinished = !parser.parseRow(fields);
                lineNumbers[rowCount] = parser.getLineNumber();
                rowCount += isFinished ? 0 : 1;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (NyalaException e) {
            throw addLocation(e, "line " + parser.getLineNumber());
        }
        if (rowCount == 0) {
            return null;
        }
        Vector[] vectors = new Vector[table.getColumns().size()];
        for (int index = 0; index < vectors.length; index++) {
            Column column = table.getColumns().get(index);
            int inputIndex = inputColumns.indexOf(column);
            vectors[index] = inputIndex < 0
                    ? ConstantVector.of(column.type(), null, rowCount)
                    : decodeColumn(inputIndex, fields[inputIndex].build());
            checkNotNull(column, vectors[index]);
        }
        return new Batch(vectors, rowCount);
    }

    private boolean readHeader() throws IOException {
        isHeaderPending = false;
        if (options.header() == CopyOptions.Header.PRESENT) {
            return ((TextRowParser) parser).readLine();
        }
        BytesVectorBuilder[] names = createFields();
        boolean hasHeader = parser.parseRow(names);
        for (int index = 0; hasHeader && index < names.length; index++) {
            Object name = names[index].build().getValue(DataType.TEXT, 0);
            if (!inputColumns.get(index).name().equals(name)) {
                throw RowParser.createFormatError(
                        "column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                                .formatted(
                                        index + 1, name, inputColumns.get(index).name()));
            }
        }
        return hasHeader;
    }

    private BytesVectorBuilder[] createFields() {
        BytesVectorBuilder[] fields = new BytesVectorBuilder[inputColumns.size()];
        for (int index = 0; index < fields.length; index++) {
            fields[index] = new BytesVectorBuilder(DataType.BYTEA, lineNumbers.length);
            fields[index].reserveBytes(previousByteCounts[index] * 9L / 8);
        }
        return fields;
    }

    private Vector decodeColumn(int inputIndex, BytesVector fields) {
        int byteCount = 0;
        for (int row = 0; row < fields.size(); row++) {
            byteCount += fields.lengths()[row];
        }
        previousByteCounts[inputIndex] = byteCount;
        if (options.isBinary()) {
            return decodeEachValue(inputColumns.get(inputIndex), fields);
        }
        try { // The builder has stored the fields without gaps.
            boolean isAscii = Utf8.isAsciiText(fields.data(), 0, byteCount);
            for (int row = 0; !isAscii && row < fields.size(); row++) {
                Utf8.checkText(fields.data(), fields.starts()[row], fields.lengths()[row]);
            }
            if (!options.allowsRounding()) {
                ExactText.checkVector(inputColumns.get(inputIndex).type(), fields);
            }
            return textCasts.get(inputIndex).evaluateBatch(new Batch(new Vector[] {fields}, fields.size()));
        } catch (NyalaException e) {
            // A vectorized cast does not tell which row failed.
            decodeEachValue(inputColumns.get(inputIndex), fields);
            throw e;
        }
    }

    private Vector decodeEachValue(Column column, BytesVector fields) {
        VectorBuilder builder = VectorBuilder.create(column.type(), fields.size());
        for (int row = 0; row < fields.size(); row++) {
            try {
                ByteBuffer field = ByteBuffer.wrap(fields.data(), fields.starts()[row], fields.lengths()[row]);
                builder.appendValue(
                        fields.isNull(row) ? null : valueFormat.readValue(column.type(), options.isBinary(), field));
                if (!options.allowsRounding() && !fields.isNull(row)) {
                    ExactText.parseValue(column.type(), fields.getString(row));
                }
            } catch (NyalaException e) {
                throw addLocation(e, "line " + lineNumbers[row] + ", column " + column.name());
            }
        }
        return builder.build();
    }

    private void checkNotNull(Column column, Vector values) {
        for (int row = 0; column.notNull() && row < values.size(); row++) {
            if (values.isNull(row)) {
                throw addLocation(TableWriteRunner.createNotNullError(table, column), "line " + lineNumbers[row]);
            }
        }
    }

    private NyalaException addLocation(NyalaException error, String location) {
        return new NyalaException(
                        error.getSqlState(),
                        "%s (COPY %s, %s)".formatted(error.getMessage(), table.getName(), location),
                        error)
                .withHint(error.getHint());
    }
}
