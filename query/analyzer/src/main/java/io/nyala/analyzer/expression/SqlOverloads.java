package io.nyala.analyzer.expression;

import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.registry.OverloadResolver;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Set;

/** The SQL functions among which one call chooses. Each list of results is empty if none applies, and has several if they tie. */
record SqlOverloads(List<CatalogObject> candidates, List<Expression> arguments) {
    private static final Set<DataType> PREFERRED_TYPES = Set.of(DataType.TEXT, DataType.DOUBLE, DataType.TIMESTAMPTZ);

    /** Chooses for new text as PostgreSQL does. A call that is ambiguous there keeps the choice of release 0.5. */
    List<CatalogObject> findBest() {
        List<CatalogObject> best = findBestByPostgresRules();
        return best.size() == 1 ? best : findBestByScore();
    }

    /** Chooses for a stored text that has recorded no choice for the types of arguments. */
    List<CatalogObject> findBestForStoredText() {
        List<CatalogObject> best = findBestByScore();
        return best.size() == 1 ? best : findBest();
    }

    List<CatalogObject> findBestByPostgresRules() {
        List<CatalogObject> applicable = candidates.stream()
                .filter(candidate -> computeScore(candidate) >= 0)
                .toList();
        return applicable.size() <= 1
                ? applicable
                : OverloadResolver.findBestSignatures(applicable, SqlOverloads::getParameterTypes, arguments);
    }

    /** The rule of release 0.5. Its choice is also the best of every subset of candidates that contains it. */
    List<CatalogObject> findBestByScore() {
        int bestScore = candidates.stream().mapToInt(this::computeScore).reduce(0, Math::max);
        return candidates.stream()
                .filter(candidate -> computeScore(candidate) == bestScore)
                .toList();
    }

    /** Returns -1 unless candidate accepts arguments. Exact matches count most, and then conversions to a preferred type. */
    private int computeScore(CatalogObject candidate) {
        List<DataType> types = getParameterTypes(candidate);
        int score = types.size() == arguments.size() ? 0 : -1;
        for (int index = 0; index < types.size() && score >= 0; index++) {
            DataType argumentType =
                    TypeResolver.removeModifiers(arguments.get(index).type());
            DataType type = types.get(index);
            if (argumentType.equals(type)) {
                score += types.size() + 1;
            } else if (!TypeCoercion.canCoerce(argumentType, type, CoercionContext.IMPLICIT)) {
                score = -1;
            } else if (argumentType.equals(DataType.UNKNOWN)
                    ? type.equals(DataType.TEXT)
                    : PREFERRED_TYPES.contains(type)) {
                score++;
            }
        }
        return score;
    }

    private static List<DataType> getParameterTypes(CatalogObject function) {
        return SqlFunction.decodeFunction(function).parameterTypes();
    }
}
