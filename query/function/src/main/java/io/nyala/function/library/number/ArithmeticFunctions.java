package io.nyala.function.library.number;

import static java.util.Objects.requireNonNull;

import io.nyala.function.CoercionContext;
import io.nyala.function.cast.Coercions;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.ArithmeticOperator;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.DecimalKernels;
import io.nyala.function.kernel.FloatKernels;
import io.nyala.function.kernel.IntegerKernels;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.kernel.QuotientComparison;
import io.nyala.function.kernel.RowFunction;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.kernel.UnboxedDecimalKernels;
import io.nyala.function.number.Decimal128;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** The arithmetic and bitwise operators of the number types. */
public final class ArithmeticFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareIntegerOperators();
        declareFloatOperators();
        declareNumericOperators();
        declareBitOperators();
    }

    private ArithmeticFunctions() {}

    private static void declareIntegerOperators() {
        FUNCTIONS
                .declareStable("+(N, N) N for int2 int4 int8", "Sum.")
                .bindKernel(site -> IntegerKernels.bindArithmetic(
                        ArithmeticOperator.ADD, site.resultType().kind()));
        FUNCTIONS
                .declareStable("-(N, N) N for int2 int4 int8", "Difference.")
                .bindKernel(site -> IntegerKernels.bindArithmetic(
                        ArithmeticOperator.SUBTRACT, site.resultType().kind()));
        FUNCTIONS
                .declareStable("*(N, N) N for int2 int4 int8", "Product.")
                .bindKernel(site -> IntegerKernels.bindArithmetic(
                        ArithmeticOperator.MULTIPLY, site.resultType().kind()));
        FUNCTIONS
                .declareStable("/(N, N) N for int2 int4 int8", "Quotient, truncated toward zero.")
                .bindKernel(
                        site -> IntegerKernels.bindDivision(site.resultType().kind(), false));
        FUNCTIONS
                .declareStable("% mod(N, N) N for int2 int4 int8", "Remainder, with the sign of the dividend.")
                .bindKernel(
                        site -> IntegerKernels.bindDivision(site.resultType().kind(), true));
        FUNCTIONS
                .declareStable("+(N) N for int2 int4 int8 float4 float8 numeric", "The operand.")
                .rewriteCall(List::getFirst);
        FUNCTIONS
                .declareStable("-(N) N for int2 int4 int8", "Negation.")
                .rewriteCall(arguments -> FunctionCatalog.buildCall(
                        "-", new Literal(0L, arguments.getFirst().type()), arguments.getFirst()));
        FUNCTIONS
                .declareStable("abs @(N) N for int2 int4 int8", "Absolute value.")
                .bindKernel(site -> {
                    TypeKind kind = site.resultType().kind();
                    return PrimitiveKernels.mapLongs(value -> {
                        if (value == Long.MIN_VALUE) {
                            throw Integers.createRangeError(kind);
                        }
                        return Integers.checkRange(Math.abs(value), kind);
                    });
                });
    }

    private static void declareFloatOperators() {
        List<String> descriptions = List.of("Sum.", "Difference.", "Product.", "Quotient.");
        for (int index = 0; index < descriptions.size(); index++) {
            char symbol = "+-*/".charAt(index);
            Function<CallSite, ScalarKernel> factory = site ->
                    FloatKernels.bindArithmetic(symbol, site.resultType().kind());
            FUNCTIONS
                    .declareStable(symbol + "(N, N) N for float4 float8", descriptions.get(index))
                    .bindKernel(factory);
            FUNCTIONS
                    .declareStable(symbol + "(float4, float8) float8", descriptions.get(index))
                    .markInternal()
                    .bindKernel(factory);
            FUNCTIONS
                    .declareStable(symbol + "(float8, float4) float8", descriptions.get(index))
                    .markInternal()
                    .bindKernel(factory);
        }
        FUNCTIONS
                .declareStable("-(N) N for float4 float8", "Negation.")
                .markInfallible()
                .bindKernel(_ -> PrimitiveKernels.mapDoubles(value -> -value));
        FUNCTIONS
                .declareStable("abs @(N) N for float4 float8", "Absolute value.")
                .markInfallible()
                .bindKernel(_ -> PrimitiveKernels.mapDoubles(Math::abs));
    }

    private static void declareNumericOperators() {
        FUNCTIONS
                .declareStable("+(numeric, numeric) numeric", "Sum, with the larger scale.")
                .rewriteCall(arguments -> buildAddition("+", arguments))
                .bindKernel(site -> DecimalKernels.bindArithmetic(ArithmeticOperator.ADD, site));
        FUNCTIONS
                .declareStable("-(numeric, numeric) numeric", "Difference, with the larger scale.")
                .rewriteCall(arguments -> buildAddition("-", arguments))
                .bindKernel(site -> DecimalKernels.bindArithmetic(ArithmeticOperator.SUBTRACT, site));
        FUNCTIONS
                .declareStable("*(numeric, numeric) numeric", "Product, with the sum of the scales.")
                .deriveResultType(arguments ->
                        getProductType(arguments.get(0).type(), arguments.get(1).type()))
                .bindKernel(site -> DecimalKernels.bindArithmetic(ArithmeticOperator.MULTIPLY, site));
        FUNCTIONS
                .declareStable("/(numeric, numeric) numeric", "Quotient, with at least 16 significant digits.")
                .bindKernel(site -> DecimalKernels.bindDivision(site, -1, RoundingMode.HALF_UP));
        FUNCTIONS
                .declareStable(
                        "$round_quotient(numeric, numeric, int4, text) numeric",
                        "round(first / second, n) for a constant n and the name of a RoundingMode.")
                .markInternal()
                .bindKernel(site -> DecimalKernels.bindDivision(
                        site, Math.toIntExact((Long) requireNonNull(site.findLiteral(2))), RoundingMode.valueOf((String)
                                requireNonNull(site.findLiteral(3)))));
        FUNCTIONS
                .declareStable(
                        "$compare_quotient(numeric, numeric, numeric) int4", "The sign of first / second - third.")
                .markInternal()
                .bindKernel(QuotientComparison::new);
        FUNCTIONS
                .declareStable("% mod(numeric, numeric) numeric", "Remainder, with the sign of the dividend.")
                .rewriteCall(ArithmeticFunctions::buildRemainder)
                .bindKernel(DecimalKernels::bindRemainder);
        FUNCTIONS
                .declareStable("-(numeric) numeric", "Negation.")
                .deriveResultType(arguments -> arguments.getFirst().type())
                .markInfallible()
                .bindKernel(site -> bindSignChange(site, value -> -value, Decimal128::negateValue, BigDecimal::negate));
        FUNCTIONS
                .declareStable("abs @(numeric) numeric", "Absolute value.")
                .deriveResultType(arguments -> arguments.getFirst().type())
                .markInfallible()
                .bindKernel(site -> bindSignChange(site, Math::abs, Decimal128::removeSign, BigDecimal::abs));
    }

    private static void declareBitOperators() {
        FUNCTIONS
                .declareStable("&(N, N) N for int2 int4 int8", "Bitwise AND.")
                .markInfallible()
                .bindKernel(_ -> PrimitiveKernels.combineLongs((left, right) -> left & right));
        FUNCTIONS
                .declareStable("|(N, N) N for int2 int4 int8", "Bitwise OR.")
                .markInfallible()
                .bindKernel(_ -> PrimitiveKernels.combineLongs((left, right) -> left | right));
        FUNCTIONS
                .declareStable("#(N, N) N for int2 int4 int8", "Bitwise exclusive OR.")
                .markInfallible()
                .bindKernel(_ -> PrimitiveKernels.combineLongs((left, right) -> left ^ right));
        FUNCTIONS
                .declareStable("~(N) N for int2 int4 int8", "Bitwise NOT.")
                .markInfallible()
                .bindKernel(_ -> PrimitiveKernels.mapLongs(value -> ~value));
        FUNCTIONS
                .declareStable("<<(N, int4) N for int2 int4 int8", "Left shift.")
                .markInfallible()
                .bindKernel(site -> PrimitiveKernels.combineLongs(
                        switch (site.resultType().kind()) {
                            case SMALLINT -> (value, count) -> (short) ((int) value << count);
                            case INTEGER -> (value, count) -> (int) value << count;
                            default -> (value, count) -> value << count;
                        }));
        FUNCTIONS
                .declareStable(">>(N, int4) N for int2 int4 int8", "Arithmetic right shift.")
                .markInfallible()
                .bindKernel(site -> {
                    int countMask = site.resultType().kind() == TypeKind.BIGINT ? 63 : 31;
                    return PrimitiveKernels.combineLongs((value, count) -> value >> (count & countMask));
                });
    }

    /** Brings fixed-scale operands to one scale, so that the kernel adds unscaled integers. */
    private static Expression buildAddition(String symbol, List<Expression> arguments) {
        DataType commonType =
                Decimals.getCommonType(arguments.get(0).type(), arguments.get(1).type());
        DataType resultType = commonType.isFixedNumeric() ? Decimals.getAdditionType(commonType) : commonType;
        if (!resultType.isFixedNumeric()) {
            return new Call(symbol, arguments, resultType);
        }
        int scale = commonType.scale();
        List<Expression> operands = arguments.stream()
                .map(operand -> Coercions.coerceExpression(
                        operand,
                        Decimals.getExactType(Decimals.getIntegerDigits(operand.type()), scale),
                        CoercionContext.IMPLICIT))
                .toList();
        return new Call(symbol, operands, resultType);
    }

    /** Brings fixed-scale operands to their common type, so that the kernel divides unscaled integers. */
    private static Expression buildRemainder(List<Expression> arguments) {
        DataType type =
                Decimals.getCommonType(arguments.get(0).type(), arguments.get(1).type());
        return new Call(
                "%",
                type.isFixedNumeric()
                        ? arguments.stream()
                                .map(operand -> Coercions.coerceExpression(operand, type, CoercionContext.IMPLICIT))
                                .toList()
                        : arguments,
                type);
    }

    private static DataType getProductType(DataType left, DataType right) {
        return left.isFixedNumeric() && right.isFixedNumeric()
                ? Decimals.getArithmeticType(
                        Decimals.getIntegerDigits(left) + Decimals.getIntegerDigits(right),
                        left.scale() + right.scale())
                : DataType.NUMERIC;
    }

    private static ScalarKernel bindSignChange(
            CallSite site,
            LongUnaryOperator longFunction,
            Consumer<Decimal128> unboxedFunction,
            UnaryOperator<BigDecimal> boxedFunction) {
        RowFunction rowFunction = row -> boxedFunction.apply(row.getNumeric(0));
        if (!site.resultType().isFixedNumeric()) {
            return UnboxedDecimalKernels.bindOperation(
                    site,
                    (value, _) -> {
                        unboxedFunction.accept(value);
                        return true;
                    },
                    rowFunction);
        }
        ScalarKernel boxedKernel = new RowKernel(site, true, rowFunction);
        return (arguments, rowCount) -> {
            long[] values = Vectors.findLongs(arguments[0]);
            if (values == null || Vectors.countMagnitudeBits(values, rowCount) >= Long.SIZE - 1) {
                return boxedKernel.evaluateRows(arguments, rowCount);
            }
            long[] results = new long[rowCount];
            Arrays.setAll(results, row -> longFunction.applyAsLong(values[row]));
            return Vectors.wrapLongs(site.resultType(), results, arguments[0].nulls(), rowCount);
        };
    }
}
