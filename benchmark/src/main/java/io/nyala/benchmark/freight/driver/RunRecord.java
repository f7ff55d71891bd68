package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.query.QueryClass;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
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
        double rate,
        long startEpochMillis,
        int warmupSeconds,
        List<QueryOutcome> queries,
        List<WriteOutcome> writes,
        Map<Long, QueryBreakdown> breakdowns) {
    /**
     * @param minWriteCount the writes to the query's live table that were acknowledged before it was sent
     * @param maxWriteCount the writes to that table that had been sent when its last row arrived
     * @param workerIndex the worker of the query's session, or -1 if it got none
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
                    message);
        }
    }

    public record WriteOutcome(
            String kind, double latencyMillis, @Nullable String error) {}

    public static RunRecord readFile(Path file) {
        return JsonMapper.shared().readValue(file, RunRecord.class);
    }

    public void writeFile(Path file) {
        JsonMapper.shared().writeValue(file, this);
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

    /** Keeps the queries whose session was on a worker that isSelected accepts. */
    public RunRecord selectWorkers(IntPredicate isSelected) {
        return withQueries(queries.stream()
                .filter(query -> isSelected.test(query.workerIndex()))
                .toList());
    }

    RunRecord withQueries(List<QueryOutcome> newQueries) {
        return new RunRecord(
                dataSeed, scale, hasAllTables, rate, startEpochMillis, warmupSeconds, newQueries, writes, breakdowns);
    }
}
