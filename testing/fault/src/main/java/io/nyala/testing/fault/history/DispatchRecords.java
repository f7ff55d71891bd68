package io.nyala.testing.fault.history;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads the records of the logger io.nyala.dispatch from a worker's log. */
final class DispatchRecords {
    private static final Pattern RECORD =
            Pattern.compile("(start|death) worker=(\\S+) incarnation=(-?\\d+) nanos=(-?\\d+) pid=(\\d+).*");

    private record Entry(boolean isStart, String worker, long incarnation, long nanos, long pid, String line) {
        boolean isAfterDeath(Entry death) {
            return pid == death.pid
                    && worker.equals(death.worker)
                    && incarnation <= death.incarnation
                    && nanos > death.nanos;
        }
    }

    private DispatchRecords() {}

    static Event.Dispatch parseLog(String coordinator, String log) {
        List<Entry> entries =
                RECORD.matcher(log).results().map(DispatchRecords::parseEntry).toList();
        List<Entry> deaths = entries.stream().filter(entry -> !entry.isStart).toList();
        return new Event.Dispatch(
                coordinator,
                entries.size() - deaths.size(),
                entries.stream()
                        .filter(entry -> entry.isStart && deaths.stream().anyMatch(entry::isAfterDeath))
                        .map(Entry::line)
                        .toList());
    }

    private static Entry parseEntry(MatchResult match) {
        return new Entry(
                match.group(1).equals("start"),
                match.group(2),
                Long.parseLong(match.group(3)),
                Long.parseLong(match.group(4)),
                Long.parseLong(match.group(5)),
                match.group());
    }
}
