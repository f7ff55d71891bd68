package io.nyala.coordinator.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.expression.Expression;
import io.nyala.plan.PlanNode;
import io.nyala.plan.VirtualTable;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SystemTableTest {
    /** The objects of one batch can refer to more decoded definitions than the heap holds. */
    @Test
    @SuppressWarnings("NullAway")
    void computesTheValuesOfEachObjectBeforeItCreatesTheNext() {
        List<String> events = new ArrayList<>();
        VirtualTable table = SystemTable.<String>ofSmall(
                        "t", _ -> Stream.of("a", "b").peek(name -> events.add("create " + name)))
                .addConstants("kind text", "table")
                .addColumns("name text", name -> {
                    events.add("read " + name);
                    return name;
                })
                .bindTo(null);

        Batch batch = table.readBatches(new PlanNode.VirtualScan(
                        table,
                        List.of(
                                new Expression.Column(1, "name", DataType.TEXT),
                                new Expression.Column(2, "kind", DataType.TEXT)),
                        List.of(1, 0),
                        new Expression.Literal(true, DataType.BOOLEAN)))
                .next();

        assertThat(events).containsExactly("create a", "read a", "create b", "read b");
        assertThat(batch.getColumn(0).getValue(DataType.TEXT, 1)).isEqualTo("b");
        assertThat(batch.getColumn(1).getValue(DataType.TEXT, 1)).isEqualTo("table");
    }
}
