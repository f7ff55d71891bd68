package io.nyala.benchmark.metadata;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.benchmark.freight.driver.RunRecord;
import io.nyala.benchmark.freight.driver.RunReport;
import io.nyala.benchmark.freight.driver.TrafficOptions;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.cli.cluster.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Checked freight queries that run beside a measurement, on workers that the measurement leaves alone. */
final class QueryLoad {
    private final FreightData data;
    private final double rate;
    private final Figures figures;
    private final List<String> urls = new ArrayList<>();

    interface Measurement {
        void runMeasurement() throws Exception;
    }

    QueryLoad(MeasuredCluster cluster, FreightData data, double rate, Figures figures) throws IOException {
        this.data = data;
        this.rate = rate;
        this.figures = figures;
        for (NodeSpec worker : cluster.listCoordinators()) {
            urls.add(cluster.directory.getSqlUrl(worker));
        }
    }

    /** Sends queries from before measurement begins until it has ended, and reports them under name. */
    void runBeside(String name, Measurement measurement) throws Exception {
        TrafficOptions options = new TrafficOptions();
        options.rate = rate;
        options.isReadOnly = true;
        options.warmupSeconds = 0;
        options.durationSeconds = (int) Duration.ofHours(1).toSeconds();
        options.sessionCount = 2 * urls.size();
        WorkloadDriver driver = new WorkloadDriver(data, urls, options);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<RunRecord> run = executor.submit(() -> driver.runWorkload());
            try {
                MeasuredCluster.waitUntil(() -> driver.hasOutcomes() || run.isDone());
                measurement.runMeasurement();
            } finally {
                driver.stopArrivals();
            }
            RunRecord checkedRun = new AnswerChecker(run.get()).checkAnswers();
            RunReport report = new RunReport(checkedRun);
            figures.addFigure("  queries " + name, report.formatSummary());
            if (report.hasFailures()) {
                report.printReport(System.out);
            }
        }
    }
}
