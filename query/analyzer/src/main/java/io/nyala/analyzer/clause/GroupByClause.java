package io.nyala.analyzer.clause;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.context.AnalyzerLimits;
import io.nyala.analyzer.expression.CallBinder;
import io.nyala.analyzer.scope.CallMarkers;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.Query.AllItems;
import io.nyala.parser.ast.Query.Cube;
import io.nyala.parser.ast.Query.GroupingElement;
import io.nyala.parser.ast.Query.GroupingList;
import io.nyala.parser.ast.Query.GroupingSets;
import io.nyala.parser.ast.Query.Rollup;
import io.nyala.parser.ast.Query.SelectBlock;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A bound GROUP BY: its distinct key expressions, and its grouping sets as sets of key indexes. */
public final class GroupByClause {
    private final Scope scope;
    private final SelectList selectList;
    private final List<Expression> keys = new ArrayList<>();
    private final List<Expression> canonicalKeys = new ArrayList<>();

    /** For each select item that is a key of its own, the index of that key. */
    private final Map<Integer, Integer> keyIndexesByOutput = new HashMap<>();

    private final List<BitSet> sets;
    private final boolean hasGroups;

    public GroupByClause(Scope scope, SelectList selectList, SelectBlock select) {
        this.scope = scope.withClause(Clause.GROUP_BY);
        this.selectList = selectList;
        List<BitSet> product = List.of(new BitSet());
        for (GroupingElement element : select.groupBy()) {
            product = multiplySets(product, expandElement(element));
        }
        sets = select.isGroupByDistinct() ? product.stream().distinct().toList() : product;
        hasGroups = !keys.isEmpty() || select.groupBy().stream().anyMatch(element -> !(element instanceof AllItems));
    }

    /** False without GROUP BY, and for a GROUP BY ALL that finds no key. */
    public boolean hasGroups() {
        return hasGroups;
    }

    public List<Expression> getKeys() {
        return keys;
    }

    List<BitSet> getSets() {
        return sets;
    }

    /** @param keyValues the value of each key in terms of the aggregation's outputs */
    void bindOutputs(List<Expression> keyValues) {
        keyIndexesByOutput.forEach(
                (outputIndex, keyIndex) -> selectList.setKeyValue(outputIndex, keyValues.get(keyIndex)));
    }

    /** Returns the index of the first key that is written like expression, or -1. */
    int findKey(Expression expression) {
        return keys.isEmpty()
                ? -1
                : canonicalKeys.indexOf(scope.state().getPlaceholders().getCanonicalForm(expression));
    }

    /** Like findKey, but a call of a SQL function equals its body. For an expression that has no other value in a group. */
    int findInlinedKey(Expression expression) {
        return canonicalKeys.stream()
                .map(CallMarkers::removeAllMarkers)
                .toList()
                .indexOf(CallMarkers.removeAllMarkers(
                        scope.state().getPlaceholders().getCanonicalForm(expression)));
    }

    private List<BitSet> expandElement(GroupingElement element) {
        List<BitSet> result = new ArrayList<>();
        switch (element) {
            case GroupingList list -> result.add(bindList(list));
            case AllItems all -> {
                BitSet set = new BitSet();
                selectList
                        .listUnaggregatedOutputs()
                        .forEach(index -> set.set(
                                Errors.runAtPosition(all.position(), () -> addOutputKey(index, all.position()))));
                result.add(set);
            }
            case Rollup rollup -> {
                result.add(new BitSet());
                for (GroupingList list : rollup.lists()) {
                    result.addFirst(uniteSets(result.getFirst(), bindList(list)));
                    checkSetCount(result.size());
                }
            }
            case Cube cube -> {
                result.add(new BitSet());
                for (GroupingList list : cube.lists()) {
                    result = multiplySets(result, List.of(bindList(list), new BitSet()));
                }
            }
            case GroupingSets nested -> {
                for (GroupingElement nestedElement : nested.elements()) {
                    result.addAll(expandElement(nestedElement));
                    checkSetCount(result.size());
                }
            }
        }
        return result;
    }

    private static List<BitSet> multiplySets(List<BitSet> left, List<BitSet> right) {
        checkSetCount(left.size() * right.size());
        List<BitSet> product = new ArrayList<>();
        left.forEach(leftSet -> right.forEach(rightSet -> product.add(uniteSets(leftSet, rightSet))));
        return product;
    }

    private static BitSet uniteSets(BitSet left, BitSet right) {
        BitSet union = (BitSet) left.clone();
        union.or(right);
        return union;
    }

    private static void checkSetCount(int setCount) {
        if (setCount > AnalyzerLimits.MAX_GROUPING_SETS) {
            throw new NyalaException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "too many grouping sets present (maximum " + AnalyzerLimits.MAX_GROUPING_SETS + ")");
        }
    }

    private BitSet bindList(GroupingList list) {
        BitSet set = new BitSet();
        for (SqlExpression syntax : list.expressions()) {
            set.set(Errors.runAtPosition(syntax.position(), () -> bindKey(syntax)));
        }
        return set;
    }

    /** Returns the index of key, which is that of an equal earlier key if there is one. */
    private int addKey(Expression key, int position) {
        int index = findKey(key);
        return index >= 0 ? index : appendKey(key, position);
    }

    private int addOutputKey(int outputIndex, int position) {
        Expression key = selectList.getKey(outputIndex);
        return isIdentifiedByOutput(key)
                ? keyIndexesByOutput.computeIfAbsent(outputIndex, _ -> appendKey(key, position))
                : addKey(key, position);
    }

    /** An equal literal elsewhere does not mean the key, and two volatile items or subqueries can differ. */
    private boolean isIdentifiedByOutput(Expression key) {
        return key instanceof Literal
                || FunctionRegistry.isVolatile(key)
                || !scope.state().getPlaceholders().listPending(List.of(key)).isEmpty();
    }

    private int appendKey(Expression key, int position) {
        if (keys.size() == AnalyzerLimits.MAX_RESULT_COLUMNS) {
            throw createError(
                    SqlState.TOO_MANY_COLUMNS,
                    position,
                    "GROUP BY can have at most " + AnalyzerLimits.MAX_RESULT_COLUMNS + " keys");
        }
        keys.add(key);
        canonicalKeys.add(scope.state().getPlaceholders().getCanonicalForm(key));
        return keys.size() - 1;
    }

    /** Returns the key's index. A bare name means an input column if there is one, and otherwise an output column. */
    private int bindKey(SqlExpression syntax) {
        boolean isInputColumn = syntax instanceof ColumnReference reference
                && reference.parts().size() == 1
                && Namespace.findField(
                                scope.namespace().fields(), reference.parts().getFirst())
                        != null;
        int outputIndex = isInputColumn ? -1 : selectList.findOutput(syntax, "GROUP BY");
        if (outputIndex < 0) {
            Expression key = CallBinder.bindKey(scope, syntax);
            outputIndex = isIdentifiedByOutput(key) ? selectList.findValue(key) : -1;
            return outputIndex < 0 ? addKey(key, syntax.position()) : addOutputKey(outputIndex, syntax.position());
        }
        Expression key = selectList.getKey(outputIndex);
        Set<Column> columns = scope.state().getPlaceholders().getReferencedColumns(List.of(key));
        if (scope.calls().containsAggregate(columns)) {
            Clause.GROUP_BY.checkAggregateAllowed();
        } else if (scope.calls().containsWindow(columns)) {
            Clause.GROUP_BY.checkWindowAllowed();
        }
        return addOutputKey(outputIndex, syntax.position());
    }
}
