package io.nyala.runtime.schedule;

/** The thresholds of WorkerInfo.load in ascending order. A load of 100 is one runnable query per processor. */
public final class LoadLevels {
    /** While nine workers in ten are below this load, one that is a few hundred milliseconds late is an exception. */
    public static final double LOW = 15;

    /** The load at which a worker counts as half as fast. A slow machine shows as a higher load for the same work. */
    public static final double HALF_SPEED = 25;

    /** From this load of its replicas, other workers may scan a popular file from their caches. */
    public static final int HOT_REPLICA = 30;

    /** The load that explains why a worker is late. */
    public static final int BUSY = 50;

    /** About the highest load that one query at a time causes. */
    public static final double SATURATED = 120;

    /** The load at which a worker has more than one query per processor, so that further ones queue. */
    public static final int OVERLOADED = 150;

    /** Short queries overtake long ones, so any number of long ones overloads a worker but does not congest it. */
    public static final int MAX_OF_LONG_QUERIES = 200;

    /** The least load at which a worker is congested. CongestionMonitor raises it with the arrival rate. */
    public static final int CONGESTED = 600;

    /**
     * Like HALF_SPEED, in a large cluster, where LoadTrends accounts for lasting differences. Loads arrive seconds late, so a
     * lower value makes them oscillate. See journal/load-oscillation.md.
     */
    public static final double BACKLOG = 1000;

    private LoadLevels() {}
}
