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

    @Option(
            names = "--writes-as-analysts",
            description = "The writers log in as the analysts do, not as the role loader")
    public boolean writesAsAnalysts;

    @Option(names = "--set", description = "A session setting, as name=value")
    public List<String> settings = new ArrayList<>();

    @Option(
            names = "--classes",
            split = ",",
            description =
                    "Sends only these of LOOKUP, DASHBOARD, DRILL_DOWN, SWEEP and HEAVY, each at its share of the rate")
    public List<QueryClass> classes = QueryClass.listAnalystClasses();

    @Option(
            names = "--repeat-share",
            description =
                    "This share of the queries refreshes one of 1,000 standing queries, and the others share no cache"
                            + " entry. Default: literals repeat only by chance")
    public @Nullable Double repeatShare;

    @Option(names = "--tracking-rate", description = "Lookups by tracking code per second; default ${DEFAULT-VALUE}")
    public double trackingRate;

    @Option(
            names = "--append-rate",
            description = "Appended events per second, in commits of 5,000; default ${DEFAULT-VALUE}")
    public double appendRate;

    @Option(
            names = "--upsert-rate",
            description = "Upserted shipments per second, in one commit; default ${DEFAULT-VALUE}")
    public double upsertRate;

    @Option(
            names = "--greedy-rate",
            description = "Queries per second of a further role, which are reported apart; default ${DEFAULT-VALUE}")
    public double greedyRate;

    @Option(
            names = "--check-share",
            description = "Checks this share of the answers, drawn at random; default ${DEFAULT-VALUE}")
    public double checkedShare = 1;

    @Option(
            names = "--load-labels",
            description = "Writes carry load labels, and are repeated on another worker if their outcome is unknown")
    public boolean usesLabels;

    @Option(
            names = "--live",
            description =
                    "Short for --rate 150 --sessions 1000 --tracking-rate 500 --append-rate 250000 --upsert-rate 5000 --greedy-rate 150. Later options override these")
    void applyLiveMix(boolean isLive) {
        if (isLive) {
            rate = 150;
            sessionCount = 1000;
            trackingRate = 500;
            appendRate = 250_000;
            upsertRate = 5000;
            greedyRate = 150;
        }
    }

    /** Returns these options with another rate and duration, and without a warm-up or a burst. */
    public TrafficOptions withRate(double newRate, int newDurationSeconds) {
        TrafficOptions options = new TrafficOptions();
        options.rate = newRate;
        options.durationSeconds = newDurationSeconds;
        options.warmupSeconds = 0;
        options.isReadOnly = isReadOnly;
        options.writesAsAnalysts = writesAsAnalysts;
        options.sessionCount = sessionCount;
        options.seed = seed;
        options.settings = new ArrayList<>(settings);
        options.classes = classes;
        options.trackingRate = trackingRate;
        options.appendRate = appendRate;
        options.upsertRate = upsertRate;
        options.greedyRate = greedyRate;
        options.usesLabels = usesLabels;
        options.repeatShare = repeatShare;
        return options;
    }

    /** Returns the time by which queryCount queries are expected to have arrived. */
    double getArrivalSeconds(double queryCount) {
        double burstQueryCount = Math.clamp(queryCount - rate * warmupSeconds, 0, burstRate * burstSeconds);
        return (queryCount - burstQueryCount) / rate + burstQueryCount / burstRate;
    }
}
