package io.nyala.function.registry;

import static io.nyala.common.SqlState.WRONG_OBJECT_TYPE;
import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.Coercions;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** "value operator ANY (array)" and ALL, which become a call $any(value, array, symbol, isAll). */
public final class QuantifiedComparisons {
    private static final String FUNCTION_NAME = "$any";
    /** A longer constant array is expanded only into an IN list. */
    private static final int MAX_EXPANDED_OPERAND_COUNT = 64;

    private QuantifiedComparisons() {}

    public static Expression resolveOperator(String symbol, Expression left, Expression array, boolean isAll) {
        DataType elementType;
        if (array.type().kind() == TypeKind.UNKNOWN) {
            elementType = CommonTypes.removeAllModifiers(
                    Coercions.resolveUnknown(left).type());
        } else if (array.type().kind() == TypeKind.ARRAY) {
            elementType = array.type().getElementType();
        } else {
            throw new NyalaException(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        Expression test = FunctionCatalog.resolveOperator(symbol, List.of(left, new Column(1, "element", elementType)));
        if (!test.type().equals(DataType.BOOLEAN)) {
            throw new NyalaException(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        Expression value = test instanceof Comparison comparison ? comparison.left() : Coercions.resolveUnknown(left);
        Expression elements = array.type().isNested()
                ? array
                : Coercions.coerceExpression(array, CommonTypes.getArrayType(elementType), CoercionContext.IMPLICIT);
        return new Call(
                FUNCTION_NAME,
                List.of(value, elements, new Literal(symbol, DataType.TEXT), new Literal(isAll, DataType.BOOLEAN)),
                DataType.BOOLEAN);
    }

    /** Returns an equivalent IN list, AND or OR if call is a quantified comparison with a constant array; else null. */
    public static @Nullable Expression expandConstantArray(Call call) {
        List<Expression> arguments = call.arguments();
        if (!call.name().equals(FUNCTION_NAME)
                || !(arguments.get(1) instanceof Literal array)
                || FunctionRegistry.isVolatile(arguments.get(0))) {
            return null;
        }
        if (!(array.value() instanceof List<?> values)) {
            return new Literal(null, DataType.BOOLEAN);
        }
        String symbol = (String) requireNonNull(((Literal) arguments.get(2)).value());
        boolean isAll = arguments.get(3).equals(Literal.TRUE);
        List<Expression> elements = values.stream()
                .<Expression>map(value -> new Literal(value, array.type().getElementType()))
                .toList();
        if (!elements.isEmpty() && (isAll ? symbol.equals("<>") || symbol.equals("!=") : symbol.equals("="))) {
            Expression inList = Coercions.buildInList(arguments.get(0), elements);
            return isAll ? new Not(inList) : inList;
        }
        if (elements.size() > MAX_EXPANDED_OPERAND_COUNT) {
            return null;
        }
        List<Expression> tests = elements.stream()
                .map(element -> FunctionCatalog.resolveOperator(symbol, List.of(arguments.get(0), element)))
                .toList();
        return isAll ? new And(tests) : new Or(tests);
    }
}
