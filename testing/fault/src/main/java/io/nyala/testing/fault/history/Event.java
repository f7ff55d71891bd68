package io.nyala.testing.fault.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a history. All times are milliseconds on the monotonic clock of the process that ran the clients. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Header.class),
    @JsonSubTypes.Type(Event.Write.class),
    @JsonSubTypes.Type(Event.Read.class),
    @JsonSubTypes.Type(Event.PastRead.class),
    @JsonSubTypes.Type(Event.CacheableRead.class),
    @JsonSubTypes.Type(Event.Fault.class),
    @JsonSubTypes.Type(Event.Restoration.class),
    @JsonSubTypes.Type(Event.Dispatch.class),
    @JsonSubTypes.Type(Event.Activity.class),
    @JsonSubTypes.Type(Event.Incident.class)
})
sealed interface Event {
    /** @param hasFaultRecords false if faults came from outside, which rules out the checks of time and availability */
    record Header(
            int formatVersion,
            long seed,
            boolean hasFaultRecords,
            @Nullable String startTime) implements Event {
        static final int FORMAT_VERSION = 3;
    }

    /**
     * @param session identifies a connection, or a chain of connections linked by min_metadata_version
     * @param error the SQLSTATE and message, or null after success
     */
    record Call(
            int session,
            String coordinator,
            long startMillis,
            long endMillis,
            @Nullable String error,
            long connectedMillis) {
        /** For a call on a connection that was opened at startMillis. */
        Call(int session, String coordinator, long startMillis, long endMillis, @Nullable String error) {
            this(session, coordinator, startMillis, endMillis, error, startMillis);
        }

        /** @param statePattern a regular expression for the five characters of a SQLSTATE */
        boolean hasErrorState(String statePattern) {
            return error != null && error.split(" ", 2)[0].matches(statePattern);
        }
    }

    enum Outcome {
        ACKNOWLEDGED,
        FAILED,
        UNKNOWN,
        /** The client has closed its connection after a timeout of its own, which needs no fault. */
        ABANDONED,
        /** One statement has succeeded. The write is not visible yet, and gets a further record. */
        PREPARED
    }

    /** A write whose outcome is unknown may be repeated, which gives several records with one writeId. */
    record Write(Call call, WriteKind kind, int writeId, boolean isSync, Outcome outcome) implements Event {}

    /** The result rows of one probe that have equal values. writeIds holds ranges, as in "1-5,8". */
    record RowGroup(Probe probe, long rowCount, long sum, String writeIds) {}

    record Read(
            Call call, List<Probe> probes, int maxAttemptCount, boolean isFinal, long version, List<RowGroup> rowGroups)
            implements Event {}

    /** A read FOR SYSTEM_VERSION AS OF read.version(), which need not show later writes. */
    record PastRead(Read read) implements Event {}

    /** A read without metadata_version(), which would be part of its cache key. Its version is therefore unknown. */
    record CacheableRead(Read read) implements Event {}

    /**
     * @param nodes the affected node, or both ends of the affected links
     * @param endMillis when the whole cluster had recovered
     */
    record Fault(FaultKind kind, String role, List<String> nodes, long startMillis, long endMillis) implements Event {}

    /**
     * The data files that a worker lost with its disk at startMillis, as the injector saw them in its directory.
     *
     * @param endMillisByFile when each file was first seen again, or else when all restoration had ended
     */
    record Restoration(String worker, long startMillis, Map<String, Long> endMillisByFile) implements Event {}

    /** The start messages in one worker's log, and those among them that went to a node that it had marked dead. */
    record Dispatch(String coordinator, long startCount, List<String> startsToDeadNodes) implements Event {}

    /** How often compaction, repair and other mechanisms ran, by the name of the counter. */
    record Activity(Map<String, Long> counts) implements Event {}

    /** A violation that the runner saw itself, such as a cluster that did not recover. */
    record Incident(String promise, String description) implements Event {}
}
