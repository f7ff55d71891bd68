package io.nyala.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class DistinctCountSketchTest {
    /** Release 6b86ebf hashes a small negative wide numeric as it hashes the bigint that is greater by this offset. */
    private static final long RELEASED_HASH_OFFSET = Long.rotateLeft(-31, 32);

    @Test
    void mergesWithTheSketchOfAWorkerOfTheEarlierRelease() {
        long[] values = LongStream.range(-100, 0).toArray();
        long[] hashes =
                LongStream.of(values).map(value -> value + RELEASED_HASH_OFFSET).toArray();
        Accumulator released = addValues(DataType.BIGINT, new LongVector(hashes, null, values.length));
        Accumulator current = addValues(DataType.ofNumeric(30, 0), new Int128Vector(values, null, null, values.length));

        current.mergeStates(null, 1, released.getStates(0, 1), 1);

        assertThat(current.getResults(0, 1).getValue(DataType.BIGINT, 0)).isEqualTo(100L);
    }

    private static Accumulator addValues(DataType type, Vector values) {
        Accumulator accumulator = FunctionRegistry.getAggregate("approx_count_distinct", List.of(type))
                .createAccumulator(TestExpressions.CONTEXT);
        accumulator.addRows(null, 1, new Vector[] {values}, values.size());
        return accumulator;
    }
}
