package io.nyala.coordinator.statement;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Scope;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.function.TextFormat;
import io.nyala.metadata.Change;
import io.nyala.metadata.Column;
import io.nyala.metadata.DataFile;
import io.nyala.metadata.TableMetadata;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TypeName;
import io.nyala.vector.DataType;
import io.nyala.vector.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns DROP PARTITION and TRUNCATE into changes. */
final class PartitionDrops {
    private static final int MAX_RANGE_VALUE_COUNT = 10_000;

    private record KeyFilter(
            Column column,
            int keyIndex,
            String operator,
            @Nullable Object value) {
        boolean matchesFile(DataFile file) {
            Object key = file.partitionValues().get(keyIndex);
            if (key == null || value == null) {
                return operator.equals("=") && key == value;
            }
            int order = Values.compareValues(key, value);
            return operator.contains(order == 0 ? "=" : order < 0 ? "<" : ">");
        }
    }

    private PartitionDrops() {}

    static void dropMatchingPartitions(StatementContext context, TableMetadata table, AlterAction.DropPartition drop) {
        List<KeyFilter> filters = drop.filters().stream()
                .map(filter -> resolveFilter(context.getScope(), table, filter))
                .toList();
        Map<Integer, Object> equalValues = new HashMap<>();
        filters.stream()
                .filter(filter -> filter.operator().equals("="))
                .forEach(filter -> equalValues.put(filter.column().id(), filter.value()));
        Set<Map<Integer, Object>> selections = new LinkedHashSet<>();
        for (DataFile file : table.findFiles(equalValues)) {
            if (filters.stream().allMatch(filter -> filter.matchesFile(file))) {
                Map<Integer, Object> selection = new HashMap<>();
                filters.forEach(filter -> selection.put(
                        filter.column().id(), file.partitionValues().get(filter.keyIndex())));
                selections.add(selection);
            }
        }
        if (selections.size() > MAX_RANGE_VALUE_COUNT) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the ranges of DROP PARTITION match more than " + MAX_RANGE_VALUE_COUNT + " distinct key values");
        }
        if (selections.isEmpty()) {
            context.getSession()
                    .sendNotice(Notice.ofInformation(
                            "no partition of table \"" + table.getName() + "\" matches, skipping"));
        } else {
            dropPartitions(context, table, selections);
        }
    }

    /**
     * A statement on its own takes effect at its commit. In a longer transaction, the commit fails instead of erasing
     * a load that arrived after the statement.
     *
     * @param selections each holds key values by column id
     */
    static void dropPartitions(
            StatementContext context, TableMetadata table, Collection<Map<Integer, Object>> selections) {
        boolean isVerified =
                context.getTransaction().isBlock() || context.getTransaction().hasChanges();
        List<Change> changes = new ArrayList<>();
        for (Map<Integer, Object> selection : selections) {
            if (isVerified) {
                changes.add(Change.VerifyPartitions.of(table, selection));
            }
            changes.add(new Change.DropPartitions(table.getId(), selection));
        }
        context.addChanges(changes);
    }

    private static KeyFilter resolveFilter(Scope scope, TableMetadata table, AlterAction.PartitionFilter filter) {
        Column column = Definitions.getColumn(table, filter.columnName());
        int keyIndex = table.getPartitionKey().indexOf(column);
        if (keyIndex < 0) {
            throw new NyalaException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "column \"%s\" is not in the partition key of table \"%s\""
                            .formatted(column.name(), table.getName()));
        }
        Object value =
                scope.analyzer().evaluateConstant(filter.value(), column.type()).value();
        if (value != null) {
            checkExactValue(scope, column, filter.value(), value);
        }
        return new KeyFilter(column, keyIndex, filter.operator(), value);
    }

    /** The assignment cast may round, and a rounded value would select partitions that the user did not name. */
    private static void checkExactValue(Scope scope, Column column, SqlExpression expression, Object value) {
        int position = expression.position();
        String text = TextFormat.formatValue(column.type(), value, scope.evaluationContext());
        SqlExpression converted = new SqlExpression.TypeCast(
                new SqlExpression.Constant(SqlExpression.ConstantKind.STRING, text, position),
                new TypeName(column.type().kind().getCatalogName(), position),
                position);
        SqlExpression comparison = new SqlExpression.Operator("=", expression, converted, position);
        if (!Objects.equals(
                scope.analyzer().evaluateConstant(comparison, DataType.BOOLEAN).value(), true)) {
            throw new NyalaException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "the value for partition column \"%s\" is not exactly representable as %s"
                                    .formatted(column.name(), column.type()))
                    .withPosition(position);
        }
    }
}
