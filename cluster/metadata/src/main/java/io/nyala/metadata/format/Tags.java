package io.nyala.metadata.format;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Resolves stored tags to enum constants. */
public final class Tags {
    /** The collector throws if two constants have the same tag. */
    private static final ClassValue<Map<Integer, Tagged>> CONSTANTS_BY_TAG = new ClassValue<>() {
        @Override
        protected Map<Integer, Tagged> computeValue(Class<?> enumClass) {
            return Arrays.stream(enumClass.getEnumConstants())
                    .map(Tagged.class::cast)
                    .collect(Collectors.toUnmodifiableMap(Tagged::getTag, Function.identity()));
        }
    };

    private Tags() {}

    public static <E extends Enum<E> & Tagged> E resolveTag(Class<E> enumClass, int tag) {
        Tagged constant = CONSTANTS_BY_TAG.get(enumClass).get(tag);
        if (constant == null) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "metadata of a later release: %s %d is unknown".formatted(enumClass.getSimpleName(), tag));
        }
        return enumClass.cast(constant);
    }
}
