package io.nyala.function.registry;

import static io.nyala.common.SqlState.AMBIGUOUS_FUNCTION;
import static io.nyala.common.SqlState.UNDEFINED_FUNCTION;
import static io.nyala.common.SqlState.WRONG_OBJECT_TYPE;

import io.nyala.common.NyalaException;
import io.nyala.function.FunctionKind;
import io.nyala.function.cast.Coercions;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.kernel.CallSite;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** Finds functions by name. It caches the overloads of each known name. */
public final class FunctionCatalog {
    private static final int MAX_SUGGESTION_DISTANCE = 2;
    private static final FunctionLibrary LIBRARY = ServiceLoader.load(
                    FunctionLibrary.class, FunctionLibrary.class.getClassLoader())
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("the class path has no FunctionLibrary in META-INF/services"));
    private static final Map<String, List<Overload>> OVERLOADS_BY_NAME = new ConcurrentHashMap<>();

    private FunctionCatalog() {}

    /** Returns an empty list for an unknown name. */
    public static List<Overload> getOverloads(String name) {
        List<Overload> overloads = OVERLOADS_BY_NAME.get(name);
        if (overloads == null) {
            overloads = LIBRARY.findOverloads(name);
            if (!overloads.isEmpty()) {
                OVERLOADS_BY_NAME.put(name, overloads);
            }
        }
        return overloads;
    }

    public static Declaration getDeclaration(Call call) {
        return getDeclaration(call.name(), CallSite.getTypes(call.arguments()));
    }

    public static Declaration getDeclaration(String name, List<DataType> argumentTypes) {
        return OverloadResolver.getResolvedOverload(getOverloads(name), name, argumentTypes)
                .declaration();
    }

    public static Expression resolveFunction(String name, List<Expression> arguments, Set<FunctionKind> allowedKinds) {
        List<Overload> overloads = getOverloads(name);
        if (!overloads.isEmpty()
                && !allowedKinds.contains(overloads.getFirst().declaration().getKind())) {
            throw new NyalaException(
                    WRONG_OBJECT_TYPE,
                    "function " + name
                            + describeUsage(overloads.getFirst().declaration().getKind()));
        }
        List<Overload> candidates = OverloadResolver.findBestOverloads(overloads, arguments, false);
        if (candidates.size() == 1) {
            return OverloadResolver.buildCall(candidates.getFirst(), arguments);
        }
        String call = "function " + name + "(" + String.join(", ", getTypeNames(arguments)) + ")";
        if (candidates.size() > 1) {
            throw new NyalaException(AMBIGUOUS_FUNCTION, call + " is not unique")
                    .withHint("Could not choose a best candidate function. You might need to add explicit type casts.");
        }
        String nearName = overloads.isEmpty() ? findNearName(name) : null;
        String spelling = ForeignFunctions.findSpelling(name);
        throw new NyalaException(UNDEFINED_FUNCTION, call + " does not exist")
                .withHint(
                        spelling != null
                                ? "Use " + spelling + "."
                                : nearName != null
                                        ? "Perhaps you meant the function \"" + nearName + "\"."
                                        : "No function matches the given name and argument types. You might need to add explicit type casts.");
    }

    public static Expression resolveOperator(String symbol, List<Expression> operands) {
        for (ComparisonOperator operator : ComparisonOperator.values()) {
            if (operands.size() == 2 && operator.getSymbol().equals(symbol.equals("!=") ? "<>" : symbol)) {
                return Coercions.buildComparison(operator, operands.get(0), operands.get(1));
            }
        }
        List<Overload> candidates = OverloadResolver.findBestOverloads(getOverloads(symbol), operands, true);
        if (candidates.size() == 1) {
            return OverloadResolver.buildCall(candidates.getFirst(), operands);
        }
        List<String> words = getTypeNames(operands);
        words.add(words.size() - 1, symbol);
        throw candidates.isEmpty()
                ? new NyalaException(UNDEFINED_FUNCTION, "operator does not exist: " + String.join(" ", words))
                        .withHint(
                                "No operator matches the given name and argument types. You might need to add explicit type casts.")
                : new NyalaException(AMBIGUOUS_FUNCTION, "operator is not unique: " + String.join(" ", words))
                        .withHint(
                                "Could not choose a best candidate operator. You might need to add explicit type casts.");
    }

    /** Resolves a scalar function or an operator, for functions that are defined in terms of others. */
    public static Expression buildCall(String name, Expression... arguments) {
        return resolveFunction(name, List.of(arguments), EnumSet.of(FunctionKind.SCALAR));
    }

    private static String describeUsage(FunctionKind kind) {
        return switch (kind) {
            case SCALAR -> " is not an aggregate, window or set-returning function";
            case AGGREGATE -> " is an aggregate function that takes no WITHIN GROUP clause";
            case ORDERED_SET_AGGREGATE -> " requires a WITHIN GROUP clause and no OVER clause";
            case WINDOW -> " requires an OVER clause";
            case SET_RETURNING -> " returns a set";
        };
    }

    private static List<String> getTypeNames(List<Expression> arguments) {
        List<String> names = new ArrayList<>();
        arguments.forEach(argument ->
                names.add(CommonTypes.removeModifiers(argument.type()).toString()));
        return names;
    }

    private static @Nullable String findNearName(String name) {
        String nearName = null;
        int bestDistance = Math.min(MAX_SUGGESTION_DISTANCE, name.length() / 2) + 1;
        for (String candidate : LIBRARY.getNames()) {
            int distance = Character.isLetter(candidate.charAt(0))
                    ? LevenshteinDistance.getDefaultInstance().apply(name, candidate)
                    : bestDistance;
            if (distance < bestDistance) {
                bestDistance = distance;
                nearName = candidate;
            }
        }
        return nearName;
    }
}
