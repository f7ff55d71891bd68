package io.nyala.coordinator.copy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.ExpressionCompiler;
import io.nyala.function.TextFormat;
import io.nyala.function.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Column;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.storage.external.ColumnMatcher;
import io.nyala.storage.external.PartitionPath;
import io.nyala.storage.external.ValueValidator;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DataType;
import io.nyala.vector.FlatVector;
import io.nyala.vector.TypeKind;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads one uploaded Parquet file as rows of a table. A column takes its values from a column=value directory, or else
 * from the file, converted as in an assignment, and is otherwise NULL.
 */
final class ParquetRowConverter implements AutoCloseable {
    private final ParquetInput input;
    private final EvaluationContext context;
    private final List<ColumnReader> readers = new ArrayList<>();
    private final List<Evaluator> outputs = new ArrayList<>();
    private final BatchFileReader batches;

    /** Takes over input, and closes it also if construction fails. */
    ParquetRowConverter(ParquetInput input, String path, List<Column> columns, EvaluationContext context) {
        this.input = input;
        this.context = context;
        try {
            ParquetFooter footer = FooterParser.readFooter(input);
            Map<Column, FileColumn.Supported> matches = ColumnMatcher.matchColumns(footer.schema(), columns);
            Map<Column, Object> pathValues = PartitionPath.parseValues(
                    path, columns, (type, text) -> TextFormat.parseValue(type, text, context));
            for (Column column : columns) {
                FileColumn.Supported source = matches.get(column);
                Object pathValue = pathValues.get(column);
                if (source == null) {
                    FlatVector value =
                            ConstantVector.of(column.type(), pathValue, 1).value();
                    outputs.add(batch -> new ConstantVector(value, batch.rowCount()));
                } else if (pathValues.containsKey(column)) {
                    Evaluator stored = bindColumn(column, source);
                    outputs.add(batch -> checkPathValue(column, stored.evaluateBatch(batch), pathValue));
                } else {
                    outputs.add(bindColumn(column, source));
                }
            }
            batches = new BatchFileReader(input, footer.rowGroups(), readers);
        } catch (RuntimeException e) {
            input.close();
            throw e;
        }
    }

    /** Returns null after the last batch. */
    @Nullable
    Batch readBatch() {
        Batch batch = batches.readBatch();
        if (batch == null) {
            return null;
        }
        return new Batch(
                outputs.stream().map(output -> output.evaluateBatch(batch)).toArray(Vector[]::new), batch.rowCount());
    }

    @Override
    public void close() {
        input.close();
    }

    private Evaluator bindColumn(Column column, FileColumn.Supported source) {
        // Only a cast checks the syntax of json.
        DataType directType = column.type().kind() == TypeKind.JSON ? DataType.TEXT : column.type();
        DataType readType = ColumnReader.canRead(source, directType) ? directType : source.getType();
        Column readColumn = new Column(column.id(), column.name(), readType, false);
        int readerIndex = readers.size();
        readers.add(new ColumnReader(source, readType));
        Evaluator cast = compileCast(readColumn, column.type());
        return batch -> {
            Vector values = batch.getColumn(readerIndex);
            ValueValidator.validateValues(readColumn, values.toFlat());
            try {
                return cast.evaluateBatch(new Batch(new Vector[] {values}, batch.rowCount()));
            } catch (NyalaException e) {
                throw new NyalaException(e.getSqlState(), "column \"" + column.name() + "\": " + e.getMessage(), e);
            }
        };
    }

    private Evaluator compileCast(Column source, DataType targetType) {
        if (source.type().equals(targetType)) {
            return batch -> batch.getColumn(0);
        }
        CoercionContext coercion =
                source.type().kind() == TypeKind.TEXT ? CoercionContext.EXPLICIT : CoercionContext.ASSIGNMENT;
        if (!TypeCoercion.canCoerce(source.type(), targetType, coercion)) {
            throw new NyalaException(
                    SqlState.DATATYPE_MISMATCH,
                    "column \"%s\" is of type %s in the table but of type %s in the file"
                            .formatted(source.name(), targetType, source.type()));
        }
        Expression.Column operand = new Expression.Column(1, source.name(), source.type());
        return ExpressionCompiler.compileExpression(
                TypeCoercion.coerceExpression(operand, targetType, coercion), List.of(operand), context);
    }

    private static Vector checkPathValue(Column column, Vector values, @Nullable Object pathValue) {
        for (int row = 0; row < values.size(); row++) {
            if (Values.compareValues(values.getValue(column.type(), row), pathValue) != 0) {
                throw new NyalaException(
                        SqlState.DATA_EXCEPTION,
                        "its directory and its rows disagree on column \"" + column.name() + "\"");
            }
        }
        return values;
    }
}
