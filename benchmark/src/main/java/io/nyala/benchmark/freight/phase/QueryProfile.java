package io.nyala.benchmark.freight.phase;

import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * What each worker did for one query.
 *
 * @param fields the content of the query's web page
 */
record QueryProfile(QueryOutcome outcome, JsonNode fields, List<Span> spans) {
    enum Phase {
        /** The fragments that read tables. */
        SCAN,
        /** The other fragments on workers, which join or aggregate the rows that they receive. */
        EXCHANGE,
        /** The fragments on the coordinator. */
        RESULT
    }

    /**
     * One or more fragments on one worker. Times count from the start of dispatch.
     *
     * @param workMillis the time of their operators on a query thread
     */
    record Span(String workerName, Phase phase, double startMillis, double endMillis, double workMillis) {
        Span mergeSpan(Span other) {
            return new Span(
                    workerName,
                    phase,
                    Math.min(startMillis, other.startMillis),
                    Math.max(endMillis, other.endMillis),
                    workMillis + other.workMillis);
        }

        double getWaitMillis() {
            return Math.max(0, endMillis - startMillis - workMillis);
        }
    }

    static QueryProfile parsePage(QueryOutcome outcome, JsonNode fields) {
        Map<Integer, Phase> phasesByFragmentId = new HashMap<>();
        int fragmentId = -1;
        for (JsonNode step : fields.path("plan")) {
            String text = step.get("text").asString().strip();
            if (text.startsWith("Fragment ")) {
                fragmentId = Integer.parseInt(text.split(" ", -1)[1]);
                phasesByFragmentId.put(fragmentId, text.contains(" on coordinator,") ? Phase.RESULT : Phase.EXCHANGE);
            } else if (text.startsWith("Scan ")) {
                phasesByFragmentId.put(fragmentId, Phase.SCAN);
            }
        }
        List<Span> spans = new ArrayList<>();
        for (JsonNode fragment : fields.path("timeline")) {
            spans.add(new Span(
                    fragment.get("node").asString(),
                    phasesByFragmentId.getOrDefault(fragment.get("fragment_id").asInt(), Phase.EXCHANGE),
                    readMillis(fragment, "start_nanos"),
                    readMillis(fragment, "end_nanos"),
                    readMillis(fragment, "work_nanos")));
        }
        return new QueryProfile(outcome, fields, spans);
    }

    double getMillis(String fieldName) {
        return readMillis(fields, fieldName);
    }

    /** Returns one span for each worker that has fragments of the given phases. */
    List<Span> listWorkerSpans(Phase... phases) {
        return List.copyOf(spans.stream()
                .filter(span -> List.of(phases).contains(span.phase))
                .collect(Collectors.toMap(Span::workerName, span -> span, Span::mergeSpan))
                .values());
    }

    private static double readMillis(JsonNode object, String fieldName) {
        return object.path(fieldName).asLong(0) / 1e6;
    }
}
