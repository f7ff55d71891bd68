package io.nyala.testing.fault.history;

import io.nyala.testing.fault.history.Event.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The events of one run. */
record History(List<Event> events) {
    <T extends Event> List<T> getEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Returns all reads but those of earlier versions. */
    List<Event.Read> listCurrentReads() {
        return Stream.concat(
                        getEvents(Event.Read.class).stream(),
                        getEvents(Event.CacheableRead.class).stream().map(Event.CacheableRead::read))
                .toList();
    }

    boolean hasFaultRecords() {
        return events.getFirst() instanceof Event.Header header && header.hasFaultRecords();
    }

    /** Returns the violations of all promises, ordered by promise. */
    List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>(new ConsistencyChecker(this).findViolations());
        if (hasFaultRecords()) {
            violations.addAll(new AvailabilityChecker(this).findViolations());
        }
        for (Event.Dispatch dispatch : getEvents(Event.Dispatch.class)) {
            dispatch.startsToDeadNodes()
                    .forEach(line -> violations.add(
                            new Violation("P4", dispatch.coordinator() + " dispatched to a dead node: " + line)));
        }
        getEvents(Event.Incident.class)
                .forEach(incident -> violations.add(new Violation(incident.promise(), incident.description())));
        violations.sort(Comparator.comparing(Violation::promise));
        return violations;
    }

    static List<Fault> findOverlappingFaults(List<Fault> faults, long startMillis, long endMillis) {
        return faults.stream()
                .filter(fault -> fault.startMillis() <= endMillis && fault.endMillis() >= startMillis)
                .toList();
    }
}
