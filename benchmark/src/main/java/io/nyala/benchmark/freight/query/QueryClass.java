package io.nyala.benchmark.freight.query;

/** The classes of the workload, with their shares of the traffic. */
public enum QueryClass {
    LOOKUP(0.40),
    DASHBOARD(0.40),
    DRILL_DOWN(0.15),
    SWEEP(0.04),
    HEAVY(0.01);

    private final double share;

    QueryClass(double share) {
        this.share = share;
    }

    public double getShare() {
        return share;
    }
}
