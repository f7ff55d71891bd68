package io.nyala.benchmark.freight.query;

import io.nyala.benchmark.freight.data.FreightData;
import java.util.SplittableRandom;

/** Draws the literals of one query. Recent days are the most likely. */
final class Literals {
    private static final double MEAN_AGE_DAYS = 10;

    /** An inclusive range of day numbers. As text, it is the operands of BETWEEN. */
    record Days(int first, int last) {
        boolean containsDay(long day) {
            return day >= first && day <= last;
        }

        boolean isLive() {
            return last >= FreightData.DAY_COUNT;
        }

        Days extendEnd(int dayCount) {
            return new Days(first, last + dayCount);
        }

        @Override
        public String toString() {
            return "DATE '%s' AND DATE '%s'".formatted(FreightData.getDate(first), FreightData.getDate(last));
        }
    }

    private final FreightData data;
    private final SplittableRandom random;

    Literals(FreightData data, SplittableRandom random) {
        this.data = data;
        this.random = random;
    }

    int drawInteger(int bound) {
        return random.nextInt(bound);
    }

    int drawZipf(int bound) {
        return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
    }

    int drawGatewayId() {
        return random.nextInt(data.readings.gatewayCount);
    }

    /** Returns dayCount generated days. */
    Days drawDays(int dayCount) {
        int last = FreightData.DAY_COUNT - 1 - (int) Math.min(MEAN_AGE_DAYS * random.nextExponential(), 80);
        return new Days(last - dayCount + 1, last);
    }

    /** Returns one or two generated days; one time in five, the last of them and the day that is being written. */
    Days drawDashboardDays() {
        return random.nextInt(5) == 0
                ? new Days(FreightData.DAY_COUNT - 1, FreightData.DAY_COUNT)
                : drawDays(1 + random.nextInt(2));
    }
}
