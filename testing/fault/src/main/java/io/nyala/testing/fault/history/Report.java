package io.nyala.testing.fault.history;

import io.nyala.testing.fault.history.Event.Call;
import io.nyala.testing.fault.history.Event.Fault;
import io.nyala.testing.fault.history.Event.Outcome;
import io.nyala.testing.fault.history.Event.Read;
import io.nyala.testing.fault.history.Event.Write;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The text summary of a checked history, with the overall result in its last line. */
final class Report {
    private static final int EXAMPLES_PER_PROMISE = 8;

    private Report() {}

    static String formatReport(History history, List<Violation> violations) {
        List<Read> reads = history.listCurrentReads();
        List<Write> writes = history.getEvents(Write.class);
        List<Fault> faults = history.getEvents(Fault.class);
        List<Call> readCalls = reads.stream().map(Read::call).toList();
        List<Call> writeCalls = writes.stream().map(Write::call).toList();
        StringJoiner text = new StringJoiner("\n");
        violations.stream()
                .collect(Collectors.groupingBy(Violation::promise, TreeMap::new, Collectors.toList()))
                .forEach((promise, examples) -> examples.stream()
                        .limit(EXAMPLES_PER_PROMISE)
                        .forEach(violation -> text.add("VIOLATION " + promise + ": " + violation.description())));
        text.add("seed: " + history.getEvents(Event.Header.class).getFirst().seed());
        text.add("faults: %d %s".formatted(faults.size(), countBy(faults, fault -> fault.kind() + "/" + fault.role())));
        text.add("rounds: " + faults.stream().map(Fault::endMillis).distinct().count());
        text.add("reads: %d %s, longest %d ms"
                .formatted(reads.size(), countBy(readCalls, Report::getResultCode), findLongestMillis(readCalls)));
        text.add("reads of earlier versions: "
                + countBy(
                        history.getEvents(Event.PastRead.class),
                        past -> getResultCode(past.read().call())));
        text.add("writes: %d %s, longest %d ms"
                .formatted(writes.size(), countBy(writeCalls, Report::getResultCode), findLongestMillis(writeCalls)));
        text.add("write outcomes: " + countBy(writes, write -> write.kind() + "/" + write.outcome()));
        text.add("acknowledged writes: %d, sought by final reads on %d workers"
                .formatted(
                        writes.stream()
                                .filter(write -> write.outcome() == Outcome.ACKNOWLEDGED)
                                .count(),
                        reads.stream()
                                .filter(read -> read.isFinal() && read.call().error() == null)
                                .count()));
        text.add("start messages checked: "
                + history.getEvents(Event.Dispatch.class).stream()
                        .mapToLong(Event.Dispatch::startCount)
                        .sum());
        history.getEvents(Event.Activity.class).forEach(activity -> text.add("activity: " + activity.counts()));
        text.add(violations.isEmpty() ? "PASS: no violation" : "FAIL: " + countBy(violations, Violation::promise));
        return text.toString();
    }

    private static String getResultCode(Call call) {
        return Objects.requireNonNullElse(call.error(), "ok").split(" ", 2)[0];
    }

    private static long findLongestMillis(List<Call> calls) {
        return calls.stream()
                .mapToLong(call -> call.endMillis() - call.startMillis())
                .reduce(0, Math::max);
    }

    private static <T> Map<String, Long> countBy(List<T> items, Function<T, String> keyFunction) {
        return items.stream().collect(Collectors.groupingBy(keyFunction, TreeMap::new, Collectors.counting()));
    }
}
