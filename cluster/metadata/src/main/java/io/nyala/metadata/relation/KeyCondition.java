package io.nyala.metadata.relation;

import io.nyala.vector.Values;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a partition key column with a value of its type.
 *
 * @param value null only with EQUAL, which then selects the NULL key
 */
public record KeyCondition(
        int columnId, Comparison comparison, @Nullable Object value) {
    /** Stored formats use the ordinal. */
    public enum Comparison {
        EQUAL,
        NOT_EQUAL,
        LESS,
        LESS_OR_EQUAL,
        GREATER,
        GREATER_OR_EQUAL
    }

    public static List<KeyCondition> ofEqualities(Map<Integer, Object> valuesByColumnId) {
        return new TreeMap<>(valuesByColumnId)
                .entrySet().stream()
                        .map(entry -> new KeyCondition(entry.getKey(), Comparison.EQUAL, entry.getValue()))
                        .toList();
    }

    public boolean matchesKey(@Nullable Object key) {
        if (key == null || value == null) {
            return key == null && value == null;
        }
        int order = Values.compareValues(key, value);
        return switch (comparison) {
            case EQUAL -> order == 0;
            case NOT_EQUAL -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> order <= 0;
            case GREATER -> order > 0;
            case GREATER_OR_EQUAL -> order >= 0;
        };
    }
}
