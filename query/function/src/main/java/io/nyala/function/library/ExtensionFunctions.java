package io.nyala.function.library;

import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.CastKernels;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.DateField;
import io.nyala.function.datetime.TimeUnits;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.PrimitiveKernels;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;

/** The scalar functions that PostgreSQL lacks, and that other analytic engines share. */
final class ExtensionFunctions {
    static final Declarations FUNCTIONS = new Declarations();

    private static final double EARTH_RADIUS_KILOMETERS = 6371.01;

    static {
        FUNCTIONS
                .declareStable(
                        "if(bool, anycomparable, anycomparable?) any",
                        "The second argument if the first is true, and otherwise the third or NULL. The other is not evaluated.")
                .rewriteCall(ExtensionFunctions::buildIf);
        FUNCTIONS
                .declareStable("ifnull(anycomparable, anycomparable) any", "As coalesce.")
                .rewriteCall(arguments -> FunctionCatalog.buildCall("coalesce", arguments.get(0), arguments.get(1)));
        FUNCTIONS
                .declareStable("$try_cast(any, any) any", "TRY_CAST to the type of the second argument, which is NULL.")
                .markInternal()
                .acceptNulls()
                .bindKernel(site ->
                        CastKernels.bindTryCast(site.arguments().getFirst(), site.resultType(), site.context()));
        FUNCTIONS
                .declareStable(
                        "great_circle_distance(float8, float8, float8, float8) float8",
                        "The kilometers between two points, each given as latitude and longitude in degrees, on a sphere of radius 6371.01.")
                .bindKernel(_ -> ExtensionFunctions::computeDistances);

        for (String field : List.of("year", "quarter", "month", "week", "day", "hour", "minute", "second")) {
            declareField(field, field);
        }
        declareField("dayofmonth day_of_month", "day");
        declareField("dayofyear day_of_year", "doy");
        declareField("weekofyear week_of_year", "week");
        declareField("isodow day_of_week", "isodow");
        declareField("isoyear year_of_week", "isoyear");
        FUNCTIONS
                .declareStable(
                        "date_diff datediff(text, N, N) int8 for timestamp timestamptz",
                        "The number of boundaries of a unit, from microsecond to year, between the second and the third argument. For week, the days divided by 7.")
                .bindKernel(ExtensionFunctions::bindDifference);
        FUNCTIONS
                .declareStable("date_diff datediff(text, date, date) int8", "The same between the starts of two dates.")
                .rewriteCall(arguments -> FunctionCatalog.buildCall(
                        "date_diff", arguments.get(0), convertDate(arguments.get(1)), convertDate(arguments.get(2))));
        FUNCTIONS
                .declareStable(
                        "time_bucket(interval, N, N?) N for timestamp timestamptz",
                        "The start of the bucket of the given width, counted in UTC from the third argument, or from Monday 2000-01-03. Months count from the first of the origin's month.")
                .bindKernel(ExtensionFunctions::bindBucket);
        FUNCTIONS
                .declareStable("time_bucket(interval, date, date?) date", "The same for dates.")
                .rewriteCall(arguments -> new Cast(
                        FunctionCatalog.buildCall(
                                "time_bucket",
                                arguments.stream()
                                        .map(ExtensionFunctions::convertDate)
                                        .toArray(Expression[]::new)),
                        DataType.DATE,
                        false));
    }

    private ExtensionFunctions() {}

    private static Expression buildIf(List<Expression> arguments) {
        // As in CASE, the ELSE result has priority for the type.
        List<Expression> results = TypeCoercion.coerceToCommonType(
                "IF",
                List.of(
                        arguments.size() > 2 ? arguments.get(2) : new Literal(null, DataType.UNKNOWN),
                        arguments.get(1)));
        return new Case(
                List.of(arguments.getFirst()),
                List.of(results.getLast()),
                results.getFirst(),
                results.getFirst().type());
    }

    private static void declareField(String names, String field) {
        boolean isTimeField = requireNonNull(DateField.findField(field)).getMicros() > 0;
        FUNCTIONS
                .declareStable(
                        names + "(N) int8 for date time timestamp timestamptz interval",
                        "extract(" + field + " FROM value), as an integer.")
                .rewriteCall(arguments -> {
                    Expression value = isTimeField ? convertDate(arguments.getFirst()) : arguments.getFirst();
                    Expression number = FunctionCatalog.buildCall("extract", new Literal(field, DataType.TEXT), value);
                    return new Cast(
                            field.equals("second") ? FunctionCatalog.buildCall("trunc", number) : number,
                            DataType.BIGINT,
                            false);
                });
    }

    /** Converts a date to a timestamp, and leaves a value of any other type unchanged. */
    private static Expression convertDate(Expression value) {
        return value.type().equals(DataType.DATE) ? new Cast(value, DataType.TIMESTAMP, false) : value;
    }

    private static ScalarKernel bindDifference(CallSite site) {
        Function<String, LongBinaryOperator> counterFactory =
                unit -> TimeUnits.createBoundaryCounter(unit, site.getType(1).kind(), site.getZone(1));
        if (site.findLiteral(0) instanceof String unit) {
            return (arguments, rowCount) -> PrimitiveKernels.combineLongs(counterFactory.apply(unit))
                    .evaluateRows(new FlatVector[] {arguments[1], arguments[2]}, rowCount);
        }
        return new RowKernel(
                site,
                true,
                row -> row.compileCached(row.getString(0), counterFactory).applyAsLong(row.getLong(1), row.getLong(2)));
    }

    private static ScalarKernel bindBucket(CallSite site) {
        boolean hasOrigin = site.arguments().size() > 2;
        if (site.findLiteral(0) instanceof Interval width) {
            return hasOrigin
                    ? (arguments, rowCount) -> PrimitiveKernels.combineLongs(TimeUnits.createBucketFinder(width))
                            .evaluateRows(new FlatVector[] {arguments[1], arguments[2]}, rowCount)
                    : (arguments, rowCount) -> {
                        LongBinaryOperator finder = TimeUnits.createBucketFinder(width);
                        return PrimitiveKernels.mapLongs(
                                arguments[1],
                                rowCount,
                                micros -> finder.applyAsLong(micros, TimeUnits.BUCKET_ORIGIN_MICROS));
                    };
        }
        return new RowKernel(
                site,
                true,
                row -> row.compileCached(row.getInterval(0), TimeUnits::createBucketFinder)
                        .applyAsLong(row.getLong(1), hasOrigin ? row.getLong(2) : TimeUnits.BUCKET_ORIGIN_MICROS));
    }

    /** Uses the arctangent form, which stays accurate for both near and antipodal points. */
    private static FlatVector computeDistances(FlatVector[] arguments, int rowCount) {
        boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
        double[] result = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            if (nulls == null || !nulls[row]) {
                double firstLatitude = getRadians(arguments[0], row, "latitude", 90);
                double secondLatitude = getRadians(arguments[2], row, "latitude", 90);
                double longitude = getRadians(arguments[3], row, "longitude", 360)
                        - getRadians(arguments[1], row, "longitude", 360);
                double firstSine = Math.sin(firstLatitude);
                double firstCosine = Math.cos(firstLatitude);
                double secondSine = Math.sin(secondLatitude);
                double secondCosine = Math.cos(secondLatitude);
                double projection = secondCosine * Math.cos(longitude);
                double east = secondCosine * Math.sin(longitude);
                double north = firstCosine * secondSine - firstSine * projection;
                result[row] = EARTH_RADIUS_KILOMETERS
                        * Math.atan2(
                                Math.sqrt(east * east + north * north),
                                firstSine * secondSine + firstCosine * projection);
            }
        }
        return new DoubleVector(result, nulls, rowCount);
    }

    private static double getRadians(FlatVector degrees, int row, String name, int limit) {
        double value = Vectors.getDoubles(degrees)[row];
        if (!(Math.abs(value) <= limit)) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    name + " " + value + " is not between -" + limit + " and " + limit);
        }
        return Math.toRadians(value);
    }
}
