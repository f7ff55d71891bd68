package io.nyala.metadata.relation;

import io.nyala.metadata.format.Tagged;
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
    public enum Comparison implements Tagged {
        EQUAL(0),
        NOT_EQUAL(1),
        LESS(2),
        LESS_OR_EQUAL(3),
        GREATER(4),
        GREATER_OR_EQUAL(5);

        private final int tag;

        Comparison(int tag) {
            this.tag = tag;
        }

        @Override
        public int getTag() {
            return tag;
        }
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
