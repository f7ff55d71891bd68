package io.nyala.coordinator.session;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.change.ChangeSizes;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.parser.ParserLimits;
import io.nyala.runtime.admission.FairQuota;
import io.nyala.runtime.admission.WorkerMemory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One session's charges to the quotas of its worker. Only addEvaluationBytes may be called by another thread. */
final class SessionMemory {
    /** A statement whose syntax tree and plan are smaller is not charged, and so never waits. */
    private static final int MIN_CHARGED_BYTES = 64 << 10;

    /** Shorter text is below MIN_CHARGED_BYTES whatever its characters. */
    private static final int MIN_COUNTED_LENGTH = 400;

    /** A value of a VALUES list has two tokens, and takes about 60 bytes when parsed and more when analyzed. */
    private static final int BYTES_PER_TOKEN = 80;

    private static final int BYTES_PER_CHARACTER = 4;

    /** A session may retain this much whatever the others hold. */
    private static final long GUARANTEED_BYTES = 256 << 10;

    private static final int BYTES_PER_SAVEPOINT = 150;

    /** Drivers set a savepoint before every statement, also in transactions that only read. */
    private static final int GUARANTEED_SAVEPOINT_COUNT = 10_000;

    private final WorkerMemory quotas;
    private final ChangeSizes changeSizes = new ChangeSizes();
    private final Acquirer acquirer;
    private final FairQuota.Account account;

    /** What account holds: statementBytes, or more for a plan. */
    private long accountBytes;

    private long statementBytes;
    private long retainedBytes;
    private long changeBytes;

    @GuardedBy("this")
    private long evaluationBytes;

    @GuardedBy("this")
    private boolean isClosed;

    /** Takes the memory of a FairQuota on behalf of a session. */
    interface Acquirer {
        /** Makes account hold totalBytes, and returns false after a timeout. Throws if the statement is cancelled. */
        boolean acquireBytes(FairQuota.Account account, long totalBytes);
    }

    SessionMemory(WorkerMemory quotas, Acquirer acquirer) {
        this.quotas = quotas;
        this.acquirer = acquirer;
        account = quotas.statements().openAccount();
    }

    /** Waits for the memory of the syntax tree of sql, in place of that of the previous statement. */
    void reserveStatement(String sql) {
        releaseStatement();
        long byteCount = sql.length() < MIN_COUNTED_LENGTH ? 0 : estimateStatementBytes(sql);
        if (byteCount > Math.max(MIN_CHARGED_BYTES, quotas.statements().getLimitBytes())) {
            throw createStatementError(byteCount);
        } else if (byteCount >= MIN_CHARGED_BYTES) {
            growAccount(byteCount);
            statementBytes = byteCount;
        }
    }

    /**
     * Waits until the statement holds the memory of a plan of byteCount. The estimate of its text includes a part of the plan,
     * and a statement can plan several times, so the largest of these counts.
     */
    void reservePlan(long byteCount) {
        // The count includes discarded alternatives, so it must not take the whole quota. Two such plans do not fit
        // together.
        long maxBytes = quotas.statements().getLimitBytes() * 9 / 16;
        if (byteCount >= MIN_CHARGED_BYTES && Math.min(byteCount, maxBytes) > accountBytes) {
            growAccount(Math.min(byteCount + MIN_CHARGED_BYTES, maxBytes));
        }
    }

    /** Returns what the statement holds beyond the memory of its text. */
    long getPlanBytes() {
        return accountBytes - statementBytes;
    }

    void releasePlan() {
        if (accountBytes > statementBytes) {
            account.shrinkTo(statementBytes);
            accountBytes = statementBytes;
        }
    }

    private void growAccount(long byteCount) {
        try {
            if (!acquirer.acquireBytes(account, byteCount)) {
                throw createStatementError(byteCount);
            }
        } catch (RuntimeException | Error e) {
            account.shrinkTo(accountBytes);
            throw e;
        }
        accountBytes = byteCount;
    }

    /**
     * Charges the values of expressions that are evaluated outside a fragment, until the statement's end at the latest.
     * It does not wait, since the session may already hold a part of the quota.
     */
    synchronized void addEvaluationBytes(long deltaBytes) {
        long chargedBytes = isClosed ? 0 : Math.max(deltaBytes, -evaluationBytes);
        if (chargedBytes != 0 && !quotas.statements().tryAddBytes(chargedBytes)) {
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
        statementBytes = 0;
        releasePlan();
    }

    /** Charges what the session keeps between requests: transaction, and sessionBytes outside it. */
    void setRetainedBytes(long sessionBytes, @Nullable Transaction transaction) {
        long byteCount = sessionBytes;
        if (transaction != null) {
            for (InsertBuffer buffer :
                    transaction.getPendingChanges().getInsertBuffers().values()) {
                byteCount += buffer.estimateRetainedBytes();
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
                    + transaction.getPendingChanges().estimateAuditBytes()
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
        FairQuota quota = quotas.statements();
        return new NyalaException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the statement needs about %d MiB, and %d of this worker's %d MiB for statements are free"
                                .formatted(
                                        byteCount >> 20,
                                        Math.max(0, quota.getLimitBytes() - quota.getUsedBytes()) >> 20,
                                        quota.getLimitBytes() >> 20))
                .withHint("Send shorter statements, or load rows with COPY.");
    }
}
