package io.nyala.function.library.number;

import static io.nyala.common.SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION;

import io.nyala.common.NyalaException;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.FloatKernels;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.kernel.RowFunction;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.kernel.UnboxedDecimalKernels;
import io.nyala.function.number.ApproximateMath;
import io.nyala.function.number.DecimalMath;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Floats;
import io.nyala.function.number.Integers;
import io.nyala.function.registry.Declarations;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import org.apache.commons.numbers.core.ArithmeticUtils;

/** Powers, logarithms and number theory. */
public final class MathFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareFloatPowers();
        declareNumericPowers();
        FUNCTIONS
                .declareStable("pi() float8", "The constant pi.")
                .rewriteCall(_ -> new Literal(Math.PI, DataType.DOUBLE));
        FUNCTIONS
                .declare("random() float8", "A random value that is at least 0 and less than 1.")
                .markInfallible()
                .bindKernel(_ -> MathFunctions::generateRandomValues);
        FUNCTIONS
                .declareStable("div(numeric, numeric) numeric", "Quotient, truncated to an integer.")
                .evaluateRows(row -> Decimals.normalizeValue(
                        row.getNumeric(0).divide(Decimals.checkDivisor(row.getNumeric(1)), 0, RoundingMode.DOWN)));
        FUNCTIONS
                .declareStable("factorial(int8) numeric", "Factorial.")
                .evaluateRows(row -> DecimalMath.computeFactorial(row.getLong(0)));
        declareDivisibility(
                "gcd", "Greatest common divisor.", ArithmeticUtils::gcd, DecimalMath::computeGreatestCommonDivisor);
        declareDivisibility(
                "lcm", "Least common multiple.", ArithmeticUtils::lcm, DecimalMath::computeLeastCommonMultiple);
    }

    private MathFunctions() {}

    private static void declareFloatPowers() {
        FUNCTIONS.declareFloatFunction("sqrt |/", "Square root.", value -> {
            if (value < 0) {
                throw new NyalaException(
                        INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
            }
            return Math.sqrt(value);
        });
        FUNCTIONS.declareFloatFunction("cbrt ||/", "Cube root.", Math::cbrt);
        FUNCTIONS.declareFloatFunction(
                "exp",
                "e raised to the argument.",
                value -> Floats.checkRange(Math.exp(value), Double.isInfinite(value), Double.isInfinite(value)));
        FUNCTIONS.declareFloatFunction("ln", "Natural logarithm.", value -> {
            DecimalMath.checkLogarithmArgument(value);
            return Math.log(value);
        });
        FUNCTIONS.declareFloatFunction("log log10", "Base 10 logarithm.", value -> {
            DecimalMath.checkLogarithmArgument(value);
            return Math.log10(value);
        });
        FUNCTIONS
                .declareStable("power pow ^(float8, float8) float8", "The first argument raised to the second.")
                .bindKernel(MathFunctions::bindFloatPower);
    }

    /** A square has the results and the errors of a product. */
    private static ScalarKernel bindFloatPower(CallSite site) {
        if (!Double.valueOf(2).equals(site.findLiteral(1))) {
            return PrimitiveKernels.combineDoubles(MathFunctions::computePower);
        }
        ScalarKernel multiplication = FloatKernels.bindArithmetic('*', TypeKind.DOUBLE);
        return (arguments, rowCount) ->
                multiplication.evaluateRows(new FlatVector[] {arguments[0], arguments[0]}, rowCount);
    }

    private static void declareNumericPowers() {
        declareNumericFunction(
                "sqrt(numeric) numeric",
                "Square root.",
                (value, _) -> value.trySquareRoot(),
                row -> DecimalMath.computeSquareRoot(row.getNumeric(0)));
        declareNumericFunction(
                "exp(numeric) numeric",
                "e raised to the argument.",
                (value, _) -> ApproximateMath.tryExponential(value),
                row -> DecimalMath.computeExponential(row.getNumeric(0)));
        declareNumericFunction(
                "ln(numeric) numeric",
                "Natural logarithm.",
                (value, _) -> ApproximateMath.tryNaturalLogarithm(value),
                row -> DecimalMath.computeNaturalLogarithm(row.getNumeric(0)));
        declareNumericFunction(
                "log log10(numeric) numeric",
                "Base 10 logarithm.",
                (value, _) -> ApproximateMath.tryDecimalLogarithm(value),
                row -> DecimalMath.computeLogarithm(BigDecimal.TEN, row.getNumeric(0)));
        declareNumericFunction(
                "log(numeric, numeric) numeric",
                "The logarithm of the second argument to the base of the first.",
                ApproximateMath::tryLogarithm,
                row -> DecimalMath.computeLogarithm(row.getNumeric(0), row.getNumeric(1)));
        declareNumericFunction(
                "power pow ^(numeric, numeric) numeric",
                "The first argument raised to the second.",
                ApproximateMath::tryPower,
                row -> DecimalMath.computePower(row.getNumeric(0), row.getNumeric(1)));
    }

    private static void declareNumericFunction(
            String signature,
            String description,
            UnboxedDecimalKernels.Operation operation,
            RowFunction boxedFunction) {
        FUNCTIONS
                .declareStable(signature, description)
                .bindKernel(site -> UnboxedDecimalKernels.bindOperation(site, operation, boxedFunction));
    }

    private static void declareDivisibility(
            String name, String description, LongBinaryOperator longFunction, BinaryOperator<BigDecimal> function) {
        FUNCTIONS
                .declareStable(name + "(N, N) N for int4 int8", description)
                .bindKernel(site -> PrimitiveKernels.combineLongs((left, right) -> Integers.applyChecked(
                        longFunction, left, right, site.resultType().kind())));
        FUNCTIONS
                .declareStable(name + "(numeric, numeric) numeric", description)
                .evaluateRows(row -> function.apply(row.getNumeric(0), row.getNumeric(1)));
    }

    private static double computePower(double base, double exponent) {
        if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        DecimalMath.checkPowerArguments(base, exponent, Double.isNaN(exponent) || Math.floor(exponent) == exponent);
        boolean hasInfinity = Double.isInfinite(base) || Double.isInfinite(exponent);
        return Floats.checkRange(Math.pow(base, exponent), hasInfinity, hasInfinity || base == 0);
    }

    private static FlatVector generateRandomValues(FlatVector[] arguments, int rowCount) {
        return new DoubleVector(ThreadLocalRandom.current().doubles(rowCount).toArray(), null, rowCount);
    }
}
