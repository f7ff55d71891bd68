package io.nyala.coordinator.copy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.cast.NestedCasts;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.number.Decimals;
import io.nyala.function.text.TextFormat;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts vectors of a file column to the type of a table column. A conversion is confined to one thread. */
final class ColumnConversion {
    private ColumnConversion() {}

    /** Returns PostgreSQL's assignment cast, which may round. Text is parsed into any type. */
    static UnaryOperator<Vector> compileRounding(DataType source, DataType target, EvaluationContext context) {
        if (hasEqualShape(source, target)) {
            return compileNested(source, target, (from, to) -> compileRounding(from, to, context));
        }
        checkConvertible(source, target);
        if (source.equals(target)) {
            return UnaryOperator.identity();
        }
        Expression.Column operand = new Expression.Column(0, "value", source);
        Evaluator cast = ExpressionCompiler.compileExpression(
                new Expression.Cast(operand, target, false), List.of(operand), context);
        return values -> cast.evaluateBatch(new Batch(new Vector[] {values}, values.size()));
    }

    /** Returns a conversion that throws unless each result equals its input. */
    static UnaryOperator<Vector> compileExact(DataType source, DataType target) {
        if (hasEqualShape(source, target)) {
            return compileNested(source, target, ColumnConversion::compileExact);
        }
        UnaryOperator<Vector> cast = compileRounding(source, target, ExactText.UTC_CONTEXT);
        if (source.equals(target) || isCastExact(source, target)) {
            return cast;
        } else if (source.equals(DataType.TEXT)) {
            return values -> {
                BytesVector texts = (BytesVector) values.toFlat();
                ExactText.checkVector(target, texts);
                return cast.apply(texts);
            };
        } else if (source.equals(DataType.DOUBLE) && Decimals.isFixedPoint(target)) {
            return values -> fitsScale((DoubleVector) values.toFlat(), target.scale())
                    ? cast.apply(values)
                    : convertEachValue(values, source, target);
        }
        return values -> convertEachValue(values, source, target);
    }

    private static boolean hasEqualShape(DataType source, DataType target) {
        return source.kind() == target.kind() && !target.children().isEmpty();
    }

    private static UnaryOperator<Vector> compileNested(
            DataType source, DataType target, BiFunction<DataType, DataType, UnaryOperator<Vector>> scalarCompiler) {
        UnaryOperator<FlatVector> conversion = NestedCasts.bindConversion(source, target, (from, to) -> {
            UnaryOperator<Vector> scalarConversion = scalarCompiler.apply(from, to);
            return values -> scalarConversion.apply(values).toFlat();
        });
        return values -> conversion.apply(values.toFlat());
    }

    private static void checkConvertible(DataType source, DataType target) {
        boolean isText = source.equals(DataType.TEXT);
        if (!TypeCoercion.canCoerce(source, target, isText ? CoercionContext.EXPLICIT : CoercionContext.ASSIGNMENT)) {
            throw new NyalaException(
                    SqlState.DATATYPE_MISMATCH,
                    "it is of type %s in the table but of type %s in the file".formatted(target, source));
        }
    }

    /** Whether the cast either keeps a value or fails on it. */
    private static boolean isCastExact(DataType source, DataType target) {
        return target.equals(DataType.TEXT)
                || (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMPTZ)
                || (Decimals.isFixedPoint(source) && Decimals.isFixedPoint(target) && source.scale() <= target.scale());
    }

    /** Whether each value is the nearest double to a decimal number with this scale and at most 13 digits. */
    private static boolean fitsScale(DoubleVector vector, int scale) {
        if (scale > DataType.MAX_LONG_PRECISION) {
            return false;
        }
        double factor = (double) Decimals.getPowerOfTen(scale);
        for (int row = 0; row < vector.size(); row++) {
            double value = vector.values()[row];
            double unscaled = Math.rint(value * factor);
            if (!(Math.abs(unscaled) < 1e13 && unscaled / factor == value) && !vector.isNull(row)) {
                return false;
            }
        }
        return true;
    }

    private static Vector convertEachValue(Vector values, DataType source, DataType target) {
        VectorBuilder builder = VectorBuilder.create(target, values.size());
        for (int row = 0; row < values.size(); row++) {
            builder.appendValue(convertValue(values.getValue(source, row), source, target));
        }
        return builder.build();
    }

    /** The text of every type is exact, so most values take the route through it. */
    private static @Nullable Object convertValue(@Nullable Object value, DataType source, DataType target) {
        if (value == null) {
            return null;
        }
        String text = value instanceof Boolean
                ? value.toString()
                : TextFormat.formatValue(source, value, ExactText.UTC_CONTEXT);
        boolean isBinaryNumber = source.kind().isInteger() || source.kind().isFloatingPoint();
        if (isBinaryNumber && target.kind().isFloatingPoint()) {
            Number number = (Number) value;
            double result = target.kind() == TypeKind.REAL ? (double) number.floatValue() : number.doubleValue();
            boolean isEqual = value instanceof Long integer
                    ? new BigDecimal(result).compareTo(BigDecimal.valueOf(integer)) == 0
                    : value.equals(result);
            if (!isEqual) {
                throw ExactText.createInexactError(target, text);
            }
            return result;
        } else if (target.kind().isInteger() && value instanceof Double number && Double.isFinite(number)) {
            return convertToInteger(new BigDecimal(number), text, target);
        } else if (target.kind().isInteger() && value instanceof BigDecimal number) {
            return convertToInteger(number, text, target);
        }
        return ExactText.parseValue(target, text);
    }

    private static Object convertToInteger(BigDecimal number, String text, DataType target) {
        if (number.stripTrailingZeros().scale() > 0) {
            throw ExactText.createInexactError(target, text);
        }
        return ExactText.parseValue(target, number.toBigInteger().toString());
    }
}
