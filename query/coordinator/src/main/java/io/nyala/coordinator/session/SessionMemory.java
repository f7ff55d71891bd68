package io.nyala.coordinator.session;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.change.ChangeSizes;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.parser.ParserLimits;
import io.nyala.runtime.admission.WorkerMemory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One session's charges to the quotas of its worker. Only addEvaluationBytes may be called by another thread. */
final class SessionMemory {
    private static final int MIN_COUNTED_LENGTH = 64 << 10;

    /** A value of a VALUES list has two tokens, and takes about 60 bytes when parsed and more when analyzed. */
    private static final int BYTES_PER_TOKEN = 80;

    private static final int BYTES_PER_CHARACTER = 4;

    /** Another session can hold its statement's memory for as long as its client takes to end the request. */
    private static final Duration STATEMENT_WAIT_TIMEOUT = Duration.ofMinutes(5);

    /** A session may retain this much whatever the others hold. */
    private static final long GUARANTEED_BYTES = 256 << 10;

    private static final int BYTES_PER_SAVEPOINT = 150;

    /** Drivers set a savepoint before every statement, also in transactions that only read. */
    private static final int GUARANTEED_SAVEPOINT_COUNT = 10_000;

    private final WorkerMemory quotas;
    private final ChangeSizes changeSizes = new ChangeSizes();
    private long statementBytes;
    private long retainedBytes;
    private long changeBytes;

    @GuardedBy("this")
    private long evaluationBytes;

    @GuardedBy("this")
    private boolean isClosed;

    SessionMemory(WorkerMemory quotas) {
        this.quotas = quotas;
    }

    /**
     * Reserves the memory of the syntax tree of sql, in place of that of the previous statement.
     *
     * @param waiter called only if the memory is not free; waits for its argument, or throws
     */
    void reserveStatement(String sql, Consumer<CompletableFuture<Void>> waiter) {
        releaseStatement();
        if (sql.length() < MIN_COUNTED_LENGTH) {
            return;
        }
        long byteCount = estimateStatementBytes(sql);
        MemoryQuota quota = quotas.statements();
        if (byteCount > quota.getLimitBytes()) {
            throw createStatementError(byteCount);
        }
        CompletableFuture<Void> grant = quota.acquireWhenAvailable(byteCount);
        try {
            if (!grant.isDone()) {
                waiter.accept(
                        grant.copy().completeOnTimeout(null, STATEMENT_WAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
            }
        } finally {
            statementBytes = grant.cancel(false) ? 0 : byteCount;
        }
        if (statementBytes == 0) {
            throw createStatementError(byteCount);
        }
    }

    /**
     * Charges the values of expressions that are evaluated outside a fragment, until the statement's end at the latest.
     * It does not wait, since the session may already hold a part of the quota.
     */
    synchronized void addEvaluationBytes(long deltaBytes) {
        long chargedBytes = isClosed ? 0 : Math.max(deltaBytes, -evaluationBytes);
        if (chargedBytes < 0) {
            quotas.statements().addBytes(chargedBytes);
        } else if (chargedBytes > 0 && !quotas.statements().tryAcquire(chargedBytes)) {
            throw new NyalaException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory: the values of one expression exceed what is free of this worker's %d MiB for statements"
                            .formatted(quotas.statements().getLimitBytes() >> 20));
        }
        evaluationBytes += chargedBytes;
    }

    synchronized void close() {
        releaseStatement();
        setRetainedBytes(0, null);
        isClosed = true;
    }

    void releaseStatement() {
        addEvaluationBytes(Long.MIN_VALUE);
        if (statementBytes > 0) {
            quotas.statements().addBytes(-statementBytes);
            statementBytes = 0;
        }
    }

    /** Charges what the session keeps between requests: transaction, and sessionBytes outside it. */
    void setRetainedBytes(long sessionBytes, @Nullable Transaction transaction) {
        long byteCount = sessionBytes;
        if (transaction != null) {
            for (InsertBuffer buffer :
                    transaction.getPendingChanges().getInsertBuffers().values()) {
                byteCount += buffer.getByteCount();
            }
        }
        chargeTransaction(transaction);
        if (byteCount != retainedBytes) {
            quotas.sessions().addBytes(byteCount - retainedBytes);
            retainedBytes = byteCount;
        }
    }

    /**
     * Call before a statement that writes. Throws if the open transactions of this worker retain too much, unless transaction
     * stays small or ends with that statement. A commit is never refused.
     *
     * @param retainsText whether the statement's text may become a change, unlike the values of rows
     */
    void checkTransactionQuota(Transaction transaction, boolean retainsText) {
        chargeTransaction(transaction);
        if (changeBytes + (transaction.isBlock() && retainsText ? statementBytes : 0) > GUARANTEED_BYTES
                && isTransactionQuotaExceeded()) {
            throw createTransactionError("Commit more often, or end the transactions that are idle.");
        }
    }

    /**
     * Call before transaction sets a savepoint. A refusal releases all of its savepoints, because a driver would roll back to
     * the previous one and silently discard the statement in between.
     */
    void checkSavepointQuota(Transaction transaction) {
        chargeTransaction(transaction);
        if (transaction.getSavepoints().getCount() >= GUARANTEED_SAVEPOINT_COUNT && isTransactionQuotaExceeded()) {
            transaction.getSavepoints().releaseAll();
            throw createTransactionError(
                    "Roll back the whole transaction. Release savepoints that are no longer needed.");
        }
    }

    private boolean isTransactionQuotaExceeded() {
        return quotas.transactions().getUsedBytes() > quotas.transactions().getLimitBytes();
    }

    private NyalaException createTransactionError(String hint) {
        return new NyalaException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the uncommitted changes of this worker's transactions exceed %d MiB, and those of this one take %d MiB"
                                .formatted(quotas.transactions().getLimitBytes() >> 20, changeBytes >> 20))
                .withHint(hint);
    }

    private void chargeTransaction(@Nullable Transaction transaction) {
        long byteCount = changeSizes.estimateTotalBytes(
                transaction == null
                        ? List.of()
                        : transaction.getPendingChanges().getChanges());
        if (transaction != null) {
            byteCount += transaction.getLabels().getSkippedBytes()
                    + (long) BYTES_PER_SAVEPOINT * transaction.getSavepoints().getCount();
        }
        if (byteCount != changeBytes) {
            quotas.transactions().addBytes(byteCount - changeBytes);
            changeBytes = byteCount;
        }
    }

    /** Whether the sessions of this worker retain too much, and this one more than it is guaranteed. */
    boolean isOverQuota() {
        return retainedBytes > GUARANTEED_BYTES
                && quotas.sessions().getUsedBytes() > quotas.sessions().getLimitBytes();
    }

    private static long estimateStatementBytes(String sql) {
        long symbolCount = sql.chars()
                .filter(character -> character < 128 && character > ' ' && !Character.isLetterOrDigit(character))
                .count();
        return (long) BYTES_PER_CHARACTER * sql.length()
                + BYTES_PER_TOKEN * Math.min(2 * symbolCount, ParserLimits.MAX_TOKEN_COUNT);
    }

    private NyalaException createStatementError(long byteCount) {
        MemoryQuota quota = quotas.statements();
        return new NyalaException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the statement's text needs about %d MiB, and %d of this worker's %d MiB for statements are free"
                                .formatted(
                                        byteCount >> 20,
                                        (quota.getLimitBytes() - quota.getUsedBytes()) >> 20,
                                        quota.getLimitBytes() >> 20))
                .withHint("Send shorter statements, or load rows with COPY.");
    }
}
