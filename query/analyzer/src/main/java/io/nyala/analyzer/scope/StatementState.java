package io.nyala.analyzer.scope;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.AnalyzedQuery.ResultColumn;
import io.nyala.analyzer.context.AnalyzerLimits;
import io.nyala.analyzer.context.Parameters;
import io.nyala.analyzer.context.VolatileValues;
import io.nyala.analyzer.scope.QueryPlan.OutputColumn;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.plan.ColumnAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the analysis of one statement accumulates across all its query levels. */
public final class StatementState {
    private static final long TREE_BYTES_PER_CHARACTER = 16;

    private final AnalysisContext context;
    private final ParameterTypes parameters;
    private final Placeholders placeholders = new Placeholders();
    private final Map<Integer, Set<Integer>> columnIdsByRelationId = new LinkedHashMap<>();
    private final FunctionExpansions functionExpansions = new FunctionExpansions();
    private final RelationRows relationRows = new RelationRows();
    private final List<ColumnOrigin> selectedRowFields = new ArrayList<>();
    private final Set<Long> tableIds = new LinkedHashSet<>();
    private final Map<Expression.Column, UseCheck> useChecksByColumn = new HashMap<>();
    private final Map<VolatileValues.Site, Integer> occurrenceCounts = new HashMap<>();
    private final boolean hasRowMarkers;

    private final LiteralBinder literalBinder;
    private final SubqueryAnalyzer subqueryAnalyzer;
    private boolean checksPrivileges = true;
    private boolean checksViewOwners = true;
    private @Nullable SourceMap sourceMap;
    private boolean needsRowMarkers;
    private @Nullable Integer userId;
    private int relationCount;
    private int workTableCount;

    private record UseCheck(int viewDepth, Runnable check) {}

    public StatementState(
            AnalysisContext context,
            ParameterTypes parameters,
            boolean hasRowMarkers,
            LiteralBinder literalBinder,
            SubqueryAnalyzer subqueryAnalyzer) {
        this.hasRowMarkers = hasRowMarkers;
        this.context = context;
        this.parameters = parameters;
        this.literalBinder = literalBinder;
        this.subqueryAnalyzer = subqueryAnalyzer;
    }

    /** Returns the state of an analysis whose plan is only compared. It checks no privilege, and numbers columns from 0. */
    public static StatementState createForPrinting(
            AnalysisContext context, @Nullable SourceMap sourceMap, SubqueryAnalyzer subqueryAnalyzer) {
        StatementState state = new StatementState(
                new AnalysisContext(
                        context.snapshot(),
                        context.searchPath(),
                        context.userName(),
                        context.virtualTables(),
                        context.evaluationContext(),
                        Parameters.NONE,
                        new ColumnAllocator()),
                new ParameterTypes(Parameters.NONE),
                false,
                LiteralBinder.NONE,
                subqueryAnalyzer);
        state.checksPrivileges = false;
        state.sourceMap = sourceMap;
        return state;
    }

    public SubqueryAnalyzer getSubqueryAnalyzer() {
        return subqueryAnalyzer;
    }

    /** @param isInsideView whether the privileges in question are those of a view's owner */
    public boolean checksPrivileges(boolean isInsideView) {
        return checksPrivileges && (checksViewOwners || !isInsideView);
    }

    /** False for a query that is only stored or printed. */
    public boolean readsRows() {
        return checksPrivileges(true);
    }

    /** Returns how often this analysis has evaluated site, including this time. */
    int countOccurrence(VolatileValues.Site site) {
        return occurrenceCounts.merge(site, 1, Integer::sum);
    }

    /** For a query that is only stored as a view. A dump defines all views before it grants their owners any privilege. */
    public void skipChecksOfViewOwners() {
        checksViewOwners = false;
    }

    @Nullable
    SourceMap getSourceMap() {
        return sourceMap;
    }

    public FunctionExpansions getFunctionExpansions() {
        return functionExpansions;
    }

    /** Returns the binder of the literals in the statement's own text. */
    LiteralBinder getLiteralBinder() {
        return literalBinder;
    }

    /** Waits for the memory of the syntax tree of text, a stored definition that is about to be parsed, and returns text. */
    public String reserveSyntaxTree(String text) {
        getContext().evaluationContext().monitor().reservePlanBytes(TREE_BYTES_PER_CHARACTER * text.length());
        return text;
    }

    public AnalysisContext getContext() {
        return context;
    }

    public int getUserId() {
        if (userId == null) {
            userId = context.snapshot()
                    .findRole(context.userName())
                    .map(Role::id)
                    .orElse(Role.PUBLIC_ID);
        }
        return userId;
    }

    public ParameterTypes getParameters() {
        return parameters;
    }

    public Placeholders getPlaceholders() {
        return placeholders;
    }

    /**
     * Whether outer joins add a column that tells padded rows from rows of NULLs. Only a whole-row reference, as in
     * count(t.*), needs it. Those are rare, so one that is found makes the analysis start again with markers.
     */
    public boolean hasRowMarkers() {
        return hasRowMarkers;
    }

    public void requestRowMarkers() {
        needsRowMarkers = true;
    }

    public boolean needsRowMarkers() {
        return needsRowMarkers;
    }

    public int getRelationCount() {
        return relationCount;
    }

    public void countRelations(int count) {
        relationCount += count;
        if (relationCount > AnalyzerLimits.MAX_EXPANDED_RELATIONS) {
            throw new NyalaException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement exceeds the limit of " + AnalyzerLimits.MAX_EXPANDED_RELATIONS
                            + " subqueries and tables after views and WITH queries are expanded");
        }
    }

    public int allocateWorkTableId() {
        return workTableCount++;
    }

    public void recordRelationUse(int relationId) {
        columnIdsByRelationId.putIfAbsent(relationId, new TreeSet<>());
    }

    void recordColumnUse(ColumnOrigin origin) {
        requireNonNull(columnIdsByRelationId.get(origin.relationId())).add(origin.columnId());
    }

    /** Runs check whenever the text of scope names column. A policy that is expanded within that text may use it freely. */
    public void addUseCheck(Scope scope, Expression.Column column, Runnable check) {
        useChecksByColumn.put(column, new UseCheck(scope.views().size(), check));
    }

    void runUseCheck(Scope scope, Expression value) {
        UseCheck useCheck = value instanceof Expression.Column column ? useChecksByColumn.get(column) : null;
        if (useCheck != null && useCheck.viewDepth == scope.views().size()) {
            useCheck.check.run();
        }
    }

    public RelationRows getRelationRows() {
        return relationRows;
    }

    /** Records that the statement itself selects this column from a whole row, which may be the result of a view. */
    public void recordRowFieldUse(ColumnOrigin origin) {
        selectedRowFields.add(origin);
    }

    /**
     * Makes the columns of recordRowFieldUse dependencies, as those of a view that is being defined. Returns the ids of the
     * relations that the statement names itself.
     */
    public Set<Integer> addRowFieldDependencies() {
        Set<Integer> namedIds = Set.copyOf(columnIdsByRelationId.keySet());
        for (ColumnOrigin origin : selectedRowFields) {
            recordRelationUse(origin.relationId());
            recordColumnUse(origin);
        }
        return namedIds;
    }

    public void recordTableRead(long tableId) {
        tableIds.add(tableId);
    }

    public AnalyzedQuery createResult(QueryPlan plan) {
        List<ResultColumn> columns = new ArrayList<>();
        for (OutputColumn output : plan.outputs()) {
            ColumnOrigin origin = requireNonNullElse(output.origin(), new ColumnOrigin(0, 0));
            columns.add(new ResultColumn(output.name(), output.column(), origin.relationId(), origin.columnId()));
        }
        List<Dependency> dependencies = new ArrayList<>();
        columnIdsByRelationId.forEach(
                (relationId, columnIds) -> dependencies.add(new Dependency(relationId, List.copyOf(columnIds))));
        return new AnalyzedQuery(literalBinder.bindPlan(plan.root()), columns, dependencies, tableIds);
    }
}
