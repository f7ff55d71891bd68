package io.nyala.analyzer.context;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.type.DataType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VolatileValuesTest {
    @Test
    void effectWaitsForTheConfirmedSnapshotAndRunsOnce() {
        List<String> calledNames = new ArrayList<>();
        EvaluationContext context = new EvaluationContext(ZoneOffset.UTC, 0, 0, (name, _) -> calledNames.add(name));
        VolatileValues.Site site = new VolatileValues.Site(
                List.of(),
                1,
                FunctionRegistry.resolveCall(
                        "pg_cancel_backend", List.of(new Expression.Literal(7L, DataType.INTEGER))));
        VolatileValues values = new VolatileValues(true);

        Throwable outcome = values.runSpeculatively(() -> catchThrowable(() -> values.evaluateOnce(site, 1, context)));
        assertThat(outcome)
                .as("the outcome of a speculation that must be repeated")
                .isNull();
        assertThat(calledNames).isEmpty();

        assertThat(values.evaluateOnce(site, 1, context)).isEqualTo(true);
        assertThat(values.evaluateOnce(site, 1, context)).isEqualTo(true);
        assertThat(calledNames).containsExactly("pg_cancel_backend");
    }
}
