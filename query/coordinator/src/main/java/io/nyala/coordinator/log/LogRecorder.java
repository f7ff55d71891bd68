package io.nyala.coordinator.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.nyala.common.HeapBudget;
import io.nyala.coordinator.system.SystemLog;
import io.nyala.runtime.proto.LogRecords;
import io.nyala.runtime.proto.LogRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes this worker's records of one system log without blocking, and moves them to its spool. Thread-safe. */
public final class LogRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecorder.class);
    private static final long MAX_SPOOL_BYTES = 256 << 20;
    private static final int RECORD_OVERHEAD_BYTES = 400;

    private record Entry(long heapBytes, BooleanSupplier isFinal, Supplier<? extends Message> recordSupplier) {}

    private final SystemLog log;
    private final LogSpool spool;
    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong droppedCount = new AtomicLong();

    LogRecorder(SystemLog log, Path directory) throws IOException {
        this.log = log;
        spool = new LogSpool(directory, MAX_SPOOL_BYTES);
    }

    public void addRecord(Message record) {
        addRecord(RECORD_OVERHEAD_BYTES + 2L * record.getSerializedSize(), () -> true, () -> record);
    }

    /** Calls recordSupplier on another thread, once isFinal is true or the worker stops. */
    public void addRecord(long heapBytes, BooleanSupplier isFinal, Supplier<? extends Message> recordSupplier) {
        if (queuedBytes.get() > HeapBudget.SYSTEM_LOG.getLimitBytes()) {
            droppedCount.incrementAndGet();
        } else {
            queuedBytes.addAndGet(heapBytes);
            entries.add(new Entry(heapBytes, isFinal, recordSupplier));
        }
    }

    SystemLog getLog() {
        return log;
    }

    long getLastStoredSequence() {
        return spool.getLastStoredSequence();
    }

    boolean hasUnreadableSegment() {
        return spool.hasUnreadableSegment();
    }

    boolean isHalfFull() {
        return queuedBytes.get() > HeapBudget.SYSTEM_LOG.getLimitBytes() / 2;
    }

    /** @param writesAll whether to write the records that are not final too, and to try every unreadable segment */
    synchronized void writeSegments(long minSequence, boolean writesAll) throws IOException {
        List<ByteString> records = new ArrayList<>();
        long byteCount = 0;
        for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (writesAll || entry.isFinal().getAsBoolean()) {
                iterator.remove();
                queuedBytes.addAndGet(-entry.heapBytes());
                records.add(entry.recordSupplier().get().toByteString());
                byteCount += records.getLast().size();
            }
            if (byteCount >= LogSpool.SEGMENT_BYTES || (!iterator.hasNext() && !records.isEmpty())) {
                droppedCount.addAndGet(spool.addSegment(records, minSequence) ? 0 : records.size());
                records.clear();
                byteCount = 0;
            }
        }
        long lostCount = droppedCount.getAndSet(0);
        if (lostCount > 0) {
            LOG.warn(
                    "system.{} lacks {} records of this worker, because its queue or its spool was full",
                    log.name(),
                    lostCount);
        }
        spool.writeSegments();
        spool.recoverSegments(minSequence, writesAll);
    }

    LogRecords readSegments(LogRequest request) {
        try {
            spool.deleteSegments(request.getCommittedSequence());
            return spool.readSegments(request.getAfterSequence())
                    .setEpochDay(LocalDate.now(ZoneOffset.UTC).toEpochDay())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
