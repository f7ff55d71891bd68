package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.scope.PlanExpressions;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Keeps a wider column type from changing the rows that a policy admits. Comparisons have the same result for the same values,
 * but a division of integers, a cast to text or the call of a SQL function may not.
 */
public final class PolicyTypes {
    private PolicyTypes() {}

    /** Passes changes to changeAdder, and throws if one of them retypes a column under such an operation of a policy. */
    public static void addCheckedChanges(
            StatementContext context, List<Change> changes, Consumer<List<Change>> changeAdder) {
        SnapshotScope previousScope = context.getScope();
        changeAdder.accept(changes);
        for (Change change : changes) {
            if (change instanceof Change.AlterColumnType alter) {
                RowPolicy.listAllPolicies(previousScope.getSnapshot())
                        .forEach(policy -> checkPolicy(policy, alter, previousScope, context.getScope()));
            }
        }
    }

    private static void checkPolicy(
            RowPolicy policy, Change.AlterColumnType alter, SnapshotScope previousScope, SnapshotScope scope) {
        if (policy.streamDependencies()
                .noneMatch(dependency -> dependency.relationId() == alter.tableId()
                        && dependency.columnIds().contains(alter.columnId()))) {
            return;
        }
        Optional<List<String>> previousOperations = listOperations(policy, previousScope);
        if (previousOperations.isPresent() && !previousOperations.equals(listOperations(policy, scope))) {
            MetadataSnapshot snapshot = scope.getSnapshot();
            Column column = snapshot.findTable(alter.tableId())
                    .flatMap(table -> table.findColumn(alter.columnId()))
                    .orElseThrow();
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "cannot alter the type of column \"%s\" because policy \"%s\" for table \"%s\" computes with it"
                                    .formatted(
                                            column.name(),
                                            policy.name(),
                                            snapshot.findTable(policy.tableId())
                                                    .orElseThrow()
                                                    .getName()))
                    .withHint("Drop the policy, make the change and create the policy again, in one transaction.");
        }
    }

    /** Describes the operations of policy that depend on their types. Returns nothing if it cannot be analyzed. */
    private static Optional<List<String>> listOperations(RowPolicy policy, SnapshotScope scope) {
        TableMetadata table = scope.getSnapshot().findTable(policy.tableId()).orElseThrow();
        List<String> operations = new ArrayList<>();
        try {
            policy.streamConditions()
                    .map(condition -> scope.analyzer().planUncheckedView(policy.toView(table, condition)))
                    .forEach(root -> PlanExpressions.rewriteExpressions(
                            root,
                            expression -> Expressions.rewriteBottomUp(expression, node -> {
                                describeOperation(node).ifPresent(operations::add);
                                return node;
                            })));
        } catch (NyalaException _) {
            return Optional.empty();
        }
        return Optional.of(operations);
    }

    private static Optional<String> describeOperation(Expression node) {
        boolean printsOperands = node.type().getPhysicalType() == PhysicalType.BYTES
                && node.type().kind() != TypeKind.NUMERIC;
        String operandTypes = node.getChildren().stream()
                .map(operand -> describeType(operand.type(), printsOperands))
                .toList()
                .toString();
        return switch (node) {
            case Expression.Call call -> Optional.of(call.name() + operandTypes);
            case Expression.Cast cast
            when printsOperands && !cast.operand().type().kind().isCharacter() -> Optional.of(operandTypes);
            // '0.1' is another number as a real than as a double precision.
            case Expression.Literal literal when literal.type().kind() == TypeKind.REAL -> Optional.of("real");
            default -> Optional.empty();
        };
    }

    /** Omits the differences that change no result. */
    private static String describeType(DataType type, boolean includesScale) {
        TypeKind kind = type.kind();
        return kind.isInteger()
                ? "integer"
                : kind.isCharacter() ? "text" : includesScale ? kind + " " + type.scale() : kind.name();
    }
}
