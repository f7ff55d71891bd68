package io.nyala.analyzer.expression;

import static io.nyala.analyzer.expression.ExpressionBinder.bindExpression;
import static io.nyala.analyzer.expression.ExpressionBinder.bindExpressions;

import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.SqlExpression.ArrayConstructor;
import io.nyala.parser.ast.SqlExpression.Constant;
import io.nyala.parser.ast.SqlExpression.ConstantKind;
import io.nyala.parser.ast.SqlExpression.TypeCast;
import io.nyala.parser.ast.TypeName;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;

/** Binds explicit casts and typed constants. */
final class CastBinder {
    private CastBinder() {}

    static Expression bindCast(Scope scope, TypeCast cast) {
        if (cast.isTry()) {
            return bindTryCast(scope, cast);
        } else if (cast.operand() instanceof TypeCast bits && !bits.isTry() && isScalarType(bits.type(), "bit")) {
            return bindBitsToInteger(scope, bits, cast.type());
        } else if (isScalarType(cast.type(), "numeric")
                && TypeResolver.exceedsFixedNumeric(cast.type().modifiers())) {
            return bindWideNumeric(scope, cast);
        }
        DataType type = TypeResolver.resolveType(cast.type());
        if (cast.operand() instanceof ArrayConstructor array && type.kind() == TypeKind.ARRAY) {
            return bindTypedArray(scope, array, type);
        }
        List<String> fields = cast.type().intervalFields();
        Expression operand = bindExpression(scope, cast.operand());
        if (!fields.isEmpty()
                && cast.operand() instanceof Constant constant
                && constant.kind() == ConstantKind.STRING) {
            operand = Errors.runAtPosition(
                    constant.position(), () -> TypeCoercion.createIntervalLiteral(constant.text(), fields));
        }
        Expression value;
        try {
            value = TypeCoercion.buildExplicitCast(
                    type.kind().isCharacter() ? CatalogVectors.formatValue(operand) : operand, type);
        } catch (NyalaException exception) {
            throw exception.withPosition(
                    operand.type().kind() == TypeKind.UNKNOWN ? cast.operand().position() : 0);
        }
        if (!fields.isEmpty() && !fields.getLast().equals("second")) {
            value = truncateValue(fields.getLast(), value);
        }
        return applyTimePrecision(value, cast.type());
    }

    private static Expression bindTryCast(Scope scope, TypeCast cast) {
        if (!cast.type().intervalFields().isEmpty()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "TRY_CAST to an interval with fields is not supported");
        }
        Expression operand = scope.resolveUnknown(bindExpression(scope, cast.operand()));
        return applyTimePrecision(
                TypeCoercion.buildTryCast(operand, TypeResolver.resolveType(cast.type())), cast.type());
    }

    private static Expression applyTimePrecision(Expression value, TypeName type) {
        int precision = TypeResolver.getTimePrecision(type);
        return precision < TypeResolver.MAX_TIME_PRECISION ? roundSeconds(value, precision) : value;
    }

    private static boolean isScalarType(TypeName type, String name) {
        return type.name().equals(name) && !type.isArray();
    }

    /** Binds text::bit(n)::integer, PostgreSQL's way to read a hash as a number. There is no other use of type bit. */
    private static Expression bindBitsToInteger(Scope scope, TypeCast bits, TypeName target) {
        Expression text = scope.resolveUnknown(bindExpression(scope, bits.operand()));
        int width = isScalarType(target, "int8") ? Long.SIZE : isScalarType(target, "int4") ? Integer.SIZE : 0;
        int length =
                bits.type().modifiers().size() == 1 ? bits.type().modifiers().getFirst() : 0;
        if (length < 1 || length > width || !text.type().kind().isCharacter()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "type bit(n) is supported only in a cast from text to an integer or bigint of at least n bits");
        }
        Expression number =
                FunctionRegistry.resolveCall("$parse_bits", List.of(text, createInteger(length), createInteger(width)));
        return TypeCoercion.buildExplicitCast(number, TypeResolver.resolveType(target));
    }

    /** No numeric(p,s) has this precision and scale, so the result is an unconstrained numeric. */
    private static Expression bindWideNumeric(Scope scope, TypeCast cast) {
        List<Integer> modifiers = cast.type().modifiers();
        return FunctionRegistry.resolveCall(
                "$fit_numeric",
                List.of(
                        TypeCoercion.buildExplicitCast(bindExpression(scope, cast.operand()), DataType.NUMERIC),
                        createInteger(modifiers.getFirst()),
                        createInteger(modifiers.size() == 2 ? modifiers.getLast() : 0)));
    }

    private static Literal createInteger(long value) {
        return new Literal(value, DataType.INTEGER);
    }

    /** The elements take the target type directly, so they need no common type of their own. */
    private static Expression bindTypedArray(Scope scope, ArrayConstructor array, DataType type) {
        if (array.elements().isEmpty()) {
            return new Literal(List.of(), type);
        }
        List<Expression> elements = bindExpressions(scope, array.elements()).stream()
                .map(element -> TypeCoercion.buildExplicitCast(element, type.getElementType()))
                .toList();
        if (type.isNested()) {
            return new Expression.Call("$array", elements, type);
        }
        return TypeCoercion.buildExplicitCast(FunctionRegistry.buildArray(elements), type);
    }

    private static Expression roundSeconds(Expression value, int precision) {
        return FunctionRegistry.resolveCall("$round_seconds", List.of(value, createInteger(precision)));
    }

    private static Expression truncateValue(String field, Expression value) {
        return FunctionRegistry.resolveCall("date_trunc", List.of(new Literal(field, DataType.TEXT), value));
    }
}
