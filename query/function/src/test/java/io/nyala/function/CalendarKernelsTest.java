package io.nyala.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.DateField;
import io.nyala.function.datetime.FieldExtraction;
import io.nyala.function.datetime.FieldTruncation;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.kernel.CalendarKernels;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One evaluation per step gives the results of one evaluation per row, also around changes of a zone's offset. */
class CalendarKernelsTest {
    private static final int ROW_COUNT = 600;

    @ParameterizedTest
    @ValueSource(
            strings = {"Europe/Berlin", "America/St_Johns", "Australia/Lord_Howe", "Pacific/Apia", "Asia/Kathmandu"})
    void matchesEvaluationPerRow(String zoneName) {
        ZoneId zoneId = ZoneId.of(zoneName);
        TimeZone zone = TimeZone.of(zoneId);
        Random random = new Random(1);
        for (ZoneOffsetTransition transition : zoneId.getRules().getTransitions()) {
            for (DateField field :
                    List.of(DateField.MINUTE, DateField.HOUR, DateField.DAY, DateField.WEEK, DateField.YEAR)) {
                long stepMicros = field.getMicros() > 0 ? field.getMicros() : TimeUnit.DAYS.toMicros(1);
                LongVector input =
                        generateTimestamps(TimeUnit.SECONDS.toMicros(transition.toEpochSecond()), stepMicros, random);
                for (LongUnaryOperator function : List.of(
                        FieldExtraction.createExtractor(field, TypeKind.TIMESTAMPTZ, zone),
                        FieldTruncation.createTruncator(field, TypeKind.TIMESTAMPTZ, zone))) {
                    assertThat(Vectors.listValues(
                                    CalendarKernels.mapSteps(input, ROW_COUNT, stepMicros, zone, function),
                                    DataType.BIGINT))
                            .as("%s near %s", field, transition)
                            .isEqualTo(Vectors.listValues(
                                    PrimitiveKernels.mapLongs(input, ROW_COUNT, function), DataType.BIGINT));
                }
            }
        }
    }

    /** Returns values next to quarters of up to 100 steps near centerMicros, and NULLs with arbitrary entries. */
    private static LongVector generateTimestamps(long centerMicros, long stepMicros, Random random) {
        int quarterCount = 1 + random.nextInt(random.nextBoolean() ? 8 : 400);
        long startMicros = centerMicros + random.nextInt(-2 * quarterCount, quarterCount) * (stepMicros / 4);
        long[] values = new long[ROW_COUNT];
        boolean[] nulls = new boolean[ROW_COUNT];
        for (int row = 0; row < ROW_COUNT; row++) {
            nulls[row] = random.nextInt(10) == 0;
            values[row] = nulls[row]
                    ? random.nextLong()
                    : startMicros + random.nextInt(quarterCount) * (stepMicros / 4) + random.nextInt(-1, 2);
        }
        return new LongVector(values, nulls, ROW_COUNT);
    }
}
