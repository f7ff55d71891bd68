package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.query.QueryClass;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Everything that the clients of one run sent and received, in a form that can be checked later on any machine.
 *
 * @param startEpochMillis the wall-clock time of the first possible arrival
 * @param breakdowns by the seed of the query
 */
public record RunRecord(
        long dataSeed,
        double scale,
        boolean hasAllTables,
        double sliceShare,
        int upsertPeriod,
        double rate,
        long startEpochMillis,
        int warmupSeconds,
        List<QueryOutcome> queries,
        List<WriteOutcome> writes,
        List<Fault> faults,
        Map<Long, QueryBreakdown> breakdowns) {
    /**
     * @param minWriteCount the writes to the query's live table that were acknowledged before it was sent
     * @param maxWriteCount the writes to that table that had been sent when its last row arrived
     * @param workerIndex the worker of the query's session, or -1 if it got none
     * @param sessionOpenSeconds when that session connected, on the clock of arrivalSeconds
     * @param isGreedy whether the role that exceeds its share sent the query
     * @param error null if the query returned rows and, once checked, the right ones
     */
    public record QueryOutcome(
            QueryClass queryClass,
            String templateName,
            long seed,
            double arrivalSeconds,
            double latencyMillis,
            long resultDigest,
            int minWriteCount,
            int maxWriteCount,
            int workerIndex,
            double sessionOpenSeconds,
            boolean isGreedy,
            @Nullable String error) {
        QueryOutcome withError(String message) {
            return new QueryOutcome(
                    queryClass,
                    templateName,
                    seed,
                    arrivalSeconds,
                    latencyMillis,
                    resultDigest,
                    minWriteCount,
                    maxWriteCount,
                    workerIndex,
                    sessionOpenSeconds,
                    isGreedy,
                    message);
        }
    }

    public record WriteOutcome(
            String kind, double latencyMillis, @Nullable String error) {}

    /** A period in which a worker was down or impaired. */
    public record Fault(int workerIndex, double startSeconds, double endSeconds) {}

    public static RunRecord readFile(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return JsonMapper.shared().readValue(input, RunRecord.class);
        }
    }

    /** Writes JSON, compressed with gzip. */
    public void writeFile(Path file) throws IOException {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            JsonMapper.shared().writeValue(output, this);
        }
    }

    public RunRecord selectShard(int shardIndex, int shardCount) {
        List<QueryOutcome> sortedQueries = queries.stream()
                .sorted(Comparator.comparing(QueryOutcome::queryClass))
                .toList();
        return withQueries(IntStream.range(0, queries.size())
                .filter(index -> index % shardCount == shardIndex)
                .mapToObj(sortedQueries::get)
                .toList());
    }

    public RunRecord selectQueries(Predicate<QueryOutcome> isSelected) {
        return withQueries(queries.stream().filter(isSelected).toList());
    }

    /** Whether a fault hit the worker of the query's session, between the session's start and the query's end. */
    public boolean hasFaultedSession(QueryOutcome query) {
        return faults.stream()
                .anyMatch(fault -> fault.workerIndex == query.workerIndex
                        && fault.endSeconds >= query.sessionOpenSeconds
                        && fault.startSeconds <= query.arrivalSeconds + query.latencyMillis / 1000);
    }

    RunRecord withQueries(List<QueryOutcome> newQueries) {
        return new RunRecord(
                dataSeed,
                scale,
                hasAllTables,
                sliceShare,
                upsertPeriod,
                rate,
                startEpochMillis,
                warmupSeconds,
                newQueries,
                writes,
                faults,
                breakdowns);
    }
}
