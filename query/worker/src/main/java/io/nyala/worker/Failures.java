package io.nyala.worker;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.execution.pipeline.PlanAssumptionException;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.worker.proto.Failure;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Conversions between exceptions and the failure reports that decide whether and where a query is retried. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private Failures() {}

    /** Classifies an error that was raised on worker localName. */
    static Failure classifyError(Throwable error, String localName, String queryId) {
        NyalaException exception = NyalaException.from(error);
        if (exception instanceof ReplicaFailureException replica) {
            // Either end of a silent connection may be the faulty one.
            String readerPrefix = isCausedBySilence(replica) ? "worker " + localName + " " : "";
            return createFailure(Failure.Kind.REPLICA, replica.getWorkerName(), exception).toBuilder()
                    .setMessage(readerPrefix + replica.getMessage())
                    .setFileId(replica.getFileId())
                    .build();
        }
        if (exception.hasKind(ErrorKind.BUG)) {
            LOG.error("A fragment of query {} failed", queryId, exception);
        }
        Failure.Kind kind = exception.hasKind(ErrorKind.STOPPED_NODE) || exception.hasKind(ErrorKind.DISK_FAILURE)
                ? Failure.Kind.NODE
                : Failure.Kind.STATEMENT;
        Failure.Builder failure = createFailure(kind, localName, exception).toBuilder();
        if (exception instanceof PlanAssumptionException assumption) {
            Integer limitIndex = assumption.getRowLimitIndex();
            return (limitIndex == null ? failure.setIsMissingEntry(true) : failure.setRowLimitIndex(limitIndex))
                    .build();
        }
        return failure.build();
    }

    public static Failure createFailure(Failure.Kind kind, String workerName, NyalaException cause) {
        return Failure.newBuilder()
                .setKind(kind)
                .setWorkerName(workerName)
                .setSqlState(cause.getSqlState().getCode())
                .setMessage(cause.getMessage())
                .setIsMemoryContention(isMemoryContention(cause))
                .setInFlightBytes(cause instanceof MemoryContentionException error ? error.getInFlightBytes() : 0)
                .setAfterSilence(isCausedBySilence(cause))
                .setHint(Objects.requireNonNullElse(cause.getHint(), ""))
                .build();
    }

    /** The temporary copies of long values are not charged, so those of concurrent queries can fill a small heap. */
    private static boolean isMemoryContention(NyalaException error) {
        return error instanceof MemoryContentionException || error.getCause() instanceof OutOfMemoryError;
    }

    private static boolean isCausedBySilence(Throwable error) {
        return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof ConnectionClosedException closed
                        && closed.getReason() == ConnectionClosedException.Reason.SILENCE);
    }

    public static NyalaException createException(Failure failure) {
        if (failure.getIsMemoryContention()) {
            return new MemoryContentionException(failure.getMessage(), failure.getInFlightBytes());
        }
        String message = switch (failure.getKind()) {
            case NODE ->
                "worker %s failed during the query: %s".formatted(failure.getWorkerName(), failure.getMessage());
            case LINK -> "cannot send rows to worker %s: %s".formatted(failure.getWorkerName(), failure.getMessage());
            default -> failure.getMessage();
        };
        return new NyalaException(SqlState.fromCode(failure.getSqlState()), message)
                .withHint(failure.getHint().isEmpty() ? null : failure.getHint());
    }
}
