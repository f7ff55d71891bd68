package io.nyala.function.evaluator;

import io.nyala.function.EvaluationContext;
import io.nyala.function.cast.CastKernels;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.MembershipTests;
import io.nyala.function.kernel.NullTest;
import io.nyala.function.kernel.RangeTest;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.kernel.ValueTest;
import io.nyala.function.registry.Declaration;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.type.CastRules;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Translates the expressions of one projection or filter to nodes. Equal subexpressions share one node. */
final class NodeCompiler {
    private static final RangeTest IS_TRUE = new RangeTest(1, 1, false);
    private static final RangeTest IS_FALSE = new RangeTest(0, 0, false);

    private final Map<Integer, Integer> columnIndexesById = new HashMap<>();
    private final Map<Subtree, ValueNode> sharedNodes = new HashMap<>();
    private final IdentityHashMap<Expression, Subtree> subtrees = new IdentityHashMap<>();
    private final EvaluationContext context;
    /** Whether an enclosing node already evaluates its subtree per dictionary entry. */
    private boolean isInSingleColumnTree;

    NodeCompiler(List<Column> inputColumns, EvaluationContext context) {
        this.context = context;
        for (int index = 0; index < inputColumns.size(); index++) {
            columnIndexesById.put(inputColumns.get(index).id(), index);
        }
    }

    ValueNode compileValue(Expression input) {
        Expression expression = removeRelabeling(input);
        if (expression instanceof Literal literal) {
            FlatVector value =
                    ConstantVector.of(literal.type(), literal.value(), 1).value();
            return frame -> new ConstantVector(value, frame.getRowCount());
        }
        Subtree subtree = Subtree.describeExpression(expression, subtrees);
        if (subtree.isVolatile()) {
            return createValueNode(expression);
        }
        ValueNode sharedNode = sharedNodes.get(subtree);
        if (sharedNode == null) {
            int columnIndex = expression instanceof Column ? -1 : findOnlyColumn(expression);
            ValueNode node = columnIndex < 0
                    ? createValueNode(expression)
                    : new SingleColumnValue(columnIndex, compileSingleColumnTree(() -> createValueNode(expression)));
            int slot = sharedNodes.size();
            sharedNode = frame -> frame.evaluateShared(slot, node);
            sharedNodes.put(subtree, sharedNode);
        }
        return sharedNode;
    }

    /** Compiles a filter that passes the rows for which condition is expected. A NULL condition never passes. */
    FilterNode compileFilter(Expression condition, boolean expected) {
        return compileSingleColumnFilter(condition, () -> createFilterNode(condition, expected));
    }

    private FilterNode compileSingleColumnFilter(Expression condition, Supplier<FilterNode> factory) {
        int columnIndex = findOnlyColumn(condition);
        return columnIndex < 0 ? factory.get() : new SingleColumnFilter(columnIndex, compileSingleColumnTree(factory));
    }

    private <T> T compileSingleColumnTree(Supplier<T> factory) {
        isInSingleColumnTree = true;
        T node = factory.get();
        isInSingleColumnTree = false;
        return node;
    }

    /** Returns the index of the only column of a maximal subtree that can be evaluated per dictionary entry, or -1. */
    private int findOnlyColumn(Expression expression) {
        if (isInSingleColumnTree) {
            return -1;
        }
        Subtree subtree = Subtree.describeExpression(expression, subtrees);
        Column column = subtree.onlyColumn();
        return column == null || subtree.isVolatile() ? -1 : getColumnIndex(column);
    }

    private ValueNode createValueNode(Expression expression) {
        return switch (expression) {
            case Literal literal -> compileValue(literal);
            case Column column -> compileColumn(getColumnIndex(column));
            case Call call -> compileCall(CallFusion.fuseCalls(call));
            case Cast cast ->
                new CallNode(CastKernels.bindCast(cast, context), compileOperands(List.of(cast.operand())), false);
            case Coalesce coalesce -> new CoalesceNode(compileValues(coalesce.operands()), coalesce.type());
            case Case node ->
                new CaseNode(
                        compileFilters(node.conditions(), true),
                        compileValues(node.results()),
                        compileValue(node.defaultResult()),
                        node.defaultResult() instanceof Literal,
                        node.type());
            case Comparison comparison ->
                (ValueNode) compileComparison(comparison.operator(), comparison.left(), comparison.right());
            case And and -> new LogicalValue(compileValues(and.operands()), 0);
            case Or or -> new LogicalValue(compileValues(or.operands()), 1);
            case Not not -> new TestNode(compileOperand(not.operand()), IS_FALSE);
            case IsNull isNull -> new TestNode(compileOperand(isNull.operand()), new NullTest(true));
            case InList inList ->
                hasOnlyConstants(inList) ? compileMembership(inList, false) : createValueNode(expandInList(inList));
        };
    }

    private FilterNode createFilterNode(Expression condition, boolean expected) {
        return switch (condition) {
            case Not not -> createFilterNode(not.operand(), !expected);
            case And and
            when !and.operands().isEmpty() ->
                expected ? compileConjunction(and.operands()) : new OrFilter(compileFilters(and.operands(), false));
            case Or or
            when !or.operands().isEmpty() ->
                expected
                        ? new OrFilter(compileFilters(or.operands(), true))
                        : new AndFilter(compileFilters(or.operands(), false));
            case Comparison(ComparisonOperator operator, Expression left, Expression right) ->
                compileComparison(expected ? operator : operator.negateOperator(), left, right);
            case IsNull isNull -> new TestNode(compileOperand(isNull.operand()), new NullTest(expected));
            case InList inList ->
                hasOnlyConstants(inList)
                        ? compileMembership(inList, !expected)
                        : createFilterNode(expandInList(inList), expected);
            default -> new TestNode(compileOperand(condition), expected ? IS_TRUE : IS_FALSE);
        };
    }

    private static ValueNode compileColumn(int columnIndex) {
        return frame -> {
            Vector column = frame.getBatch().getColumn(columnIndex);
            return frame.hasAllRows() ? column : column.gatherRows(frame.getRows(), frame.getRowCount());
        };
    }

    private ValueNode compileCall(Call call) {
        Declaration declaration = FunctionCatalog.getDeclaration(call);
        ScalarKernel kernel =
                declaration.createKernel(new CallSite(call.name(), call.arguments(), call.type(), context));
        return new CallNode(kernel, compileOperands(call.arguments()), declaration.isVolatile());
    }

    /** Returns a node that is also a ValueNode. */
    private FilterNode compileComparison(ComparisonOperator operator, Expression left, Expression right) {
        if (left instanceof Literal && !(right instanceof Literal)) {
            return compileComparison(operator.swapOperands(), right, left);
        }
        Comparison fused = CallFusion.fuseComparison(operator, left, right);
        if (fused != null) {
            return compileComparison(operator, fused.left(), fused.right());
        }
        if (right instanceof Literal literal && literal.value() != null) {
            ValueTest test = RangeTest.findTest(operator, literal);
            if (literal.type().getPhysicalType() == PhysicalType.BYTES
                    && (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL)) {
                test = MembershipTests.createTest(
                        literal.type(), List.of(literal.value()), operator == ComparisonOperator.NOT_EQUAL);
            }
            if (test != null) {
                return new TestNode(compileOperand(left), test);
            }
        }
        return new ComparisonNode(operator, compileOperand(left), compileOperand(right));
    }

    /** Merges all bounds on one operand, such as those of BETWEEN, into one range test at the first bound's index. */
    private FilterNode compileConjunction(List<Expression> conjuncts) {
        Map<Expression, RangeTest> rangesByOperand = new HashMap<>();
        List<Expression> boundedOperands = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            Expression boundedOperand = null;
            if (conjunct instanceof Comparison(ComparisonOperator operator, Expression left, Literal right)
                    && !Subtree.describeExpression(left, subtrees).isVolatile()) {
                RangeTest range = RangeTest.findTest(operator, right);
                if (range != null && !range.isNegated()) {
                    rangesByOperand.merge(left, range, RangeTest::intersectRange);
                    boundedOperand = left;
                }
            }
            boundedOperands.add(boundedOperand);
        }
        List<FilterNode> nodes = new ArrayList<>();
        for (int index = 0; index < conjuncts.size(); index++) {
            Expression operand = boundedOperands.get(index);
            RangeTest range = rangesByOperand.remove(operand);
            if (operand == null) {
                nodes.add(compileFilter(conjuncts.get(index), true));
            } else if (range != null) {
                nodes.add(compileSingleColumnFilter(operand, () -> new TestNode(compileOperand(operand), range)));
            }
        }
        return nodes.size() == 1 ? nodes.getFirst() : new AndFilter(nodes);
    }

    private TestNode compileMembership(InList inList, boolean isNegated) {
        List<Object> constants = new ArrayList<>();
        for (Expression candidate : inList.candidates()) {
            constants.add(((Literal) candidate).value());
        }
        return new TestNode(
                compileOperand(inList.operand()),
                MembershipTests.createTest(inList.operand().type(), constants, isNegated));
    }

    private static boolean hasOnlyConstants(InList inList) {
        return inList.candidates().stream().allMatch(NodeCompiler::isConstant);
    }

    private static boolean isConstant(Expression expression) {
        return expression instanceof Literal literal && literal.value() != null;
    }

    /** Returns an OR of a list of the constant candidates, and one comparison per other candidate. */
    private static Expression expandInList(InList inList) {
        List<Expression> constants = new ArrayList<>();
        List<Expression> disjuncts = new ArrayList<>();
        for (Expression candidate : inList.candidates()) {
            if (isConstant(candidate)) {
                constants.add(candidate);
            } else {
                disjuncts.add(new Comparison(ComparisonOperator.EQUAL, inList.operand(), candidate));
            }
        }
        if (!constants.isEmpty()) {
            disjuncts.addFirst(new InList(inList.operand(), constants));
        }
        return new Or(disjuncts);
    }

    private List<ValueNode> compileValues(List<Expression> expressions) {
        List<ValueNode> nodes = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            nodes.add(compileValue(expression));
        }
        return nodes;
    }

    private List<FilterNode> compileFilters(List<Expression> conditions, boolean expected) {
        List<FilterNode> nodes = new ArrayList<>(conditions.size());
        for (Expression condition : conditions) {
            nodes.add(compileFilter(condition, expected));
        }
        return nodes;
    }

    private Operand[] compileOperands(List<Expression> expressions) {
        Operand[] operands = new Operand[expressions.size()];
        for (int index = 0; index < operands.length; index++) {
            operands[index] = compileOperand(expressions.get(index));
        }
        return operands;
    }

    private Operand compileOperand(Expression expression) {
        return new Operand(
                compileValue(expression),
                removeRelabeling(expression) instanceof Column column ? getColumnIndex(column) : -1);
    }

    private int getColumnIndex(Column column) {
        Integer index = columnIndexesById.get(column.id());
        if (index == null) {
            throw new IllegalArgumentException(column + " is not an input column");
        }
        return index;
    }

    private static Expression removeRelabeling(Expression expression) {
        return expression instanceof Cast cast
                        && CastRules.isRelabeling(cast.operand().type(), cast.type())
                ? removeRelabeling(cast.operand())
                : expression;
    }
}
