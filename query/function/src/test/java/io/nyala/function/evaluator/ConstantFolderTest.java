package io.nyala.function.evaluator;

import static io.nyala.function.TestExpressions.buildCall;
import static io.nyala.function.TestExpressions.buildOperator;
import static io.nyala.function.TestExpressions.createNumber;
import static io.nyala.function.TestExpressions.createString;
import static io.nyala.function.TestExpressions.foldConstants;
import static io.nyala.function.TestExpressions.parseLiteral;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.type.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConstantFolderTest {
    private static final Column DAY = new Column(0, "day", DataType.DATE);
    private static final Column WEIGHT = new Column(1, "weight", DataType.ofNumeric(12, 2));
    private static final Column COUNT = new Column(2, "count", DataType.INTEGER);

    @ParameterizedTest
    @CsvSource({"<, 00:00, <", "<, 10:00, <=", ">=, 10:00, >", ">, 00:00, >", "=, 00:00, ="})
    void dateColumnIsComparedWithADate(String symbol, String time, String expectedSymbol) {
        for (DataType type : List.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ)) {
            assertThat(foldConstants(buildOperator(DAY, symbol, parseLiteral("2024-03-10 " + time, type))))
                    .isEqualTo(buildOperator(DAY, expectedSymbol, parseLiteral("2024-03-10", DataType.DATE)));
        }
    }

    @Test
    void numberLiteralTakesTheTypeOfTheColumn() {
        assertThat(foldConstants(buildOperator(createNumber("1.005"), "<", WEIGHT)))
                .isEqualTo(new Comparison(
                        ComparisonOperator.GREATER_OR_EQUAL, WEIGHT, parseLiteral("1.01", WEIGHT.type())));
        assertThat(foldConstants(TypeCoercion.buildInList(COUNT, List.of(createNumber("1.0"), createNumber(2)))))
                .isEqualTo(new InList(COUNT, List.of(createNumber(1), createNumber(2))));
    }

    @Test
    void failingSubexpressionIsKept() {
        Expression failure = buildOperator(createNumber(1), "/", createNumber(0));
        assertThat(foldConstants(failure)).isEqualTo(failure);
        assertThat(foldConstants(new Case(List.of(Literal.FALSE), List.of(failure), COUNT, DataType.INTEGER)))
                .isEqualTo(COUNT);
    }

    @Test
    void volatileCallIsKept() {
        assertThat(foldConstants(buildCall("random"))).isInstanceOf(Call.class);
    }

    @Test
    void anyOverAConstantArrayBecomesAnInList() {
        assertThat(foldConstants(FunctionRegistry.resolveQuantifiedOperator("=", COUNT, createString("{1,2}"), false)))
                .isEqualTo(new InList(COUNT, List.of(createNumber(1), createNumber(2))));
    }
}
