package io.nyala.function.library.datetime;

import static io.nyala.common.SqlState.DATETIME_FIELD_OVERFLOW;
import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_HOUR;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_MINUTE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.common.NyalaException;
import io.nyala.function.datetime.CivilDate;
import io.nyala.function.datetime.Intervals;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.datetime.ZoneNames;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.text.NumberText;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** The current time, constructors of dates and times, and time zone conversion. */
public final class DateTimeFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareCurrentTime();
        declareConstructors();
        FUNCTIONS
                .declareStable(
                        "timezone(text, timestamptz) timestamp", "value AT TIME ZONE zone: the local time in the zone.")
                .markClockIndependent()
                .bindKernel(DateTimeFunctions::bindZoneConversion);
        FUNCTIONS
                .declareStable(
                        "timezone(text, timestamp) timestamptz",
                        "value AT TIME ZONE zone: the instant of this local time in the zone.")
                .markClockIndependent()
                .bindKernel(DateTimeFunctions::bindZoneConversion);
        FUNCTIONS
                .declareStable("timezone(interval, timestamptz) timestamp", "The local time at an offset east of UTC.")
                .evaluateRows(row -> Timestamps.addMicros(row.getLong(1), getOffsetMicros(row)));
        FUNCTIONS
                .declareStable(
                        "timezone(interval, timestamp) timestamptz",
                        "The instant of this local time at an offset east of UTC.")
                .evaluateRows(row -> Timestamps.addMicros(row.getLong(1), -getOffsetMicros(row)));
        FUNCTIONS
                .declareStable(
                        "isfinite(N) bool for date timestamp timestamptz interval",
                        "True: infinite values are not supported.")
                .markInfallible()
                .evaluateRows(_ -> true);
    }

    private DateTimeFunctions() {}

    private static void declareCurrentTime() {
        FUNCTIONS
                .declareStable(
                        "now current_timestamp transaction_timestamp() timestamptz", "The start of the transaction.")
                .markInfallible()
                .evaluateRows(row -> row.getContext().transactionStartMicros());
        FUNCTIONS
                .declareStable("statement_timestamp() timestamptz", "The start of the statement.")
                .markInfallible()
                .evaluateRows(row -> row.getContext().statementStartMicros());
        FUNCTIONS
                .declare("clock_timestamp() timestamptz", "The current time on the node that evaluates the call.")
                .evaluateRows(_ -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        declareLocalTime("current_date() date", DataType.DATE);
        declareLocalTime("localtimestamp() timestamp", DataType.TIMESTAMP);
        declareLocalTime("localtime() time", DataType.TIME);
    }

    private static void declareLocalTime(String signature, DataType type) {
        FUNCTIONS
                .declareStable(signature, "The start of the transaction in the session's time zone.")
                .rewriteCall(_ -> new Cast(FunctionCatalog.buildCall("now"), type, false));
    }

    private static void declareConstructors() {
        FUNCTIONS
                .declareStable(
                        "make_date(int4, int4, int4) date", "The date of a year, month and day. A negative year is BC.")
                .evaluateRows(row -> Timestamps.checkDate(buildDate(row)));
        FUNCTIONS
                .declareStable("make_time(int4, int4, float8) time", "The time of an hour, minute and second.")
                .evaluateRows(row -> buildTime(row, 0));
        FUNCTIONS
                .declareStable(
                        "make_timestamp(int4, int4, int4, int4, int4, float8) timestamp",
                        "The timestamp of the fields from year to second.")
                .evaluateRows(DateTimeFunctions::buildTimestamp);
        FUNCTIONS
                .declareStable(
                        "make_timestamptz(int4, int4, int4, int4, int4, float8, text?) timestamptz",
                        "As make_timestamp, in the given or the session's time zone.")
                .markClockIndependent()
                .evaluateRows(row -> (row.getCount() > 6
                                ? row.compileCached(row.getString(6), DateTimeFunctions::parseIsoZone)
                                : row.getSessionZone())
                        .toUtc(buildTimestamp(row)));
        FUNCTIONS
                .declareStable(
                        "make_interval(int4?, int4?, int4?, int4?, int4?, int4?, float8?) interval",
                        "The interval of years, months, weeks, days, hours, mins and secs.")
                .evaluateRows(row -> {
                    long secondMicros =
                            Intervals.roundMicros(row.getCount() > 6 ? row.getDouble(6) * MICROS_PER_SECOND : 0);
                    long micros = Intervals.computeExactly(() -> Math.addExact(
                            row.getInt(4, 0) * MICROS_PER_HOUR + row.getInt(5, 0) * MICROS_PER_MINUTE, secondMicros));
                    return Intervals.createInterval(
                            row.getInt(0, 0) * 12L + row.getInt(1, 0),
                            row.getInt(2, 0) * 7L + row.getInt(3, 0),
                            micros);
                });
        FUNCTIONS
                .declareStable("to_timestamp(float8) timestamptz", "The instant of a number of seconds since 1970 UTC.")
                .bindKernel(_ -> PrimitiveKernels.mapDoublesToLongs(DateTimeFunctions::convertEpoch));
    }

    /** As in PostgreSQL, the distance from the year 2000 is scaled and rounded in double precision. */
    private static long convertEpoch(double epochSeconds) {
        double micros = Math.rint(
                (epochSeconds - Timestamps.YEAR_2000_MICROS / (double) MICROS_PER_SECOND) * MICROS_PER_SECOND);
        if (!(Math.abs(micros) < 0x1p63)) {
            throw Double.isInfinite(epochSeconds) ? Timestamps.createInfinityError() : Timestamps.createRangeError();
        }
        return Timestamps.addMicros(Timestamps.YEAR_2000_MICROS, (long) micros);
    }

    private static ScalarKernel bindZoneConversion(CallSite site) {
        Function<String, LongUnaryOperator> converterFactory = name -> {
            TimeZone zone = ZoneNames.parseZoneArgument(name);
            return site.resultType().kind() == TypeKind.TIMESTAMP
                    ? micros -> Timestamps.checkTimestamp(zone.toLocal(micros))
                    : zone::toUtc;
        };
        if (site.findLiteral(0) instanceof String name) {
            return (arguments, rowCount) ->
                    PrimitiveKernels.mapLongs(arguments[1], rowCount, converterFactory.apply(name));
        }
        return new RowKernel(
                site,
                true,
                row -> row.compileCached(row.getString(0), converterFactory).applyAsLong(row.getLong(1)));
    }

    private static long getOffsetMicros(Row row) {
        Interval offset = row.getInterval(0);
        if (offset.months() != 0 || offset.days() != 0) {
            throw new NyalaException(
                    INVALID_PARAMETER_VALUE,
                    "interval time zone \"" + row.formatValue(0) + "\" must not include months or days");
        }
        return offset.micros() / MICROS_PER_SECOND * MICROS_PER_SECOND;
    }

    /** A plain offset counts eastward here, unlike in AT TIME ZONE. */
    private static TimeZone parseIsoZone(String name) {
        if (!name.isEmpty() && NumberText.isDigit(name.charAt(0))) {
            throw new NyalaException(
                    INVALID_PARAMETER_VALUE, "numeric time zone \"" + name + "\" must start with - or +");
        }
        TimeZone zone = ZoneNames.parseZoneArgument(name);
        return name.startsWith("+") || name.startsWith("-")
                ? TimeZone.of(ZoneOffset.ofTotalSeconds(-zone.getOffsetSeconds(0)))
                : zone;
    }

    private static long buildTimestamp(Row row) {
        return Timestamps.addMicros(Timestamps.convertDate(buildDate(row)), buildTime(row, 3));
    }

    private static long buildDate(Row row) {
        long year = row.getLong(0) < 0 ? row.getLong(0) + 1 : row.getLong(0);
        if (row.getLong(0) == 0 || !CivilDate.isValid(year, row.getLong(1), row.getLong(2))) {
            throw new NyalaException(
                    DATETIME_FIELD_OVERFLOW,
                    "date field value out of range: " + row.getLong(0) + "-" + row.getLong(1) + "-" + row.getLong(2));
        }
        return CivilDate.countDays(year, row.getInt(1), row.getInt(2));
    }

    private static long buildTime(Row row, int hourIndex) {
        long hour = row.getLong(hourIndex);
        long minute = row.getLong(hourIndex + 1);
        double secondMicros = Math.rint(row.getDouble(hourIndex + 2) * MICROS_PER_SECOND);
        long micros = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + (long) secondMicros;
        if (hour < 0
                || minute < 0
                || minute >= 60
                || !(secondMicros >= 0 && secondMicros <= MICROS_PER_MINUTE)
                || micros > MICROS_PER_DAY) {
            throw new NyalaException(
                    DATETIME_FIELD_OVERFLOW,
                    "time field value out of range: " + hour + ":" + minute + ":" + row.formatValue(hourIndex + 2));
        }
        return micros;
    }
}
