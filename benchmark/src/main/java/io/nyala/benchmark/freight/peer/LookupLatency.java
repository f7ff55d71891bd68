package io.nyala.benchmark.freight.peer;

import com.google.common.math.Quantiles;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.benchmark.freight.driver.WorkloadDriver.Target;
import io.nyala.benchmark.freight.query.FreightQuery;
import io.nyala.benchmark.freight.query.QueryClass;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Times an aggregate over one partition, sent by one client without a pause, and checks every answer. */
final class LookupLatency {
    private static final int QUERY_COUNT = 250;

    private final List<FreightQuery> queries;
    private final List<List<String>> expectedAnswers;

    LookupLatency(FreightData data, long seed) {
        this.queries = LongStream.iterate(seed, querySeed -> querySeed + 1)
                .mapToObj(querySeed -> FreightQuery.createQuery(data, 1, QueryClass.LOOKUP, querySeed))
                .filter(query -> query.templateName().equals("gateway_summary"))
                .limit(QUERY_COUNT)
                .toList();
        this.expectedAnswers =
                queries.stream().map(query -> query.expectedRows().apply(0)).toList();
    }

    /** Repeats whole passes over the queries for at least minDuration. One pass fills an engine's partition cache. */
    double measureMedianMillis(Target target, Duration minDuration) throws SQLException {
        List<String> texts = queries.stream().map(target::formatSql).toList();
        List<Double> timesMillis = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + minDuration.toNanos();
        try (Connection connection = target.openSession(0);
                Statement statement = connection.createStatement()) {
            do {
                for (int index = 0; index < texts.size(); index++) {
                    long startNanos = System.nanoTime();
                    List<String> rows = AnswerChecker.readRows(statement.executeQuery(texts.get(index)));
                    timesMillis.add((double) (System.nanoTime() - startNanos) / 1e6);
                    if (!rows.equals(expectedAnswers.get(index))) {
                        throw new IllegalStateException("wrong answer to " + texts.get(index));
                    }
                }
            } while (deadlineNanos - System.nanoTime() > 0);
        }
        return Quantiles.median().compute(timesMillis);
    }
}
