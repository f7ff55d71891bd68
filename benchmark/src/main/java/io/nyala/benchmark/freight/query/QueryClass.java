package io.nyala.benchmark.freight.query;

import java.util.EnumSet;
import java.util.List;

/** The classes of the workload, with their shares of the traffic. */
public enum QueryClass {
    LOOKUP(0.40),
    DASHBOARD(0.40),
    DRILL_DOWN(0.15),
    SWEEP(0.04),
    HEAVY(0.01),
    /** Has a rate of its own, and is no part of the analysts' figures. */
    TRACKING(0);

    private final double share;

    QueryClass(double share) {
        this.share = share;
    }

    public static List<QueryClass> listAnalystClasses() {
        return List.copyOf(EnumSet.range(LOOKUP, HEAVY));
    }

    public double getShare() {
        return share;
    }
}
