package io.nyala.function.library.aggregate;

import io.nyala.function.OrderDependence;
import io.nyala.function.aggregate.CountAccumulator;
import io.nyala.function.aggregate.ExactVarianceAccumulator;
import io.nyala.function.aggregate.MomentAccumulator;
import io.nyala.function.aggregate.SimpleAggregate;
import io.nyala.function.registry.Declarations;
import io.nyala.vector.type.DataType;
import org.jspecify.annotations.Nullable;

/** Variance, correlation and linear regression. The two-argument functions take y and then x. */
public final class StatisticalAggregates {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareVariance("var_samp variance", "Sample variance.", true, false);
        declareVariance("var_pop", "Population variance.", false, false);
        declareVariance("stddev_samp stddev", "Sample standard deviation.", true, true);
        declareVariance("stddev_pop", "Population standard deviation.", false, true);
        declarePair("covar_pop", "Population covariance.", sums -> sums.xy() / sums.count());
        declarePair(
                "covar_samp", "Sample covariance.", sums -> sums.count() < 2 ? null : sums.xy() / (sums.count() - 1));
        declarePair(
                "corr",
                "Correlation coefficient.",
                sums -> sums.xx() == 0 || sums.yy() == 0 ? null : sums.xy() / Math.sqrt(sums.xx() * sums.yy()));
        declarePair(
                "regr_slope",
                "The slope of the least-squares line of y on x.",
                sums -> sums.xx() == 0 ? null : sums.xy() / sums.xx());
        declarePair(
                "regr_intercept",
                "The y-intercept of the least-squares line.",
                sums -> sums.xx() == 0 ? null : (sums.sumY() - sums.sumX() * sums.xy() / sums.xx()) / sums.count());
        declarePair(
                "regr_r2", "The square of the correlation coefficient.", StatisticalAggregates::computeDetermination);
        declarePair("regr_avgx", "The mean of x.", sums -> sums.sumX() / sums.count());
        declarePair("regr_avgy", "The mean of y.", sums -> sums.sumY() / sums.count());
        declarePair("regr_sxx", "The sum of the squared deviations of x.", MomentAccumulator.Moments::xx);
        declarePair("regr_syy", "The sum of the squared deviations of y.", MomentAccumulator.Moments::yy);
        declarePair("regr_sxy", "The sum of the products of the deviations.", MomentAccumulator.Moments::xy);
        FUNCTIONS
                .declareStable(
                        "regr_count(float8, float8) int8", "The number of rows in which neither argument is NULL.")
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(_ -> SimpleAggregate.ofResultState(DataType.BIGINT, _ -> new CountAccumulator()));
    }

    private StatisticalAggregates() {}

    private static void declareVariance(String names, String description, boolean isSample, boolean returnsRoot) {
        FUNCTIONS
                .declareStable(names + "(N) numeric for int2 int4 int8 numeric", description)
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(
                        types -> ExactVarianceAccumulator.createFunction(types.getFirst(), isSample, returnsRoot));
        FUNCTIONS
                .declareStable(names + "(N) float8 for float4 float8", description)
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(_ -> MomentAccumulator.createFunction(1, sums -> {
                    double divisor = isSample ? sums.count() - 1 : sums.count();
                    if (divisor == 0) {
                        return null;
                    }
                    return returnsRoot ? Math.sqrt(sums.xx() / divisor) : sums.xx() / divisor;
                }));
    }

    private static void declarePair(String name, String description, MomentAccumulator.Statistic statistic) {
        FUNCTIONS
                .declareStable(name + "(float8, float8) float8", description)
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(_ -> MomentAccumulator.createFunction(2, statistic));
    }

    private static @Nullable Double computeDetermination(MomentAccumulator.Moments sums) {
        if (sums.xx() == 0) {
            return null;
        }
        return sums.yy() == 0 ? 1 : sums.xy() * sums.xy() / (sums.xx() * sums.yy());
    }
}
