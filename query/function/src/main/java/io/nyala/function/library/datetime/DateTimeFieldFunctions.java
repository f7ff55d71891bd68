package io.nyala.function.library.datetime;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;

import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.DateField;
import io.nyala.function.datetime.FieldExtraction;
import io.nyala.function.datetime.FieldTruncation;
import io.nyala.function.datetime.Intervals;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.datetime.ZoneNames;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.CalendarKernels;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.DecimalKernels;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.number.DecimalDivision;
import io.nyala.function.number.Decimals;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** extract, date_trunc and date_bin. A constant field is resolved once, and then runs on primitives. */
public final class DateTimeFieldFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    /** The digit count of an epoch in microseconds. */
    private static final int EPOCH_PRECISION = 19;

    private static final int FIELD_PRECISION = 8;

    static {
        FUNCTIONS
                .declareStable(
                        "extract(text, N) numeric for date time timestamp timestamptz interval",
                        "extract(field FROM value): a field such as year, dow or epoch.")
                .deriveResultType(arguments ->
                        getFieldType(arguments.get(0), arguments.get(1).type().kind()))
                .bindKernel(DateTimeFieldFunctions::bindExtract);
        FUNCTIONS
                .declareStable(
                        "$elapsed_seconds(N, N) numeric for timestamp timestamptz",
                        "extract(epoch FROM first - second).")
                .markInternal()
                .bindKernel(_ -> {
                    ScalarKernel subtraction = PrimitiveKernels.combineLongs(Timestamps::countElapsedMicros);
                    return (arguments, rowCount) ->
                            DecimalKernels.widenVector(subtraction.evaluateRows(arguments, rowCount));
                });
        FUNCTIONS
                .declareStable(
                        "date_part(text, N) float8 for time timestamp timestamptz interval",
                        "As extract, in floating point.")
                .rewriteCall(arguments -> new Cast(
                        FunctionCatalog.buildCall("extract", arguments.get(0), arguments.get(1)),
                        DataType.DOUBLE,
                        false));
        FUNCTIONS
                .declareStable("date_part(text, date) float8", "A field of the start of the date.")
                .rewriteCall(arguments -> FunctionCatalog.buildCall(
                        "date_part", arguments.get(0), new Cast(arguments.get(1), DataType.TIMESTAMP, false)));
        declareTruncation();
    }

    private DateTimeFieldFunctions() {}

    private static void declareTruncation() {
        FUNCTIONS
                .declareStable(
                        "date_trunc(text, N) N for timestamp timestamptz",
                        "Truncates to a unit such as hour, week or month.")
                .markClockIndependent()
                .bindKernel(DateTimeFieldFunctions::bindTruncation);
        FUNCTIONS
                .declareStable("date_trunc(text, timestamptz, text) timestamptz", "Truncates in the given time zone.")
                .markClockIndependent()
                .bindKernel(DateTimeFieldFunctions::bindTruncation);
        FUNCTIONS
                .declareStable("date_trunc(text, interval) interval", "Truncates to a unit.")
                .evaluateRows(row -> FieldTruncation.truncateInterval(parseField(row), row.getInterval(1)));
        FUNCTIONS
                .declareStable(
                        "date_bin(interval, N, N) N for timestamp timestamptz",
                        "The start of the bin of the given width, aligned with the third argument.")
                .evaluateRows(row -> Timestamps.binTimestamp(row.getInterval(0), row.getLong(1), row.getLong(2)));
        FUNCTIONS
                .declareStable(
                        "$round_seconds(N, int4) N for time timestamp timestamptz", "A cast to a precision of 0 to 5.")
                .markInternal()
                .bindKernel(site -> PrimitiveKernels.combineLongs(
                        site.resultType().kind() == TypeKind.TIME
                                ? Intervals::roundSeconds
                                : Timestamps::roundSeconds));
        FUNCTIONS
                .declareStable("$round_seconds(interval, int4) interval", "A cast to a precision of 0 to 5.")
                .markInternal()
                .evaluateRows(row -> new Interval(
                        row.getInterval(0).months(),
                        row.getInterval(0).days(),
                        Intervals.roundSeconds(row.getInterval(0).micros(), row.getLong(1))));
    }

    /** Every constant field has a fixed scale, except the Julian date of a timestamp. */
    private static DataType getFieldType(Expression name, TypeKind kind) {
        DateField field = name instanceof Literal(String text, var _) ? DateField.findField(text) : null;
        if (field == null || (field == DateField.JULIAN && kind != TypeKind.DATE)) {
            return DataType.NUMERIC;
        }
        int precision = switch (field) {
            case EPOCH -> kind == TypeKind.INTERVAL ? DataType.MAX_PRECISION : EPOCH_PRECISION;
            default ->
                kind == TypeKind.INTERVAL || field == DateField.JULIAN
                        ? Decimals.getIntegerDigits(DataType.INTEGER)
                        : FIELD_PRECISION;
        };
        return DataType.ofNumeric(precision, field.getScale(kind));
    }

    private static ScalarKernel bindExtract(CallSite site) {
        TypeKind kind = site.getType(1).kind();
        TimeZone zone = site.getZone(1);
        if (kind == TypeKind.INTERVAL) {
            return new RowKernel(
                    site, true, row -> FieldExtraction.extractIntervalField(parseField(row), row.getInterval(1)));
        }
        if (!site.resultType().isFixedNumeric() || !(site.findLiteral(0) instanceof String name)) {
            return new RowKernel(site, true, row -> extractBoxedField(parseField(row), kind, zone, row.getLong(1)));
        }
        DateField field = DateField.parseField(name, kind);
        return (arguments, rowCount) -> {
            LongVector fields = mapField(
                    arguments[1], rowCount, field, kind, zone, FieldExtraction.createExtractor(field, kind, zone));
            return Vectors.wrapLongs(site.resultType(), fields.values(), fields.nulls(), rowCount);
        };
    }

    private static BigDecimal extractBoxedField(DateField field, TypeKind kind, TimeZone zone, long value) {
        BigDecimal result = BigDecimal.valueOf(
                FieldExtraction.createExtractor(field, kind, zone).applyAsLong(value), field.getScale(kind));
        if (field != DateField.JULIAN || kind == TypeKind.DATE) {
            return result;
        }
        return result.add(DecimalDivision.divideValues(
                BigDecimal.valueOf(Math.floorMod(zone.toLocal(value), MICROS_PER_DAY)),
                BigDecimal.valueOf(MICROS_PER_DAY)));
    }

    private static ScalarKernel bindTruncation(CallSite site) {
        TypeKind kind = site.getType(1).kind();
        boolean hasZone = site.arguments().size() > 2;
        Function<@Nullable Object, TimeZone> zoneResolver = name -> name == null
                ? site.getZone(1)
                : TimeZone.of(ZoneNames.parseZoneArgument((String) name).getId());
        if (site.findLiteral(0) instanceof String name && (!hasZone || site.findLiteral(2) != null)) {
            return (arguments, rowCount) -> {
                DateField field = DateField.parseField(name, kind);
                TimeZone zone = hasZone ? zoneResolver.apply(site.findLiteral(2)) : site.getZone(1);
                return mapField(
                        arguments[1], rowCount, field, kind, zone, FieldTruncation.createTruncator(field, kind, zone));
            };
        }
        return new RowKernel(
                site,
                true,
                row -> FieldTruncation.createTruncator(parseField(row), kind, zoneResolver.apply(row.findValue(2)))
                        .applyAsLong(row.getLong(1)));
    }

    /** Applies function, which extracts field from a value of kind or truncates it to field. */
    private static LongVector mapField(
            FlatVector input, int rowCount, DateField field, TypeKind kind, TimeZone zone, LongUnaryOperator function) {
        if (field.compareTo(DateField.MINUTE) < 0 || field.compareTo(DateField.EPOCH) >= 0) {
            return PrimitiveKernels.mapLongs(input, rowCount, function);
        }
        long stepMicros = field.getMicros() > 0 ? field.getMicros() : MICROS_PER_DAY;
        return CalendarKernels.mapSteps(input, rowCount, kind == TypeKind.DATE ? 1 : stepMicros, zone, function);
    }

    private static DateField parseField(Row row) {
        return row.compileCached(
                row.getString(0),
                name -> DateField.parseField(name, row.getType(1).kind()));
    }
}
