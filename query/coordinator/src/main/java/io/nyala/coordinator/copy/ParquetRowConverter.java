package io.nyala.coordinator.copy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.text.TextFormat;
import io.nyala.metadata.column.Column;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.ForeignFooters;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.WriterZone;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.storage.importing.ColumnMatcher;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.storage.importing.ValueValidator;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads one uploaded Parquet file as rows of a table. A column takes its values from a column=value directory, or else
 * from the file, and is otherwise NULL.
 */
final class ParquetRowConverter implements AutoCloseable {
    private final ParquetInput input;
    private final ParquetOptions options;
    private final EvaluationContext context;
    private final List<WideFileReader.Source> sources = new ArrayList<>();
    private final List<Evaluator> outputs = new ArrayList<>();
    private final WideFileReader batches;

    /** Takes over input, and closes it also if construction fails. */
    ParquetRowConverter(
            ParquetInput input,
            List<PartitionPath.Assignment> assignments,
            List<Column> columns,
            ParquetOptions options,
            UploadResources resources,
            EvaluationContext statementContext) {
        this.input = input;
        this.options = options;
        context = new EvaluationContext(
                ZoneOffset.UTC,
                statementContext.transactionStartMicros(),
                statementContext.statementStartMicros(),
                statementContext.sessionFunctions());
        try {
            ParquetFooter footer = ForeignFooters.readFooter(input);
            Map<Column, FileColumn.Supported> matches =
                    ColumnMatcher.matchColumns(footer.schema(), columns, options.coverage());
            matches.replaceAll((column, source) -> {
                WriterZone zone = footer.origin().findWriterZone(source, column.type());
                return (zone == null ? source : zone.markTimestamps(source)).maskSignExtension();
            });
            Map<Column, Object> pathValues =
                    PartitionPath.parseValues(assignments, columns, options.coverage(), this::parsePathValue);
            // nyala load reports them itself, except in an upsert.
            if (!options.isTree()) {
                options.coverage()
                        .reportMissingColumns(
                                columns, column -> matches.containsKey(column) || pathValues.containsKey(column));
            }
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
            batches = new WideFileReader(input, footer.rowGroups(), sources, resources);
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
        batches.close();
        input.close();
    }

    private Object parsePathValue(DataType type, String text) {
        return options.allowsRounding() ? TextFormat.parseValue(type, text, context) : ExactText.parseValue(type, text);
    }

    private Evaluator bindColumn(Column column, FileColumn.Supported source) {
        DataType readType = ColumnReader.chooseReadType(source, column.type());
        Column readColumn = new Column(column.id(), column.name(), readType, column.notNull());
        int readerIndex = sources.size();
        UnaryOperator<Vector> conversion;
        try {
            conversion = options.allowsRounding()
                    ? ColumnConversion.compileRounding(replaceJsonb(readType), column.type(), context)
                    : ColumnConversion.compileExact(replaceJsonb(readType), column.type());
        } catch (NyalaException e) {
            throw ColumnMatcher.addColumnName(column.name(), e);
        }
        sources.add(new WideFileReader.Source(
                source, () -> new ColumnReader(source, readType, !options.allowsRounding()), values -> {
                    ValueValidator.validateValues(readColumn, values.toFlat());
                    try {
                        return conversion.apply(values);
                    } catch (NyalaException e) {
                        throw ColumnMatcher.addColumnName(column.name(), e);
                    }
                }));
        return batch -> batch.getColumn(readerIndex);
    }

    /** A program that edits an export keeps the mark of jsonb, but not its normal form, so the values count as json. */
    private static DataType replaceJsonb(DataType type) {
        if (type.children().isEmpty()) {
            return type.kind() == TypeKind.JSONB ? DataType.of(TypeKind.JSON) : type;
        }
        return type.withChildren(
                type.children().stream().map(ParquetRowConverter::replaceJsonb).toList());
    }

    private static Vector checkPathValue(Column column, Vector values, @Nullable Object pathValue) {
        for (int row = 0; row < values.size(); row++) {
            if (!PartitionPath.matchesValue(pathValue, values.getValue(column.type(), row))) {
                throw new NyalaException(
                        SqlState.DATA_EXCEPTION,
                        "its directory and its rows disagree on column \"" + column.name() + "\"");
            }
        }
        return values;
    }
}
