package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.text.TextFormat;
import io.nyala.metadata.Change;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TypeName;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.Objects;

/** Turns DROP PARTITION into a change. */
public final class PartitionDrops {
    private PartitionDrops() {}

    static void dropMatchingPartitions(StatementContext context, TableMetadata table, AlterAction.DropPartition drop) {
        List<KeyCondition> conditions = resolveFilters(context, table, drop);
        Change change = new Change.DropPartitions(table.getId(), conditions);
        if (table.hasFiles(new PartitionSelection.Matching(conditions))) {
            context.addChange(change);
        } else {
            context.skipChange(change);
            context.getSession()
                    .sendNotice(Notice.ofInformation(
                            "no partition of table \"" + table.getName() + "\" matches, skipping"));
        }
    }

    static List<KeyCondition> resolveFilters(
            StatementContext context, TableMetadata table, AlterAction.DropPartition drop) {
        return drop.filters().stream()
                .map(filter -> resolveFilter(context.getScope(), table, filter))
                .toList();
    }

    private static KeyCondition resolveFilter(
            SnapshotScope scope, TableMetadata table, AlterAction.PartitionFilter filter) {
        Column column = Definitions.getColumn(table, filter.columnName());
        if (!table.getPartitionKey().contains(column)) {
            throw new NyalaException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "column \"%s\" is not in the partition key of table \"%s\""
                            .formatted(column.name(), table.getName()));
        }
        SqlExpression expression = filter.value();
        if (expression == null) {
            return new KeyCondition(column.id(), KeyCondition.Comparison.EQUAL, null);
        }
        Object value =
                scope.analyzer().evaluateConstant(expression, column.type()).value();
        if (value == null) {
            throw new NyalaException(
                            SqlState.NULL_VALUE_NOT_ALLOWED,
                            "the value for partition column \"%s\" is NULL, which no partition matches"
                                    .formatted(column.name()))
                    .withHint("Use IS NULL to drop the partition whose key is NULL.")
                    .withPosition(expression.position());
        }
        checkExactValue(scope, column, expression, value);
        return new KeyCondition(column.id(), parseComparison(filter.operator()), value);
    }

    private static TypeName createUnconstrainedName(DataType type, int position) {
        return type.kind() == TypeKind.ARRAY
                ? TypeName.ofNested(
                        "array", List.of(createUnconstrainedName(type.getElementType(), position)), List.of(), position)
                : new TypeName(type.kind().getCatalogName(), position);
    }

    private static KeyCondition.Comparison parseComparison(String operator) {
        return switch (operator) {
            case "=" -> KeyCondition.Comparison.EQUAL;
            case "<>" -> KeyCondition.Comparison.NOT_EQUAL;
            case "<" -> KeyCondition.Comparison.LESS;
            case "<=" -> KeyCondition.Comparison.LESS_OR_EQUAL;
            case ">" -> KeyCondition.Comparison.GREATER;
            case ">=" -> KeyCondition.Comparison.GREATER_OR_EQUAL;
            default -> throw new IllegalArgumentException("unexpected operator " + operator);
        };
    }

    /** The assignment cast may round, and a rounded value would select partitions that the user did not name. */
    public static void checkExactValue(SnapshotScope scope, Column column, SqlExpression expression, Object value) {
        int position = expression.position();
        String text = TextFormat.formatValue(column.type(), value, scope.evaluationContext());
        SqlExpression converted = new SqlExpression.TypeCast(
                new SqlExpression.Constant(SqlExpression.ConstantKind.STRING, text, position),
                createUnconstrainedName(column.type(), position),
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
