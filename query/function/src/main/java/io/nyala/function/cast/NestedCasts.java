package io.nyala.function.cast;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.type.CastRules;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.StructVector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Converts arrays, maps, records and structs by converting the vector of each scalar in them. */
public final class NestedCasts {
    /** Creates the conversion of a vector that has at least one row. */
    public interface ScalarBinder {
        UnaryOperator<FlatVector> bindConversion(DataType source, DataType target);
    }

    private NestedCasts() {}

    /** @param scalarBinder called for each pair of different types that CastRules does not convert child by child */
    public static UnaryOperator<FlatVector> bindConversion(
            DataType source, DataType target, ScalarBinder scalarBinder) {
        if (source.equals(target)) {
            return UnaryOperator.identity();
        } else if (target.children().isEmpty() || !CastRules.convertsChildren(source, target)) {
            UnaryOperator<FlatVector> conversion = scalarBinder.bindConversion(source, target);
            return values ->
                    values.size() == 0 ? VectorBuilder.create(target, 0).build() : conversion.apply(values);
        } else if (target.getPhysicalType() == PhysicalType.LIST) {
            UnaryOperator<FlatVector> conversion =
                    bindConversion(source.getElementType(), target.getElementType(), scalarBinder);
            return values -> {
                EvaluationBudget.addCopiedRows(values, RowRanges.getSequence(values.size()), values.size());
                // An element of no row must not cause an error.
                ListVector lists = ((ListVector) values).compactElements(values.size());
                return lists.withElements(conversion.apply(lists.elements()));
            };
        }
        List<Function<StructVector, FlatVector>> fields = IntStream.range(
                        0, target.children().size())
                .mapToObj(index -> bindField(source, target, index, scalarBinder))
                .toList();
        return values -> new StructVector(
                fields.stream().map(field -> field.apply((StructVector) values)).toArray(FlatVector[]::new),
                values.nulls(),
                values.size());
    }

    private static Function<StructVector, FlatVector> bindField(
            DataType source, DataType target, int targetIndex, ScalarBinder scalarBinder) {
        DataType fieldType = target.getChildType(targetIndex);
        int sourceIndex = CastRules.findSourceIndex(source, target, targetIndex);
        if (sourceIndex < 0) {
            return structs -> ConstantVector.of(fieldType, null, structs.size()).toFlat();
        }
        UnaryOperator<FlatVector> conversion =
                bindConversion(source.getChildType(sourceIndex), fieldType, scalarBinder);
        return structs -> conversion.apply(structs.getField(sourceIndex));
    }
}
