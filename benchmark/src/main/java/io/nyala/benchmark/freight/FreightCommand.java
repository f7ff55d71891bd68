package io.nyala.benchmark.freight;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.freight.data.DataOptions;
import io.nyala.benchmark.freight.data.FileGenerator;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.FreightLoader;
import io.nyala.benchmark.freight.driver.RunEvaluation;
import io.nyala.benchmark.freight.driver.RunRecord;
import io.nyala.benchmark.freight.driver.RunSummary;
import io.nyala.benchmark.freight.driver.TrafficOptions;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.benchmark.freight.peer.CacheCommand;
import io.nyala.benchmark.freight.peer.CompareCommand;
import io.nyala.benchmark.freight.phase.PhaseOptions;
import io.nyala.benchmark.freight.plan.PlansCommand;
import io.nyala.benchmark.freight.slice.SliceCommand;
import io.nyala.benchmark.freight.slice.TemplatesCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The freight workload: as one command on this machine, or as separate steps on several machines. */
@Command(
        name = "freight",
        description = "The benchmark of the main job",
        subcommands = {
            CompareCommand.class,
            CacheCommand.class,
            PlansCommand.class,
            SliceCommand.class,
            TemplatesCommand.class
        })
public final class FreightCommand {
    private static final String URLS_DESCRIPTION = "A file with the SQL URL of one worker per line";

    @Command(
            name = "local",
            description =
                    "Starts a cluster, generates and imports the data unless it is there, runs the workload and checks every answer")
    int runLocally(
            @Mixin DataOptions dataOptions,
            @Mixin TrafficOptions traffic,
            @Option(names = "--dir", required = true, description = "Holds the cluster and its data") Path directory,
            @Option(names = "--copy-directory", description = "Also receives every Parquet file, for other engines")
                    @Nullable
                    Path copyDirectory,
            @Option(names = "--cluster-argument", description = "Passed on to nyala cluster start") @Nullable
                    List<String> clusterArguments,
            @Option(names = "--keep-running", description = "Leaves the cluster running") boolean keepsRunning)
            throws Exception {
        FreightData data = dataOptions.createData();
        BenchmarkCluster cluster = BenchmarkCluster.startCluster(
                directory.resolve("cluster"),
                dataOptions.getWorkerCount(),
                Objects.requireNonNullElse(clusterArguments, List.of()));
        RunRecord run;
        try {
            List<String> urls = FreightLoader.loadLocalCluster(data, cluster, directory, copyDirectory);
            run = new WorkloadDriver(data, urls, traffic).runWorkload();
        } finally {
            if (!keepsRunning) {
                cluster.close();
            }
        }
        return RunEvaluation.evaluateRun(run, traffic.checkedShare, Set.of()).getExitStatus();
    }

    @Command(name = "generate", description = "Writes the files of one worker into its import directory")
    void generateFiles(
            @Mixin DataOptions dataOptions,
            @Option(
                            names = "--worker-index",
                            required = true,
                            description = "From 0; consecutive workers must be in different racks")
                    int workerIndex,
            @Option(names = "--import-directory", required = true) Path importDirectory) {
        FreightData data = dataOptions.createData();
        new FileGenerator(
                        dataOptions.getWorkerCount(),
                        Map.of(workerIndex, importDirectory),
                        importDirectory.resolve("staging"),
                        null)
                .generateTables(FreightLoader.listTables(data));
    }

    @Command(name = "import", description = "Creates the tables and imports the files that every worker has generated")
    void importFiles(
            @Mixin DataOptions dataOptions,
            @Option(names = "--urls", required = true, description = URLS_DESCRIPTION) Path urlsFile)
            throws Exception {
        FreightLoader.importMissingTables(dataOptions.createData(), Files.readAllLines(urlsFile));
    }

    @Command(name = "run", description = "Runs the workload against a loaded cluster and checks every answer")
    int runWorkload(
            @Mixin DataOptions dataOptions,
            @Mixin TrafficOptions traffic,
            @Option(names = "--urls", required = true, description = URLS_DESCRIPTION) Path urlsFile,
            @Option(names = "--record", description = "Also saves the run, for a fuller check on another machine")
                    @Nullable
                    Path recordFile,
            @ArgGroup(exclusive = false) @Nullable PhaseOptions phases)
            throws Exception {
        List<String> urls = Files.readAllLines(urlsFile);
        RunRecord run = new WorkloadDriver(dataOptions.createData(), urls, traffic).runWorkload();
        if (recordFile != null) {
            run.writeFile(recordFile);
        }
        RunEvaluation evaluation = RunEvaluation.evaluateRun(run, traffic.checkedShare, Set.of());
        if (phases != null) {
            System.out.print(phases.createReader(urls).readPhases(run));
        }
        RunSummary summary = evaluation.report().summarizeRun();
        System.out.printf(
                "%n%s%n%s%nchecked %d answers: %d wrong%n",
                summary.formatTotals(), summary.formatClasses(), evaluation.checkedCount(), evaluation.wrongCount());
        return evaluation.getExitStatus();
    }

    @Command(name = "check", description = "Checks every answer of a recorded run, and reports its figures")
    int checkRecord(
            @Parameters(paramLabel = "RECORD") Path recordFile,
            @Option(
                            names = "--shard-count",
                            defaultValue = "1",
                            description = "Divides the check among this many machines")
                    int shardCount,
            @Option(names = "--shard-index", defaultValue = "0") int shardIndex,
            @Option(
                            names = "--check-share",
                            defaultValue = "1",
                            description = "Checks this share of the answers, drawn at random")
                    double checkedShare,
            @Option(
                            names = "--faulted-workers",
                            split = ",",
                            description =
                                    "The indexes of the workers that a fault hit; their sessions are reported apart")
                    @Nullable
                    Set<Integer> faultedIndexes)
            throws IOException {
        RunRecord run = RunRecord.readFile(recordFile).selectShard(shardIndex, shardCount);
        return RunEvaluation.evaluateRun(run, checkedShare, Objects.requireNonNullElse(faultedIndexes, Set.of()))
                .getExitStatus();
    }
}
