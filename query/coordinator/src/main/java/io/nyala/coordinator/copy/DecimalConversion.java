package io.nyala.coordinator.copy;

import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Converts the unconstrained numerics within one result column to decimals, which other engines read as numbers. Call
 * addValues with all rows before any other method. Confined to one thread.
 */
final class DecimalConversion {
    private final DataType type;

    /** One per scalar of type, in the order of a file's column chunks. */
    private final List<Leaf> leaves = new ArrayList<>();

    /** The digits of one scalar's values. */
    static final class Leaf {
        private final DataType type;
        private int integerDigitCount;
        /** The scale below which a value would be rounded. */
        private int requiredScale;

        private int preferredScale;

        private Leaf(DataType type) {
            this.type = type;
        }

        /** @param scale may be ParquetCopyWriter.TEXT_SCALE */
        void setPreferredScale(int scale) {
            preferredScale = scale;
        }

        boolean isUnconstrainedNumeric() {
            return type.equals(DataType.NUMERIC);
        }

        boolean isConverted() {
            return isUnconstrainedNumeric()
                    && preferredScale != ParquetCopyWriter.TEXT_SCALE
                    && integerDigitCount + requiredScale <= DataType.MAX_PRECISION;
        }

        private DataType getStoredType() {
            return isConverted()
                    ? DataType.ofNumeric(
                            DataType.MAX_PRECISION,
                            Math.clamp(preferredScale, requiredScale, DataType.MAX_PRECISION - integerDigitCount))
                    : type;
        }

        private FlatVector addValues(FlatVector vector) {
            for (int row = 0; isUnconstrainedNumeric() && row < vector.size(); row++) {
                if (vector.getValue(type, row) instanceof BigDecimal value) {
                    preferredScale = Math.max(preferredScale, value.scale());
                    if (value.signum() != 0) {
                        integerDigitCount = Math.max(integerDigitCount, value.precision() - value.scale());
                    }
                    if (value.scale() > requiredScale) {
                        requiredScale = Math.max(
                                requiredScale, value.stripTrailingZeros().scale());
                    }
                }
            }
            return vector;
        }

        private FlatVector convertValues(FlatVector vector) {
            if (!isConverted()) {
                return vector;
            }
            DataType storedType = getStoredType();
            VectorBuilder builder = VectorBuilder.create(storedType, vector.size());
            for (int row = 0; row < vector.size(); row++) {
                builder.appendValue(
                        vector.getValue(type, row) instanceof BigDecimal value
                                ? value.setScale(storedType.scale())
                                : null);
            }
            return builder.build();
        }
    }

    DecimalConversion(DataType type) {
        this.type = type;
        addLeaves(type);
    }

    List<Leaf> getLeaves() {
        return leaves;
    }

    boolean hasUnconstrainedNumeric() {
        return leaves.stream().anyMatch(Leaf::isUnconstrainedNumeric);
    }

    void addValues(Vector values) {
        transformLeaves(values, Leaf::addValues);
    }

    Vector convertValues(Vector values) {
        return transformLeaves(values, Leaf::convertValues);
    }

    DataType getStoredType() {
        return getStoredType(type, leaves.iterator());
    }

    private static DataType getStoredType(DataType part, Iterator<Leaf> leaves) {
        return part.children().isEmpty()
                ? leaves.next().getStoredType()
                : part.withChildren(part.children().stream()
                        .map(child -> getStoredType(child, leaves))
                        .toList());
    }

    private void addLeaves(DataType part) {
        if (part.children().isEmpty()) {
            leaves.add(new Leaf(part));
        }
        part.children().forEach(this::addLeaves);
    }

    private Vector transformLeaves(Vector values, BiFunction<Leaf, FlatVector, FlatVector> transformation) {
        return hasUnconstrainedNumeric() ? transformLeaves(values.toFlat(), leaves.iterator(), transformation) : values;
    }

    private static FlatVector transformLeaves(
            FlatVector vector, Iterator<Leaf> leaves, BiFunction<Leaf, FlatVector, FlatVector> transformation) {
        if (vector instanceof ListVector lists) {
            ListVector compactLists = lists.compactElements(lists.size());
            return compactLists.withElements(transformLeaves(compactLists.elements(), leaves, transformation));
        } else if (vector instanceof StructVector structs) {
            FlatVector[] fields = new FlatVector[structs.fields().length];
            Arrays.setAll(fields, index -> transformLeaves(structs.getField(index), leaves, transformation));
            return new StructVector(fields, structs.nulls(), structs.size());
        }
        return transformation.apply(leaves.next(), vector);
    }
}
