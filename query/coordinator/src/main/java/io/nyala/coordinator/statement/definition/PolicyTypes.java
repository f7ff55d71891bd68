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
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a wider column type from changing the rows that a policy admits. Comparisons have the same result for the same values,
 * but a division of integers, a cast to text or the call of a SQL function may not.
 */
public final class PolicyTypes {
    private static final Set<TypeKind> PRINTED_KINDS = Set.of(TypeKind.JSON, TypeKind.JSONB);

    private static final Set<String> SCALE_INDEPENDENT_FUNCTIONS =
            Set.of("+", "-", "*", "abs", "ceil", "floor", "round", "sign", "count", "max", "min", "sum");

    private PolicyTypes() {}

    /** Passes changes to changeAdder, and throws if one of them retypes a column under such an operation of a policy. */
    public static void addCheckedChanges(
            StatementContext context, List<Change> changes, Consumer<List<Change>> changeAdder) {
        SnapshotScope previousScope = context.getScope();
        changeAdder.accept(changes);
        for (Change change : changes) {
            if (change instanceof Change.AlterColumnType alter) {
                for (RowPolicy policy : RowPolicy.listAllPolicies(previousScope.getSnapshot())) {
                    if (policy.streamDependencies()
                            .noneMatch(dependency -> dependency.relationId() == alter.tableId()
                                    && dependency.columnIds().contains(alter.columnId()))) {
                        continue;
                    }
                    if (policy.hasMissingDependency(previousScope.getSnapshot())) {
                        suspendPolicy(
                                        policy,
                                        alter,
                                        previousScope.getSnapshot(),
                                        context.getScope().getSnapshot())
                                .ifPresent(suspension -> changeAdder.accept(List.of(suspension)));
                    } else {
                        checkPolicy(policy, alter, previousScope, context.getScope());
                    }
                }
            }
        }
    }

    /** A policy that awaits the UNDROP of another table cannot be analyzed, so it must not take effect again with a wider type. */
    private static Optional<Change> suspendPolicy(
            RowPolicy policy, Change.AlterColumnType alter, MetadataSnapshot previous, MetadataSnapshot snapshot) {
        return hasRetypedColumn(
                        List.of(alter.columnId()),
                        previous.findTable(alter.tableId()).orElseThrow().getColumns(),
                        snapshot.findTable(alter.tableId()).orElseThrow().getColumns())
                ? Optional.of(
                        new Change.ReplaceObject(policy.withMissingDependency().toObject()))
                : Optional.empty();
    }

    private static void checkPolicy(
            RowPolicy policy, Change.AlterColumnType alter, SnapshotScope previousScope, SnapshotScope scope) {
        Optional<List<String>> previousOperations = listOperations(policy, alter, previousScope);
        if (previousOperations.isPresent() && !previousOperations.equals(listOperations(policy, alter, scope))) {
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
    private static Optional<List<String>> listOperations(
            RowPolicy policy, Change.AlterColumnType alter, SnapshotScope scope) {
        TableMetadata table = scope.getSnapshot().findTable(policy.tableId()).orElseThrow();
        List<String> operations = new ArrayList<>();
        try {
            for (ViewDefinition condition : policy.streamConditions().toList()) {
                PlanNode root = scope.analyzer().planUncheckedView(policy.toView(table, condition));
                PlanExpressions.rewriteExpressions(
                        root,
                        expression -> Expressions.rewriteBottomUp(expression, node -> {
                            describeOperation(node, alter.newType()).ifPresent(operations::add);
                            return node;
                        }));
                PlanTraversal.visitNodes(root, node -> {
                    if (node instanceof PlanNode.Aggregate aggregate) {
                        aggregate
                                .calls()
                                .forEach(call -> operations.add(describeSetCall(
                                        call.name(), call.outputs().getFirst(), call.arguments())));
                    } else if (node instanceof PlanNode.Window window) {
                        window.calls()
                                .forEach(call ->
                                        operations.add(describeSetCall(call.name(), call.output(), call.arguments())));
                    }
                });
            }
        } catch (NyalaException _) {
            return Optional.empty();
        }
        return Optional.of(operations);
    }

    private static Optional<String> describeOperation(Expression node, DataType newType) {
        return switch (node) {
            case Expression.Call call ->
                Optional.of(call.name()
                        + call.arguments().stream()
                                .map(argument -> describeKind(argument.type()) + describeScale(call.name(), argument))
                                .toList()
                        + (call.name().equals("$field") ? "" : describePrinted(call, call.arguments())));
            case Expression.Cast cast
            when !cast.operand().type().kind().isCharacter() ->
                Optional.of(describePrinted(cast, List.of(cast.operand())))
                        .filter(description -> !description.isEmpty());
            // '0.1' is another number as a real than as a double precision.
            case Expression.Literal literal when literal.type().kind() == TypeKind.REAL -> Optional.of("real");
            // A comparison of floating-point numbers rounds a numeric operand.
            case Expression.Condition _
            when newType.containsKind(kind -> kind == TypeKind.DOUBLE)
                    && node.getChildren().stream()
                            .anyMatch(operand -> operand.type().kind() == TypeKind.NUMERIC) -> Optional.of("numeric");
            default -> Optional.empty();
        };
    }

    /** Describes an aggregate or window call. */
    private static String describeSetCall(String name, Expression result, List<Expression.Column> arguments) {
        return describePrinted(result, arguments)
                + arguments.stream()
                        .map(argument -> describeScale(name, argument))
                        .toList();
    }

    /** The scale of an argument decides the digits of a quotient, a root or an average. */
    private static String describeScale(String functionName, Expression argument) {
        DataType type = argument.type();
        return type.kind() == TypeKind.NUMERIC && !SCALE_INDEPENDENT_FUNCTIONS.contains(functionName)
                ? Integer.toString(type.scale())
                : "";
    }

    /** Describes the types of operands if result may contain their text, and otherwise returns the empty string. */
    private static String describePrinted(Expression result, List<? extends Expression> operands) {
        return result.type().kind().isCharacter()
                        || PRINTED_KINDS.contains(result.type().kind())
                ? operands.stream()
                        .map(operand -> describeType(operand.type()))
                        .toList()
                        .toString()
                : "";
    }

    private static String describeType(DataType type) {
        return describeKind(type)
                + (type.kind() == TypeKind.NUMERIC ? type.scale() : "")
                + type.children().stream().map(PolicyTypes::describeType).toList();
    }

    /** Omits the differences that change no result. */
    private static String describeKind(DataType type) {
        TypeKind kind = type.kind();
        return kind.isInteger() ? "integer" : kind.isCharacter() ? "text" : kind.name();
    }

    /**
     * Whether a table that policy reads, even a dropped one, has widened a column since version, other than to a longer integer or text. No statement
     * could check that against the policy of a dropped table.
     */
    static boolean readsRetypedColumn(MetadataSnapshot snapshot, RowPolicy policy, long version) {
        TableHistory history = snapshot.getHistory();
        return policy.streamDependencies()
                .filter(dependency -> dependency.relationId() != policy.tableId())
                .anyMatch(dependency -> hasRetypedColumn(
                        dependency.columnIds(),
                        history.findColumns(dependency.relationId(), version).orElse(List.of()),
                        history.findColumns(dependency.relationId(), Long.MAX_VALUE)
                                .orElse(List.of())));
    }

    private static boolean hasRetypedColumn(
            List<Integer> columnIds, List<Column> previousColumns, List<Column> columns) {
        return previousColumns.stream()
                .filter(previous -> columnIds.contains(previous.id()))
                .anyMatch(previous -> columns.stream()
                        .anyMatch(column -> column.id() == previous.id()
                                && !describeType(column.type()).equals(describeType(previous.type()))));
    }
}
