package io.nyala.function.registry;

import static io.nyala.function.TestExpressions.assertFails;
import static io.nyala.function.TestExpressions.buildCall;
import static io.nyala.function.TestExpressions.buildOperator;
import static io.nyala.function.TestExpressions.createNumber;
import static io.nyala.function.TestExpressions.createString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.TestExpressions;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.library.FunctionFamily;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FunctionRegistryTest {
    @ParameterizedTest
    @EnumSource
    void familyListsTheNamesThatItDeclares(FunctionFamily family) {
        assertThat(family.getNames())
                .containsExactlyInAnyOrderElementsOf(family.getDeclarations().getNames());
        for (String name : family.getNames()) {
            assertThat(FunctionCatalog.getOverloads(name).stream()
                            .map(overload -> overload.declaration().getKind())
                            .distinct())
                    .as(name)
                    .hasSize(1);
        }
    }

    @Test
    void unknownNameSuggestsANearOne() {
        assertThatThrownBy(() -> buildCall("date_trunk", createString("day")))
                .hasMessage("function date_trunk(unknown) does not exist")
                .isInstanceOfSatisfying(
                        NyalaException.class,
                        error -> assertThat(error.getHint()).contains("\"date_trunc\""));
    }

    @Test
    void priceArithmeticStaysFixedScale() {
        Column price = new Column(0, "price", DataType.ofNumeric(15, 2));
        Expression discounted = buildOperator(price, "*", buildOperator(createNumber(1), "-", price));
        assertThat(discounted.type()).isEqualTo(DataType.ofNumeric(31, 4));
        assertThat(buildOperator(discounted, "*", price).type()).isEqualTo(DataType.ofNumeric(38, 6));
        assertThat(buildOperator(price, "/", price).type()).isEqualTo(DataType.NUMERIC);
        assertThat(FunctionRegistry.canFail(discounted)).isFalse();
    }

    @Test
    void nullIfOfVarcharIsText() {
        Column code = new Column(0, "code", DataType.ofLength(TypeKind.VARCHAR, 6));
        assertThat(buildCall("nullif", code, createString("a")).type()).isEqualTo(DataType.TEXT);
    }

    @Test
    void objectNamesRequireTheCoordinator() {
        Expression table = TypeCoercion.buildExplicitCast(createString("shipments"), DataType.of(TypeKind.REGCLASS));
        assertThat(FunctionRegistry.requiresCoordinator(table)).isTrue();
        assertThat(FunctionRegistry.requiresCoordinator(buildCall("current_user")))
                .isTrue();
        assertThat(FunctionRegistry.requiresCoordinator(buildCall("now"))).isFalse();
    }

    @Test
    void oversizedValuesAreRefused() {
        Expression longText = buildCall("repeat", createString("a"), createNumber(1_000_000));
        for (Expression call : List.of(
                buildCall("repeat", createString("ab"), createNumber(Integer.MAX_VALUE)),
                buildCall("lpad", createString("a"), createNumber(Integer.MAX_VALUE)),
                buildCall("format", createString("%999999999s"), createString("a")),
                buildCall("replace", longText, createString("a"), longText),
                buildCall("regexp_replace", longText, createString("a"), longText, createString("g")))) {
            assertFails(
                    () -> ConstantFolder.evaluateConstant(call, TestExpressions.CONTEXT),
                    SqlState.PROGRAM_LIMIT_EXCEEDED);
        }
        Expression match = buildOperator(createString("a"), "~", createString("((a{200}){200}){200}"));
        assertFails(
                () -> ConstantFolder.evaluateConstant(match, TestExpressions.CONTEXT),
                SqlState.INVALID_REGULAR_EXPRESSION);
    }
}
