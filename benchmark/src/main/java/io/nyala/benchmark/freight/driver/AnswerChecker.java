package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import io.nyala.benchmark.freight.query.FreightQuery;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Compares each result with the expected rows of every committed state that the query may have read. */
public final class AnswerChecker {
    static final String WRONG_ANSWER = "wrong answer";

    /** The runs of one rate search send the same queries, whose expected rows are expensive to compute. */
    private static final Map<List<Object>, Long> EXPECTED_DIGESTS = new ConcurrentHashMap<>();

    private final RunRecord run;
    private final FreightData data;

    public AnswerChecker(RunRecord run) {
        this.run = run;
        this.data = new FreightData(run.dataSeed(), run.scale(), run.hasAllTables(), run.sliceShare(), 0);
    }

    /** Returns the run with an error on each query whose answer is wrong. */
    public RunRecord checkAnswers() {
        return checkSample(1);
    }

    /** Checks each answer with probability share, independently of its class and its latency. */
    RunRecord checkSample(double share) {
        // The cost of an answer varies 100,000-fold, so the fixed ranges of a parallel stream leave most threads idle.
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            // The expensive classes go first, so that none of their answers is left to one thread at the end.
            IdentityHashMap<QueryOutcome, CompletableFuture<QueryOutcome>> outcomes = new IdentityHashMap<>();
            run.queries().stream()
                    .filter(query -> isSampled(query, share))
                    .sorted(Comparator.comparingDouble(
                            query -> query.queryClass().getShare()))
                    .forEach(query ->
                            outcomes.put(query, CompletableFuture.supplyAsync(() -> checkAnswer(query), executor)));
            return run.withQueries(run.queries().stream()
                    .map(query ->
                            outcomes.containsKey(query) ? outcomes.get(query).join() : query)
                    .toList());
        }
    }

    static boolean isSampled(QueryOutcome query, double share) {
        return new SplittableRandom(Long.reverse(query.seed())).nextDouble() < share;
    }

    public static List<String> readRows(ResultSet result) throws SQLException {
        int columnCount = result.getMetaData().getColumnCount();
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringBuilder row = new StringBuilder();
            for (int column = 1; column <= columnCount; column++) {
                row.append(column > 1 ? "|" : "").append(result.getString(column));
            }
            rows.add(row.toString());
        }
        return rows;
    }

    static long computeDigest(List<String> rows) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256")
                            .digest(String.join("\n", rows).getBytes(StandardCharsets.UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private long getExpectedDigest(FreightQuery query, int writeCount) {
        List<Object> key = List.of(
                run.dataSeed(),
                run.scale(),
                run.hasAllTables(),
                run.sliceShare(),
                run.upsertPeriod(),
                query.sql(),
                writeCount);
        // computeIfAbsent would hold a lock for minutes, which a resize of the map makes all other threads wait for.
        Long digest = EXPECTED_DIGESTS.get(key);
        if (digest == null) {
            digest = computeDigest(query.expectedRows().apply(writeCount));
            EXPECTED_DIGESTS.put(key, digest);
        }
        return digest;
    }

    private QueryOutcome checkAnswer(QueryOutcome outcome) {
        FreightQuery query = FreightQuery.createQuery(data, run.upsertPeriod(), outcome.queryClass(), outcome.seed());
        if (outcome.error() != null
                || IntStream.rangeClosed(outcome.minWriteCount(), outcome.maxWriteCount())
                        .anyMatch(writeCount -> getExpectedDigest(query, writeCount) == outcome.resultDigest())) {
            return outcome;
        }
        System.out.printf(
                "Wrong answer after %d to %d writes:%n%s%nExpected: %s%n",
                outcome.minWriteCount(),
                outcome.maxWriteCount(),
                query.sql(),
                query.expectedRows().apply(outcome.minWriteCount()));
        return outcome.withError(WRONG_ANSWER);
    }
}
