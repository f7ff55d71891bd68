package io.nyala.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.access.Role;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.schedule.ExpressionCost;
import io.nyala.vector.type.DataType;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryCostTest {
    private static final Role ROLE = new Role(1, "kim", false, true, null, List.of());

    @Test
    void aShortQueryThatWasRefusedAfterGrowingNeedsAPermitOnEveryNode() {
        ResourceRequest request = new QueryCost(1000, 0, List.of(0L)).createRequest(ROLE, Admission.RESERVED);

        assertThat(QueryCost.needsPermit(request, 0, 4)).isTrue();
    }

    @Test
    void slowExpressionsSelectTheLongLaneWithoutAPermit() {
        QueryCost cost = new QueryCost(3e6, 6e7, List.of(0L));
        ResourceRequest request = cost.createRequest(ROLE, Admission.OPTIMISTIC);

        assertThat(cost.isLarge()).isTrue();
        assertThat(QueryCost.needsPermit(request, 0, 4)).isFalse();
        assertThat(QueryCost.isBackground(request, 4)).isTrue();
        assertThat(QueryCost.isBackground(request, 250)).isFalse();
    }

    @Test
    void onlyCallsOnValuesOfVariableWidthAreSlow() {
        Column day = new Column(1, "day", DataType.DATE);
        Expression year = new Call("date_part", List.of(new Literal("year", DataType.TEXT), day), DataType.BIGINT);
        Expression text = new Cast(year, DataType.TEXT, true);

        assertThat(estimateProjection(year)).isZero();
        assertThat(estimateProjection(new Call("length", List.of(text), DataType.BIGINT)))
                .isEqualTo(2 * estimateProjection(text))
                .isPositive();
    }

    private static int estimateProjection(Expression expression) {
        return ExpressionCost.estimateCost(new PlanNode.Project(
                new PlanNode.Values(List.of(), List.of()),
                List.of(new Column(2, "result", expression.type())),
                List.of(expression)));
    }

    @ParameterizedTest
    @CsvSource({"6000, 0, RESERVED", "6000, 1048576, RESERVED", "5e8, 0, RESERVED", "5e8, 0, EXCLUSIVE"})
    void aQueryThatWaitedForMemoryStaysOutOfTheLongLane(double rowCount, long inFlightBytes, Admission admission) {
        ResourceRequest request = new QueryCost(rowCount, 0, List.of(0L))
                .createRequest(ROLE, admission).toBuilder()
                        .setInFlightBytes(inFlightBytes)
                        .build();

        assertThat(QueryCost.isBackground(request, 1)).isFalse();
    }

    @Test
    void aWideScanNeedsPermitsOnlyWhereItsShareIsLarge() {
        ResourceRequest request = new QueryCost(5e8, 0, List.of(0L)).createRequest(ROLE, Admission.RESERVED);

        assertThat(QueryCost.needsPermit(request, 0, 250)).isFalse();
        assertThat(QueryCost.needsPermit(request, 32 << 20, 250)).isFalse();
        assertThat(QueryCost.needsPermit(request, 64 << 20, 250)).isTrue();
        assertThat(QueryCost.needsPermit(request, 0, 4)).isTrue();
    }
}
