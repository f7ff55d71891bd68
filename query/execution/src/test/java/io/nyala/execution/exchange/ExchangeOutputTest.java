package io.nyala.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.CollectingSink;
import io.nyala.execution.TestEngine;
import io.nyala.execution.TestRows;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ExchangeOutputTest {
    private static final int RECEIVER_COUNT = 5;

    private final TestEngine engine = new TestEngine();

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void sendsEqualKeysToOneReceiverInEveryEncoding() {
        for (DataType type : TestRows.KEY_TYPES) {
            List<DataType> types = List.of(type, DataType.TEXT);
            Map<Object, Integer> receivers = new TreeMap<>(Values::compareValues);
            for (int rowCount : new int[] {1, 10, 1000, 30_000}) {
                List<List<Object>> rows = TestRows.createRows(types, rowCount, 300, 0.05, new Random(rowCount));
                CollectingSink sink = partitionRows(engine.createTable(types, rows));
                List<List<Object>> receivedRows = new ArrayList<>();
                for (int index = 0; index < RECEIVER_COUNT; index++) {
                    for (List<Object> row : sink.getRows(index, types)) {
                        assertThat(receivers.put(row.getFirst(), index)).isIn(null, index);
                        receivedRows.add(row);
                    }
                }
                TestRows.assertSameRows(receivedRows, rows);
            }
            assertThat(Set.copyOf(receivers.values())).hasSize(RECEIVER_COUNT);
        }
    }

    @Test
    void coalescesTheRowsOfEachReceiver() {
        CollectingSink sink = partitionRows(engine.createSeries(100_000));
        assertThat(sink.getRows(0, List.of(DataType.BIGINT)).size()).isBetween(19_000, 21_000);
        assertThat(sink.getBatchCount(0)).isLessThan(9);
    }

    @Test
    void balancesIntegersThatAreMultiplesOfTheReceiverCount() {
        for (long stride : new long[] {RECEIVER_COUNT, 1000, 1 << 16, 60_000_000}) {
            List<DataType> types = List.of(DataType.BIGINT);
            CollectingSink sink = partitionRows(engine.createTable(
                    types,
                    LongStream.range(0, 10_000)
                            .mapToObj(row -> List.<Object>of(row * stride))
                            .toList()));
            for (int index = 0; index < RECEIVER_COUNT; index++) {
                assertThat(sink.getRows(index, types)).hasSizeBetween(1000, 3000);
            }
        }
    }

    private CollectingSink partitionRows(PlanNode plan) {
        Fragment fragment = new Fragment(
                1,
                plan,
                Fragment.Placement.SOURCE,
                Fragment.Output.HASH,
                plan.getOutputColumns().subList(0, 1),
                0,
                0);
        CollectingSink sink = new CollectingSink(RECEIVER_COUNT);
        FragmentAssignment assignment = new FragmentAssignment(fragment, Map.of(), Map.of(), sink, 1, null);
        engine.getEngine()
                .startQuery(List.of(assignment), TestEngine.CONTEXT)
                .getCompletionFuture()
                .join();
        return sink;
    }
}
