package io.nyala.coordinator.copy;

import io.nyala.analyzer.query.NotNullChecks;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.format.PgValueFormat;
import io.nyala.coordinator.format.Utf8Validator;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Decodes chunks of rows into batches with all columns of the table. Errors name the line and the column. Confined to one
 * thread at a time.
 */
final class RowDecoder {
    private final FieldParser parser;
    private final CopyOptions options;
    private final TableMetadata table;
    private final List<Column> inputColumns;
    private final PgValueFormat valueFormat;
    private final List<Evaluator> textCasts;

    /** The size of each input column in the previous batch. */
    private final int[] previousByteCounts;

    private long[] lineNumbers = new long[0];

    RowDecoder(CopyOptions options, TableMetadata table, List<Column> inputColumns, EvaluationContext context) {
        this.options = options;
        this.table = table;
        this.inputColumns = inputColumns;
        previousByteCounts = new int[inputColumns.size()];
        parser = options.isBinary()
                ? BinaryRowSplitter::parseFields
                : new TextFieldParser(
                        options, inputColumns.stream().map(Column::name).toList());
        valueFormat = new PgValueFormat(context);
        Expression.Column field = new Expression.Column(0, "field", DataType.TEXT);
        textCasts = inputColumns.stream()
                .map(column ->
                        column.type().equals(DataType.TEXT) ? field : new Expression.Cast(field, column.type(), false))
                .map(cast -> ExpressionCompiler.compileExpression(cast, List.of(field), context))
                .toList();
    }

    static NyalaException addLocation(NyalaException error, TableMetadata table, String location) {
        return new NyalaException(
                        error.getSqlState(),
                        "%s (COPY %s, %s)".formatted(error.getMessage(), table.getName(), location),
                        error)
                .withHint(error.getHint());
    }

    /** May modify rows. */
    Batch decodeRows(BytesVector rows, long[] rowLineNumbers) {
        lineNumbers = rowLineNumbers;
        int rowCount = rows.size();
        BytesVectorBuilder[] fields = createFields(rowCount);
        for (int row = 0; row < rowCount; row++) {
            try {
                parser.parseFields(rows.data(), rows.starts()[row], rows.starts()[row] + rows.lengths()[row], fields);
            } catch (NyalaException e) {
                throw addLocation(e, table, "line " + lineNumbers[row]);
            }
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

    /** Throws unless the only row of header has the names of the input columns. */
    void checkHeader(BytesVector header) {
        BytesVectorBuilder[] names = createFields(1);
        parser.parseFields(header.data(), 0, header.lengths()[0], names);
        for (int index = 0; index < names.length; index++) {
            Object name = names[index].build().getValue(DataType.TEXT, 0);
            if (!inputColumns.get(index).name().equals(name)) {
                throw RowSplitter.createFormatError(
                        "column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                                .formatted(
                                        index + 1, name, inputColumns.get(index).name()));
            }
        }
    }

    private BytesVectorBuilder[] createFields(int rowCount) {
        BytesVectorBuilder[] fields = new BytesVectorBuilder[inputColumns.size()];
        for (int index = 0; index < fields.length; index++) {
            fields[index] = new BytesVectorBuilder(DataType.BYTEA, rowCount);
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
            boolean isAscii = Utf8Validator.isAsciiText(fields.data(), 0, byteCount);
            for (int row = 0; !isAscii && row < fields.size(); row++) {
                Utf8Validator.checkText(fields.data(), fields.starts()[row], fields.lengths()[row]);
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
                throw addLocation(e, table, "line " + lineNumbers[row] + ", column " + column.name());
            }
        }
        return builder.build();
    }

    private void checkNotNull(Column column, Vector values) {
        for (int row = 0; column.notNull() && row < values.size(); row++) {
            if (values.isNull(row)) {
                throw addLocation(NotNullChecks.createError(table, column), table, "line " + lineNumbers[row]);
            }
        }
    }
}
