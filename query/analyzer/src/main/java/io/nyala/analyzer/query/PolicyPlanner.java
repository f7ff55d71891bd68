package io.nyala.analyzer.query;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.ViewBindings.BoundRelation;
import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.ColumnOrigin;
import io.nyala.analyzer.scope.LiteralBinder;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.RelationRows.RelationRow;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.ViewExpansion;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.relation.RelationHeader;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.Query;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the row policies of one table to a plan, for the role that applies in a scope. See journal/row-policies.md. */
public final class PolicyPlanner {
    /** The rows that a check applies to, and the condition of each policy that it uses. */
    public enum RowCheck {
        /** WITH CHECK, or USING if the policy has none. */
        NEW_ROW("new row", ""),
        /** USING, for the SELECT policies of a statement that reads the table. */
        NEW_ROW_VISIBLE("new row", ""),
        /** USING, for a row that ON CONFLICT is about to change. */
        CONFLICTING_ROW("new row", " (USING expression)"),
        /** USING, for a row that MERGE is about to change. */
        TARGET_ROW("target row", " (USING expression)");

        private final String subject;
        private final String suffix;

        RowCheck(String subject, String suffix) {
            this.subject = subject;
            this.suffix = suffix;
        }
    }

    /** @param policyName null for the disjunction of all permissive policies */
    private record Requirement(@Nullable String policyName, Expression condition) {}

    /** @param rows the input, extended by the results of the subqueries in requirements */
    private record BoundPolicies(PlanNode rows, List<Requirement> requirements) {}

    private record BoundCondition(PlanNode rows, Expression condition) {}

    private final Scope scope;
    private final AnalysisContext context;
    private final TableMetadata table;
    private final boolean isRestricted;
    private final List<RowPolicy> policies;

    /** @param table may be an earlier version, to which the current policies then apply */
    public PolicyPlanner(Scope scope, TableMetadata table) {
        this.scope = scope;
        this.context = scope.state().getContext();
        this.table = table;
        MetadataSnapshot snapshot = context.snapshot();
        // A query that is only stored or printed reads no row.
        isRestricted = scope.state().checksPrivileges(true)
                && RowSecurity.restrictsRole(
                        snapshot,
                        scope.getRoleId(),
                        snapshot.findTable(table.getId()).orElse(table));
        policies = isRestricted ? RowPolicy.listRolePolicies(snapshot, table.getId(), scope.getRoleId()) : List.of();
        if (isRestricted
                && "off"
                        .equals(context.evaluationContext()
                                .sessionFunctions()
                                .invokeFunction("current_setting", List.of("row_security")))) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "query would be affected by row-level security policy for table \"" + table.getName() + "\"");
        }
    }

    public boolean isRestricted() {
        return isRestricted;
    }

    /**
     * Returns those of rows that the USING conditions of each of commands admit, behind a security barrier.
     *
     * @param rows has one leading output for each column of the table
     */
    public PlanNode filterRows(PlanNode rows, List<Privilege> commands) {
        if (!isRestricted) {
            return rows;
        }
        List<Column> outputs = rows.getOutputColumns();
        PlanNode result = rows;
        for (Privilege command : commands) {
            BoundPolicies bound = bindPolicies(result, outputs, command, false);
            result = new PlanNode.Filter(
                    bound.rows,
                    Expressions.combineConjuncts(bound.requirements.stream()
                            .map(Requirement::condition)
                            .toList()));
        }
        return ViewBarriers.createBarrier(selectColumns(result, outputs), table.getName(), scope);
    }

    /**
     * Returns rows with a check that fails the statement at a row that the policies for command do not admit.
     *
     * @param row the output of rows for each column of the table
     * @param isChecked selects the rows to check
     */
    public PlanNode checkRows(
            PlanNode rows, List<Column> row, Expression isChecked, Privilege command, RowCheck check) {
        if (!isRestricted) {
            return rows;
        }
        BoundPolicies bound = bindPolicies(rows, row, command, check == RowCheck.NEW_ROW);
        List<Expression> violations = new ArrayList<>();
        List<Expression> failures = new ArrayList<>();
        for (Requirement requirement : bound.requirements) {
            String message = "%s violates row-level security policy%s%s for table \"%s\""
                    .formatted(
                            check.subject,
                            requirement.policyName == null ? "" : " \"" + requirement.policyName + "\"",
                            check.suffix,
                            table.getName());
            violations.add(new Comparison(ComparisonOperator.DISTINCT, requirement.condition, Literal.TRUE));
            // The call is volatile, so the optimizer cannot move it below a filter or a join of rows.
            failures.add(
                    FunctionRegistry.resolveCall("$policy_violation", List.of(new Literal(message, DataType.TEXT))));
        }
        Expression outcome = new Case(violations, failures, Literal.TRUE, DataType.BOOLEAN);
        return selectColumns(
                new PlanNode.Filter(
                        bound.rows, new Case(List.of(isChecked), List.of(outcome), Literal.TRUE, DataType.BOOLEAN)),
                rows.getOutputColumns());
    }

    /** A row must satisfy one permissive policy, and every restrictive one. */
    private BoundPolicies bindPolicies(PlanNode input, List<Column> row, Privilege command, boolean prefersCheck) {
        PlanNode rows = input;
        List<Expression> alternatives = new ArrayList<>();
        List<Requirement> requirements = new ArrayList<>();
        for (RowPolicy policy : policies) {
            ViewDefinition definition =
                    prefersCheck && policy.checkCondition() != null ? policy.checkCondition() : policy.usingCondition();
            if (definition != null && (policy.command() == null || policy.command() == command)) {
                BoundCondition bound = bindCondition(rows, row, policy, definition);
                rows = bound.rows;
                if (policy.isPermissive()) {
                    alternatives.add(bound.condition);
                } else {
                    requirements.add(new Requirement(policy.name(), bound.condition));
                }
            }
        }
        requirements.addFirst(new Requirement(
                null,
                switch (alternatives.size()) {
                    case 0 -> Literal.FALSE;
                    case 1 -> alternatives.getFirst();
                    default -> new Expression.Or(alternatives);
                }));
        return new BoundPolicies(rows, requirements);
    }

    private BoundCondition bindCondition(PlanNode rows, List<Column> row, RowPolicy policy, ViewDefinition definition) {
        checkExpandable(policy, definition);
        // As in PostgreSQL, a subquery has the privileges and the policies of the reader, which therefore owns the
        // view.
        ViewExpansion expansion = new ViewExpansion(
                new ViewMetadata(
                        new RelationHeader(policy.id(), table.getSchemaId(), policy.name(), scope.getRoleId()),
                        definition),
                context);
        List<ViewExpansion> views = new ArrayList<>(scope.views());
        views.add(expansion);
        Scope policyScope =
                Scope.createRoot(scope.state(), views).createChild(createNamespace(row, expansion), Clause.WHERE);
        try {
            Query.SelectBlock select =
                    (Query.SelectBlock) SqlParser.parseQuery(scope.state().reserveSyntaxTree(expansion.getQueryText()))
                            .body();
            Expression condition =
                    ExpressionBinder.bindCondition(policyScope, Objects.requireNonNull(select.where()), "POLICY");
            LiteralBinder literals = expansion.getLiteralBinder();
            return new BoundCondition(
                    literals.bindPlanAbove(DeferredPlanner.planDeferred(policyScope, rows, List.of(condition)), rows),
                    literals.bindExpression(condition));
        } catch (NyalaException exception) {
            // Drops the position, which refers to the policy's text.
            throw new NyalaException(exception.getSqlState(), exception.getMessage(), exception)
                    .withHint(exception.getHint());
        }
    }

    private void checkExpandable(RowPolicy policy, ViewDefinition definition) {
        if (scope.views().stream()
                .map(ViewExpansion::getView)
                .anyMatch(view ->
                        view.getId() == policy.id() && view.getDefinition().equals(definition))) {
            throw new NyalaException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in policy for relation \"" + table.getName() + "\"");
        }
        // A name of a missing column could resolve to another one, and so admit other rows.
        if (policy.hasMissingDependency(context.snapshot())) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "policy \"%s\" for table \"%s\" uses a relation or column that has been dropped or retyped"
                                    .formatted(policy.name(), table.getName()))
                    .withHint("The table's owner must alter or drop the policy.");
        }
    }

    /** Gives row the names that the table and its columns had when the condition was defined. */
    private Namespace createNamespace(List<Column> row, ViewExpansion expansion) {
        List<Field> rowFields = new ArrayList<>();
        for (var column : table.getColumns()) {
            rowFields.add(
                    new Field(column.name(), row.get(rowFields.size()), new ColumnOrigin(table.getId(), column.id())));
        }
        BoundRelation bound = expansion.getBindings().relations().stream()
                .filter(relation -> relation.relationId() == table.getId())
                .findFirst()
                .orElseThrow();
        List<Field> fields = expansion.bindRelationFields(bound, rowFields);
        if (fields.size() < bound.columnNamesById().size()) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "policy \"%s\" uses a column that this version of table \"%s\" lacks"
                            .formatted(expansion.getView().getName(), table.getName()));
        }
        scope.state().getRelationRows().addRelation(new RelationRow(table.getId(), rowFields, expansion));
        return Namespace.ofItem(bound.name(), bound.schemaName(), fields, rowFields);
    }

    private static PlanNode selectColumns(PlanNode input, List<Column> outputs) {
        return input.getOutputColumns().equals(outputs)
                ? input
                : new PlanNode.Project(input, outputs, List.<Expression>copyOf(outputs));
    }
}
