package io.nyala.runtime.admission;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.worker.exchange.ExchangeMemory;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The quotas that the buffers outside operators have in a worker's one memory pool. docs/memory.md lists them.
 *
 * @param inboxes received rows; it is not enforced, but sizes the credit windows
 * @param results spooled results, beyond which they go to disk
 * @param messages large protocol messages, which wait for it
 * @param statements the syntax trees, plans and file lists of statements, which wait for it
 * @param sessions prepared statements and buffered inserts
 * @param transactions uncommitted changes; beyond it a large transaction can only end
 * @param decoders the input that running COPY statements are decoding; beyond it they do not read ahead
 * @param senders the copies of long values that sessions make while they send a result; they wait for it
 * @param caches Parquet footers and the checksums of imported files; it is not enforced, since each cache bounds itself
 * @param reads the buffers of disk reads; beyond it scans do not read ahead
 */
public record WorkerMemory(
        MemoryQuota inboxes,
        MemoryQuota results,
        MemoryQuota messages,
        FairQuota statements,
        MemoryQuota sessions,
        MemoryQuota transactions,
        MemoryQuota decoders,
        FairQuota senders,
        MemoryQuota caches,
        MemoryQuota reads) {
    public static WorkerMemory createQuotas(MemoryPool pool) {
        long poolBytes = pool.getLimitBytes();
        return new WorkerMemory(
                new MemoryQuota(pool, "inboxes", poolBytes / 16),
                new MemoryQuota(pool, "results", poolBytes / 8),
                new MemoryQuota(pool, "messages", poolBytes / 8),
                new FairQuota(new MemoryQuota(pool, "statements", poolBytes / 2)),
                new MemoryQuota(pool, "sessions", poolBytes / 8),
                new MemoryQuota(pool, "transactions", poolBytes / 2),
                new MemoryQuota(pool, "decoders", poolBytes / 8),
                new FairQuota(new MemoryQuota(pool, "senders", poolBytes / 2)),
                new MemoryQuota(pool, "caches", poolBytes),
                pool.getReadQuota());
    }

    /** Returns the bytes in use by quota name. */
    public Map<String, Long> getUsedBytes() {
        return Stream.of(
                        inboxes,
                        results,
                        messages,
                        statements.getQuota(),
                        sessions,
                        transactions,
                        decoders,
                        senders.getQuota(),
                        caches,
                        reads)
                .collect(Collectors.toMap(MemoryQuota::getName, MemoryQuota::getUsedBytes));
    }

    /**
     * The attempts on this worker divide the quota of the inboxes. Their receivers are assumed to be alike.
     *
     * @param attemptCount includes the attempts that have finished but not delivered their output, whose frames are still here
     */
    public ExchangeMemory createExchangeMemory(IntSupplier attemptCount) {
        return new ExchangeMemory() {
            @Override
            public void addBytes(long deltaBytes) {
                inboxes.addBytes(deltaBytes);
            }

            @Override
            public long getInboxBytes() {
                return Math.min(inboxes.getLimitBytes() / Math.max(1, attemptCount.getAsInt()), MAX_INBOX_BYTES);
            }
        };
    }
}
