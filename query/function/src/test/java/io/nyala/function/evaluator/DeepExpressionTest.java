package io.nyala.function.evaluator;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.TestExpressions;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DeepExpressionTest {
    /** Nothing interrupts a query thread while it compiles. Quadratic work would take many times the timeout. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void compilesInLinearTime() {
        List<Column> columns = List.of(new Column(0, "a", DataType.BIGINT), new Column(1, "b", DataType.BIGINT));
        Expression sum = columns.getFirst();
        for (int index = 1; index < 50_000; index++) {
            sum = new Expression.Call("+", List.of(sum, columns.get(index % 2)), DataType.BIGINT);
        }
        Batch batch = Batch.fromRows(List.of(DataType.BIGINT, DataType.BIGINT), List.of(List.of(1L, 3L)));

        assertThat(ExpressionCompiler.compileExpression(sum, columns, TestExpressions.CONTEXT)
                        .evaluateBatch(batch)
                        .getValue(DataType.BIGINT, 0))
                .isEqualTo(100_000L);
    }
}
