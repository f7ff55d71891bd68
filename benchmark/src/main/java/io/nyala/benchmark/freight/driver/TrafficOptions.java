package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.query.QueryClass;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of one run's traffic. */
public final class TrafficOptions {
    @Option(names = "--rate", description = "Queries per second; default ${DEFAULT-VALUE}")
    public double rate = 60;

    @Option(names = "--seconds", description = "The length of the measured run; default ${DEFAULT-VALUE}")
    public int durationSeconds = 120;

    @Option(
            names = "--warmup-seconds",
            description =
                    "Traffic before the measured run, which is checked and reported apart; default ${DEFAULT-VALUE}")
    public int warmupSeconds = 60;

    @Option(names = "--burst-rate", description = "Queries per second during the burst; default ${DEFAULT-VALUE}")
    public double burstRate = 1000;

    @Option(
            names = "--burst-seconds",
            description = "The length of an overload that follows the warm-up; default ${DEFAULT-VALUE}")
    public int burstSeconds;

    @Option(names = "--sessions", description = "Default ${DEFAULT-VALUE}")
    public int sessionCount = 400;

    @Option(names = "--seed", description = "Of the arrivals and literals; default: a new one each run")
    public long seed = System.nanoTime();

    @Option(names = "--reads-only", description = "Sends no loads or ALTERs")
    public boolean isReadOnly;

    @Option(names = "--set", description = "A session setting, as name=value")
    public List<String> settings = new ArrayList<>();

    @Option(
            names = "--classes",
            split = ",",
            description = "Sends only these of ${COMPLETION-CANDIDATES}, each at its share of the rate")
    public List<QueryClass> classes = List.of(QueryClass.values());

    @Option(
            names = "--repeat-share",
            description =
                    "This share of the queries refreshes one of 1,000 standing queries, and the others share no cache"
                            + " entry. Default: literals repeat only by chance")
    public @Nullable Double repeatShare;

    /** Returns these options with another rate and duration, and without a warm-up or a burst. */
    public TrafficOptions withRate(double newRate, int newDurationSeconds) {
        TrafficOptions options = new TrafficOptions();
        options.rate = newRate;
        options.durationSeconds = newDurationSeconds;
        options.warmupSeconds = 0;
        options.isReadOnly = isReadOnly;
        options.sessionCount = sessionCount;
        options.seed = seed;
        options.settings = new ArrayList<>(settings);
        options.classes = classes;
        options.repeatShare = repeatShare;
        return options;
    }

    /** Returns the time by which queryCount queries are expected to have arrived. */
    double getArrivalSeconds(double queryCount) {
        double burstQueryCount = Math.clamp(queryCount - rate * warmupSeconds, 0, burstRate * burstSeconds);
        return (queryCount - burstQueryCount) / rate + burstQueryCount / burstRate;
    }
}
