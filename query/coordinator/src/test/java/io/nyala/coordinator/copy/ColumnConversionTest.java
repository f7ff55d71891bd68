package io.nyala.coordinator.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.analyzer.Analyzer;
import io.nyala.common.NyalaException;
import io.nyala.function.text.TextFormat;
import io.nyala.parser.SqlParser;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnConversionTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "float8|4|integer|4",
                "float8|4611686018427387904|bigint|4611686018427387904",
                "float8|0.30000000000000004|numeric|0.30000000000000004",
                "float8|19.99|numeric(8,2)|19.99",
                "float8|0.5|real|0.5",
                "float8|NaN|real|NaN",
                "real|1234567.5|numeric(12,2)|1234567.50",
                "bigint|9007199254740992|float8|9.007199254740992e+15",
                "numeric(10,3)|7.000|smallint|7",
                "numeric(10,3)|0.100|float8|0.1",
                "timestamp|2026-01-02 00:00|date|2026-01-02",
                "boolean|t|varchar(4)|true",
                "float8[]|{1,NULL}|integer[]|{1,NULL}",
                "text[]|{1.50}|numeric(3,1)[]|{1.5}",
                "text|1.000000000000000056e-01|float8|0.1",
                "text|1.5000e1|numeric(3,0)|15",
                "text|2026-01-02T00:00:00Z|date|2026-01-02",
                "text|2026-01-02 10:00:00+02|timestamptz|2026-01-02 08:00:00+00",
                "text|2026-01-02 10:00:00.123456000|timestamp|2026-01-02 10:00:00.123456",
                "text|2 Jan 2026|date|2026-01-02",
                "text|Jan 2, 2026 1:02 PM|timestamp|2026-01-02 13:02:00",
                "text|Fri Jan 02 10:11:12 2026|timestamp|2026-01-02 10:11:12",
                "text|20260102|date|2026-01-02",
                "text|1:02:03 pm|time|13:02:03"
            })
    void keepsAValueThatTheTargetHolds(String source, String text, String target, String expected) {
        assertThat(convertText(source, text, target)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "float8|4.6|integer",
                "float8|NaN|bigint",
                "float8|0.30000000000000004|numeric(8,2)",
                "float8|0.1|real",
                "float8|1e300|real",
                "integer|16777217|real",
                "bigint|9007199254740993|float8",
                "numeric(10,3)|1.005|numeric(10,2)",
                "numeric(10,3)|1.5|bigint",
                "numeric|0.12345678901234567891|float8",
                "timestamp|2026-01-02 10:00|date",
                "timestamptz|2026-01-02 10:00|time",
                "interval|1 day 01:00|time",
                "float8[]|{1,2.5}|integer[]",
                "text|{1.25}|numeric(3,1)[]",
                "text|1e-3|numeric(8,2)",
                "text|3.14159265|real",
                "text|720000000000000001|float8",
                "text|'ab  '|varchar(3)",
                "text|2026-01-02 10:00:00|date",
                "text|2026-01-02 10:00:00+02|timestamp",
                "text|2026-01-02 10:00:00.1234567|timestamp",
                "text|2026-01-02 10:00:00.1234567+02|timestamptz",
                "text|2016-12-31 23:59:60|timestamp",
                "text|01/02/2026|date",
                "text|02-Jan-26|date",
                "text|02-Jan-26 10:00:00.1234|timestamp",
                "text|today|date",
                "text|10:00+02|time",
                "text|00:00:01.0000001|interval"
            })
    void refusesAValueThatWouldChange(String source, String text, String target) {
        assertThatThrownBy(() -> convertText(source, text, target)).isInstanceOf(NyalaException.class);
    }

    private static String convertText(String sourceName, String text, String targetName) {
        DataType source = Analyzer.resolveType(SqlParser.parseTypeName(sourceName));
        DataType target = Analyzer.resolveType(SqlParser.parseTypeName(targetName));
        Vector input = ConstantVector.of(source, TextFormat.parseValue(source, text, ExactText.UTC_CONTEXT), 1)
                .toFlat();
        Object value =
                ColumnConversion.compileExact(source, target).apply(input).getValue(target, 0);
        return TextFormat.formatValue(target, Objects.requireNonNull(value), ExactText.UTC_CONTEXT);
    }
}
