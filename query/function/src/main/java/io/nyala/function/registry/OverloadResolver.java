package io.nyala.function.registry;

import static java.util.Objects.requireNonNull;

import io.nyala.function.CoercionContext;
import io.nyala.function.cast.Coercions;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Chooses among the overloads of a name by the rules of the "Type Conversion" chapter of PostgreSQL's manual. */
public final class OverloadResolver {
    private static final Expression UNKNOWN_VALUE = new Column(0, "value", DataType.UNKNOWN);

    private OverloadResolver() {}

    /** Returns the best overloads: none if no overload applies, and several if the call is ambiguous. */
    public static List<Overload> findBestOverloads(
            List<Overload> overloads, List<Expression> arguments, boolean isOperator) {
        List<DataType> types = CallSite.getTypes(arguments);
        List<Overload> candidates = new ArrayList<>();
        for (Overload overload : overloads) {
            if (isApplicable(overload, arguments)) {
                candidates.add(overload);
            }
        }
        candidates = keepBest(candidates, overload -> overload.declaration().isFallback() ? 0 : 1);
        if (isOperator && types.size() == 2 && isUnknown(types.get(0)) != isUnknown(types.get(1))) {
            DataType knownType = types.get(isUnknown(types.get(0)) ? 1 : 0);
            candidates = keepBest(candidates, overload -> takesTwice(overload, knownType) ? 1 : 0);
        }
        candidates = keepBest(candidates, overload -> countMatches(overload, types, false));
        candidates = keepBest(candidates, overload -> countMatches(overload, types, true));
        return candidates.size() > 1 ? resolveUnknownArguments(candidates, types) : candidates;
    }

    /** Like findBestOverloads, for functions that are not built in. */
    public static <T> List<T> findBestSignatures(
            List<T> functions, Function<T, List<DataType>> getParameterTypes, List<Expression> arguments) {
        List<Overload> overloads = functions.stream()
                .map(function -> new Overload(
                        "",
                        getParameterTypes.apply(function).stream()
                                .map(type -> new TypePattern(TypePattern.Form.EXACT, type))
                                .toList(),
                        false,
                        TypePattern.parsePattern("any"),
                        new Declaration("", "")))
                .toList();
        return findBestOverloads(overloads, arguments, false).stream()
                .map(overload -> functions.get(overloads.indexOf(overload)))
                .toList();
    }

    /** Returns the overload that a resolved call refers to. */
    public static Overload getResolvedOverload(List<Overload> overloads, String name, List<DataType> argumentTypes) {
        for (Overload overload : overloads) {
            if (overload.matchesTypes(argumentTypes)) {
                return overload;
            }
        }
        throw new IllegalArgumentException("no overload of " + name + " has the parameter types " + argumentTypes);
    }

    /** Coerces arguments to the parameters of overload and builds the call. */
    public static Expression buildCall(Overload overload, List<Expression> arguments) {
        DataType elementType = requireNonNull(findElementType(overload, arguments));
        if (overload.result().form() == TypePattern.Form.ARRAY
                && arguments.stream().noneMatch(argument -> argument.type().isNested())) {
            CommonTypes.rejectSecondDimension(elementType);
        }
        List<Expression> coercedArguments = new ArrayList<>(arguments.size());
        for (int index = 0; index < arguments.size(); index++) {
            coercedArguments.add(coerceArgument(arguments.get(index), overload.getParameter(index), elementType));
        }
        return overload.declaration()
                .buildCall(
                        overload.name(),
                        List.copyOf(coercedArguments),
                        instantiatePattern(overload.result(), elementType));
    }

    private static Expression coerceArgument(Expression argument, TypePattern parameter, DataType elementType) {
        return switch (parameter.form()) {
            case EXACT ->
                parameter.matchesExactly(argument.type())
                        ? argument
                        : Coercions.coerceToKind(argument, parameter.type(), CoercionContext.IMPLICIT);
            case UNRESOLVED -> argument;
            case ANY, NON_ARRAY, MAP -> Coercions.resolveUnknown(argument);
            case ELEMENT, ARRAY ->
                Coercions.coerceExpression(
                        argument, instantiatePattern(parameter, elementType), CoercionContext.IMPLICIT);
        };
    }

    private static DataType instantiatePattern(TypePattern pattern, DataType elementType) {
        return switch (pattern.form()) {
            case ELEMENT -> elementType;
            case ARRAY -> DataType.ofArray(elementType);
            default -> pattern.type();
        };
    }

    private static boolean isApplicable(Overload overload, List<Expression> arguments) {
        if (!overload.acceptsArgumentCount(arguments.size())) {
            return false;
        }
        for (int index = 0; index < arguments.size(); index++) {
            if (!overload.getParameter(index).acceptsType(arguments.get(index).type())) {
                return false;
            }
        }
        // The text of a literal must not be parsed as the type of an overload that may not be chosen.
        List<Expression> placeholders = arguments.stream()
                .map(argument -> isUnknown(argument.type()) ? UNKNOWN_VALUE : argument)
                .toList();
        return findElementType(overload, placeholders) != null;
    }

    /** Returns the type T of a call, or null if its arguments have no common type. */
    private static @Nullable DataType findElementType(Overload overload, List<Expression> arguments) {
        List<Expression> elements = new ArrayList<>();
        boolean hasArrayParameter = false;
        boolean hasNestedArgument = false;
        for (int index = 0; index < arguments.size(); index++) {
            Expression argument = arguments.get(index);
            TypePattern.Form form = overload.getParameter(index).form();
            hasArrayParameter |= form == TypePattern.Form.ARRAY;
            hasNestedArgument |= argument.type().isNested();
            if (form == TypePattern.Form.ELEMENT) {
                elements.add(argument);
            } else if (form == TypePattern.Form.ARRAY && !isUnknown(argument.type())) {
                elements.add(new Column(0, "element", argument.type().getElementType()));
            } else if (form == TypePattern.Form.ARRAY
                    && !(argument instanceof Literal literal && literal.value() == null)) {
                // The elements of an untyped array can have any scale and length.
                elements.add(UNKNOWN_VALUE);
            }
        }
        DataType type = CommonTypes.findCommonType(elements);
        return type != null && hasArrayParameter && !hasNestedArgument && type.kind() == TypeKind.ARRAY ? null : type;
    }

    /** An UNKNOWN operand is first assumed to have the type of the other operand. */
    private static boolean takesTwice(Overload operator, DataType type) {
        return operator.parameters().stream()
                .allMatch(parameter -> parameter.matchesExactly(type)
                        || (parameter.form() == TypePattern.Form.ARRAY && parameter.matchesType(type)));
    }

    private static int countMatches(Overload overload, List<DataType> types, boolean countsPreferredTypes) {
        int matchCount = 0;
        for (int index = 0; index < types.size(); index++) {
            TypePattern parameter = overload.getParameter(index);
            TypeKind kind = parameter.type().kind();
            boolean isPreferred = countsPreferredTypes
                    && TypeCategory.isPreferred(kind)
                    && TypeCategory.of(kind) == TypeCategory.of(types.get(index).kind());
            matchCount += isPreferred || parameter.matchesExactly(types.get(index)) ? 1 : 0;
        }
        return matchCount;
    }

    private static List<Overload> resolveUnknownArguments(List<Overload> overloads, List<DataType> types) {
        List<Overload> candidates = new ArrayList<>(overloads);
        for (int index = 0; index < types.size(); index++) {
            if (isUnknown(types.get(index))) {
                List<Overload> chosen = chooseCategory(overloads, index);
                candidates.retainAll(chosen);
                if (candidates.isEmpty() || countCategories(chosen, index) > 1) {
                    // One ambiguous or conflicting position voids the choices at the others.
                    candidates = overloads;
                    break;
                }
            }
        }
        List<TypeKind> knownKinds = types.stream()
                .map(DataType::kind)
                .filter(kind -> kind != TypeKind.UNKNOWN)
                .distinct()
                .toList();
        if (candidates.size() <= 1 || knownKinds.size() != 1) {
            return candidates;
        }
        DataType knownType =
                types.stream().filter(type -> !isUnknown(type)).findFirst().orElseThrow();
        List<Expression> assumedArguments = Collections.nCopies(types.size(), new Column(0, "argument", knownType));
        return keepBest(candidates, overload -> isApplicable(overload, assumedArguments) ? 1 : 0);
    }

    /** Keeps the candidates that take a string at argumentIndex, or else the preferred type of their one category. */
    private static List<Overload> chooseCategory(List<Overload> overloads, int argumentIndex) {
        Function<Overload, TypeKind> getKind =
                overload -> overload.getParameter(argumentIndex).type().kind();
        List<Overload> candidates =
                keepBest(overloads, overload -> getKind.apply(overload).isCharacter() ? 1 : 0);
        if (countCategories(candidates, argumentIndex) > 1) {
            return candidates;
        }
        return keepBest(candidates, overload -> TypeCategory.isPreferred(getKind.apply(overload)) ? 1 : 0);
    }

    private static long countCategories(List<Overload> overloads, int argumentIndex) {
        return overloads.stream()
                .map(overload -> TypeCategory.of(
                        overload.getParameter(argumentIndex).type().kind()))
                .distinct()
                .count();
    }

    private static List<Overload> keepBest(List<Overload> candidates, ToIntFunction<Overload> scorer) {
        if (candidates.size() <= 1) {
            return candidates;
        }
        List<Overload> bestCandidates = new ArrayList<>();
        int bestScore = 0;
        for (Overload candidate : candidates) {
            int score = scorer.applyAsInt(candidate);
            if (score > bestScore) {
                bestScore = score;
                bestCandidates.clear();
            }
            if (score == bestScore) {
                bestCandidates.add(candidate);
            }
        }
        return bestCandidates;
    }

    private static boolean isUnknown(DataType type) {
        return type.kind() == TypeKind.UNKNOWN;
    }
}
