package io.nyala.analyzer.query;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression.Column;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.CommonTable;
import io.nyala.parser.ast.Query.SetOperation;
import io.nyala.parser.ast.Query.SetOperator;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Analyzes an entry of WITH RECURSIVE, which becomes a RecursiveUnion if it refers to itself. */
final class RecursiveQueryAnalyzer {
    private final Scope outerScope;
    private final CommonTable definition;
    private final int workTableId;
    /** Set while the recursive term is analyzed. */
    private @Nullable QueryPlan anchor;

    private boolean isStepAnalyzed;

    RecursiveQueryAnalyzer(Scope outerScope, CommonTable definition) {
        this.outerScope = outerScope;
        this.definition = definition;
        this.workTableId = outerScope.state().allocateWorkTableId();
    }

    QueryPlan analyzeDefinition() {
        Query query = definition.query();
        if (!(query.body() instanceof SetOperation operation) || operation.operator() != SetOperator.UNION) {
            return QueryAnalyzer.analyzeQuery(outerScope, query);
        }
        Scope scope = CommonTableBinding.declareTables(outerScope, query.commonTables(), query.isRecursive());
        QueryPlan anchorPlan = QueryAnalyzer.analyzeQuery(scope, operation.left());
        anchor = anchorPlan;
        QueryPlan step = QueryAnalyzer.analyzeQuery(scope, operation.right());
        anchor = null;
        isStepAnalyzed = true;
        int referenceCount = countSelfReferences(step.root());
        if (referenceCount == 0) {
            QueryPlan union = SetOperationAnalyzer.combineOperands(scope, operation, List.of(anchorPlan, step));
            return SelectAnalyzer.analyzeTrailingClauses(scope, union, query);
        } else if (referenceCount > 1) {
            throw createMisplacedReferenceError("more than once");
        } else if (!query.orderBy().isEmpty() || query.limit() != null || query.offset() != null) {
            throw createTrailingClauseError();
        }
        checkReferencePath(step.root());

        List<Column> columns = allocateColumns(anchorPlan);
        List<DataType> types = columns.stream().map(Column::type).toList();
        checkTypes(types, SetOperationAnalyzer.findCommonTypes(operation, List.of(anchorPlan, step)));
        if (!operation.isAll()) {
            columns.forEach(TypeResolver::checkComparable);
            columns.forEach(column -> TypeResolver.rejectPadding(column, "a recursive UNION"));
        }
        PlanNode root = new RecursiveUnion(
                workTableId,
                QueryAnalyzer.coerceOutputs(scope, anchorPlan, types),
                QueryAnalyzer.coerceOutputs(scope, step, types),
                !operation.isAll(),
                columns);
        return QueryPlan.ofColumns(root, columns);
    }

    QueryPlan planSelfReference() {
        if (isStepAnalyzed) {
            throw createTrailingClauseError();
        } else if (anchor == null) {
            throw new NyalaException(
                    SqlState.INVALID_RECURSION,
                    "recursive query \"" + definition.name()
                            + "\" does not have the form non-recursive-term UNION [ALL] recursive-term");
        }
        List<Column> columns = allocateColumns(anchor);
        return QueryPlan.ofColumns(new WorkTableScan(workTableId, columns), columns);
    }

    /** Each iteration can increase a length or a scale. The length of character(n) stays, since it implies the padding. */
    private static DataType getIterationType(DataType type) {
        return type.kind() == TypeKind.CHAR ? type : TypeResolver.removeModifiers(type);
    }

    private List<Column> allocateColumns(QueryPlan anchorPlan) {
        return anchorPlan.outputs().stream()
                .map(output -> outerScope.allocateColumn(
                        output.name(), getIterationType(output.column().type())))
                .toList();
    }

    private void checkTypes(List<DataType> anchorTypes, List<DataType> overallTypes) {
        for (int index = 0; index < anchorTypes.size(); index++) {
            if (!anchorTypes.get(index).equals(getIterationType(overallTypes.get(index)))) {
                throw createError(
                                SqlState.DATATYPE_MISMATCH,
                                definition.position(),
                                "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                                        .formatted(
                                                definition.name(),
                                                index + 1,
                                                anchorTypes.get(index),
                                                overallTypes.get(index)))
                        .withHint("Cast the output of the non-recursive term to the correct type.");
            }
        }
    }

    private int countSelfReferences(PlanNode root) {
        return (int) PlanTraversal.findNodes(root, WorkTableScan.class).stream()
                .filter(scan -> scan.workTableId() == workTableId)
                .count();
    }

    /** Refuses the operators above the self-reference under which the iteration is not monotonic. */
    private void checkReferencePath(PlanNode node) {
        List<PlanNode> inputs = node.getInputs();
        for (int index = 0; index < inputs.size(); index++) {
            if (countSelfReferences(inputs.get(index)) == 0) {
                continue;
            }
            JoinKind kind = switch (node) {
                case Join join -> join.kind();
                case DependentJoin join -> join.kind();
                default -> JoinKind.INNER;
            };
            if (index == 1 && (kind == JoinKind.MARK || kind == JoinKind.SINGLE)) {
                throw createMisplacedReferenceError("within a subquery");
            } else if (kind == JoinKind.FULL || kind == (index == 0 ? JoinKind.RIGHT : JoinKind.LEFT)) {
                throw createMisplacedReferenceError("within an outer join");
            } else if (node instanceof Aggregate aggregate && aggregate.keys().isEmpty()) {
                throw createMisplacedReferenceError("below an aggregate function");
            }
            checkReferencePath(inputs.get(index));
        }
    }

    private NyalaException createMisplacedReferenceError(String location) {
        return createError(
                SqlState.INVALID_RECURSION,
                definition.position(),
                "recursive reference to query \"" + definition.name() + "\" must not appear " + location);
    }

    private NyalaException createTrailingClauseError() {
        return createError(
                SqlState.FEATURE_NOT_SUPPORTED,
                definition.position(),
                "ORDER BY, LIMIT and OFFSET in a recursive query are not implemented");
    }
}
