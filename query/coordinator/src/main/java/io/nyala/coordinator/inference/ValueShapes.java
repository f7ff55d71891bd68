package io.nyala.coordinator.inference;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Counts a column's values by shape, so that each shape is matched against the syntaxes once. */
final class ValueShapes {
    private static final int MAX_SHAPE_COUNT = 4096;
    private static final int MAX_EXAMPLE_LENGTH = 60;

    /** Codes such as 007 are meant to be text. */
    private static final Pattern CODE = Pattern.compile("[-+]?\\d+([eE]\\d+)?");

    private static final class Shape {
        final String example;
        final Set<ValueSyntax> syntaxes;
        long valueCount;

        Shape(String example, Set<ValueSyntax> syntaxes) {
            this.example = example;
            this.syntaxes = syntaxes;
        }
    }

    private final Long2ObjectMap<Shape> shapesByHash = new Long2ObjectLinkedOpenHashMap<>();

    /** Returns the syntaxes that text has. */
    Set<ValueSyntax> addValue(String text) {
        long hash = hashShape(text);
        Shape shape = shapesByHash.get(hash);
        if (shape == null) {
            Set<ValueSyntax> syntaxes = EnumSet.allOf(ValueSyntax.class);
            syntaxes.removeIf(syntax -> !syntax.pattern.matcher(text).matches());
            shape = new Shape(
                    text.length() > MAX_EXAMPLE_LENGTH ? text.substring(0, MAX_EXAMPLE_LENGTH) + "..." : text,
                    syntaxes);
            shapesByHash.put(hash, shape);
        }
        shape.valueCount++;
        return shape.syntaxes;
    }

    /** Takes over the shapes of other. */
    void mergeShapes(ValueShapes other) {
        for (Long2ObjectMap.Entry<Shape> entry : other.shapesByHash.long2ObjectEntrySet()) {
            Shape shape = shapesByHash.get(entry.getLongKey());
            if (shape != null) {
                shape.valueCount += entry.getValue().valueCount;
            } else if (shapesByHash.size() < MAX_SHAPE_COUNT) {
                shapesByHash.put(entry.getLongKey(), entry.getValue());
            }
        }
    }

    /** Returns the first value without the most common syntax, if such values are at most half of all, or have one shape. */
    Optional<String> findOutlier() {
        ValueSyntax syntax =
                Collections.max(EnumSet.allOf(ValueSyntax.class), Comparator.comparingLong(this::countValues));
        List<Shape> outliers = shapesByHash.values().stream()
                .filter(shape -> !shape.syntaxes.contains(syntax))
                .toList();
        long minValueCount = outliers.size() == 1
                ? 1
                : outliers.stream().mapToLong(shape -> shape.valueCount).sum();
        return countValues(syntax) < minValueCount
                        || outliers.stream()
                                .anyMatch(shape -> shape.syntaxes.isEmpty()
                                        && CODE.matcher(shape.example).matches())
                ? Optional.empty()
                : outliers.stream().map(shape -> shape.example).findFirst();
    }

    private long countValues(ValueSyntax syntax) {
        return shapesByHash.values().stream()
                .filter(shape -> shape.syntaxes.contains(syntax))
                .mapToLong(shape -> shape.valueCount)
                .sum();
    }

    /** Treats all digits alike, except a zero as the first. No ValueSyntax tells two texts of one shape apart. */
    private static long hashShape(String text) {
        long hash = 0;
        char leastDigit = '1';
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            hash = hash * 1_000_003 + (character >= leastDigit && character <= '9' ? '9' : character);
            leastDigit = character >= '0' && character <= '9' ? '0' : leastDigit;
        }
        return hash;
    }
}
