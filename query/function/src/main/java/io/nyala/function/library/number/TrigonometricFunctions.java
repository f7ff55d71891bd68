package io.nyala.function.library.number;

import static io.nyala.common.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import io.nyala.common.NyalaException;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.number.Floats;
import io.nyala.function.registry.Declarations;
import java.util.function.DoubleUnaryOperator;

/** Circular and hyperbolic functions. Those of degrees are exact at the multiples of 30 and 45 that have simple values. */
public final class TrigonometricFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    private static final double RADIANS_PER_DEGREE = Math.PI / 180;

    /** Beyond this, the square of a value absorbs an added 1. */
    private static final double LARGE_ARGUMENT = 0x1p28;

    static {
        declareRadians();
        declareDegrees();
        FUNCTIONS.declareFloatFunction("asinh", "Inverse hyperbolic sine.", TrigonometricFunctions::computeInverseSinh);
        declarePartialFunction(
                "acosh",
                "Inverse hyperbolic cosine.",
                value -> value > LARGE_ARGUMENT
                        ? Math.log(value) + Math.log(2)
                        : value < 1 ? Double.NaN : Math.log1p(value - 1 + Math.sqrt((value - 1) * (value + 1))));
        declarePartialFunction(
                "atanh",
                "Inverse hyperbolic tangent.",
                value -> Math.abs(value) > 1
                        ? Double.NaN
                        : Math.copySign(Math.log1p(2 * Math.abs(value) / (1 - Math.abs(value))) / 2, value));
    }

    private TrigonometricFunctions() {}

    private static void declareRadians() {
        FUNCTIONS.declareFloatFunction(
                "degrees",
                "Converts radians to degrees.",
                value -> Floats.checkRange(value / RADIANS_PER_DEGREE, Double.isInfinite(value), true));
        FUNCTIONS.declareFloatFunction(
                "radians",
                "Converts degrees to radians.",
                value -> Floats.checkRange(value * RADIANS_PER_DEGREE, true, value == 0));
        declarePartialFunction("sin", "Sine, of radians.", Math::sin);
        declarePartialFunction("cos", "Cosine, of radians.", Math::cos);
        declarePartialFunction("tan", "Tangent, of radians.", Math::tan);
        declarePartialFunction("cot", "Cotangent, of radians.", value -> 1 / Math.tan(value));
        declarePartialFunction("asin", "Inverse sine, in radians.", Math::asin);
        declarePartialFunction("acos", "Inverse cosine, in radians.", Math::acos);
        FUNCTIONS.declareFloatFunction("atan", "Inverse tangent, in radians.", Math::atan);
        FUNCTIONS
                .declareStable("atan2(float8, float8) float8", "Inverse tangent of y / x, in radians.")
                .bindKernel(_ -> PrimitiveKernels.combineDoubles(Math::atan2));
        FUNCTIONS.declareFloatFunction("sinh", "Hyperbolic sine.", Math::sinh);
        FUNCTIONS.declareFloatFunction("cosh", "Hyperbolic cosine.", Math::cosh);
        FUNCTIONS.declareFloatFunction("tanh", "Hyperbolic tangent.", Math::tanh);
    }

    private static void declareDegrees() {
        declarePartialFunction("sind", "Sine, of degrees.", TrigonometricFunctions::computeSine);
        declarePartialFunction("cosd", "Cosine, of degrees.", TrigonometricFunctions::computeCosine);
        double tangentOf45 = computeSine(45) / computeCosine(45);
        double cotangentOf45 = computeCosine(45) / computeSine(45);
        declarePartialFunction(
                "tand", "Tangent, of degrees.", value -> computeSine(value) / computeCosine(value) / tangentOf45 + 0.0);
        declarePartialFunction(
                "cotd",
                "Cotangent, of degrees.",
                value -> computeCosine(value) / computeSine(value) / cotangentOf45 + 0.0);
        declarePartialFunction(
                "asind",
                "Inverse sine, in degrees.",
                value -> Math.copySign(computeInverseSine(Math.abs(value)), value));
        declarePartialFunction(
                "acosd",
                "Inverse cosine, in degrees.",
                value -> value > 0.5
                        ? Math.acos(value) / Math.acos(0.5) * 60
                        : 90 - Math.copySign(computeInverseSine(Math.abs(value)), value));
        FUNCTIONS.declareFloatFunction(
                "atand", "Inverse tangent, in degrees.", value -> Math.atan(value) / Math.atan(1) * 45);
        FUNCTIONS
                .declareStable("atan2d(float8, float8) float8", "Inverse tangent of y / x, in degrees.")
                .bindKernel(_ -> PrimitiveKernels.combineDoubles((y, x) -> Math.atan2(y, x) / Math.atan(1) * 45));
    }

    private static double computeSine(double degrees) {
        double angle = Math.abs(degrees % 360);
        double sign = degrees % 360 < 0 != angle > 180 ? -1 : 1;
        angle = angle > 180 ? 360 - angle : angle;
        angle = angle > 90 ? 180 - angle : angle;
        return sign
                * (degrees % 360 == 0
                        ? degrees % 360
                        : angle <= 30 ? computeSmallSine(angle) : computeSmallCosine(90 - angle));
    }

    private static double computeCosine(double degrees) {
        double angle = Math.abs(degrees % 360);
        angle = angle > 180 ? 360 - angle : angle;
        double sign = angle > 90 ? -1 : 1;
        angle = angle > 90 ? 180 - angle : angle;
        return sign * (angle <= 60 ? computeSmallCosine(angle) : computeSmallSine(90 - angle));
    }

    /** degrees is between 0 and 30. */
    private static double computeSmallSine(double degrees) {
        return Math.sin(degrees * RADIANS_PER_DEGREE) / Math.sin(30 * RADIANS_PER_DEGREE) / 2;
    }

    /** degrees is between 0 and 60. */
    private static double computeSmallCosine(double degrees) {
        return 1 - (1 - Math.cos(degrees * RADIANS_PER_DEGREE)) / (1 - Math.cos(60 * RADIANS_PER_DEGREE)) / 2;
    }

    /** Returns degrees. value is not negative. */
    private static double computeInverseSine(double value) {
        return value <= 0.5 ? Math.asin(value) / Math.asin(0.5) * 30 : 90 - Math.acos(value) / Math.acos(0.5) * 60;
    }

    private static double computeInverseSinh(double value) {
        double magnitude = Math.abs(value);
        return Math.copySign(
                magnitude > LARGE_ARGUMENT
                        ? Math.log(magnitude) + Math.log(2)
                        : Math.log1p(magnitude + value * value / (1 + Math.sqrt(1 + value * value))),
                value);
    }

    /** Declares a function that returns NaN outside its domain, which is an error in SQL. */
    private static void declarePartialFunction(String name, String description, DoubleUnaryOperator function) {
        FUNCTIONS.declareFloatFunction(name, description, value -> {
            double result = function.applyAsDouble(value);
            if (Double.isNaN(result) && !Double.isNaN(value)) {
                throw new NyalaException(NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
            }
            return result;
        });
    }
}
