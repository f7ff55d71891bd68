package io.nyala.worker.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.execution.pipeline.Source;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.BatchCodec;
import io.nyala.worker.proto.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one fragment sends to this node. It may receive rows before the node's start message; the senders'
 * windows bound them. Batches are decoded by the thread that polls them, never on an event loop.
 */
final class Inbox implements ExchangeSource {
    /** The receiving end of one stream. */
    interface Sender {
        void returnCredit(long byteCount);

        void stopStream();
    }

    /** @param stream null for the rows of a backup scan */
    private record Entry(
            Supplier<Batch> batch,
            long byteCount,
            @Nullable Sender sender,
            @Nullable Stream stream) {}

    /** What has arrived from one sender. */
    private static final class Stream {
        /** Empty until splitBySender. */
        final Queue<Entry> entries = new ArrayDeque<>(0);

        long batchCount;
        boolean isEnded;
    }

    private final Queue<Entry> entries = new ArrayDeque<>();

    @GuardedBy("this")
    private final Map<Integer, Sender> openSenders = new HashMap<>();

    @GuardedBy("this")
    private final Map<Integer, Stream> streamsBySenderIndex = new HashMap<>();
    /** The streams that splitBySender has created for senders from which nothing has arrived. */
    @GuardedBy("this")
    private final Queue<Stream> unassignedStreams = new ArrayDeque<>(0);

    private final LongConsumer chargeListener;
    private final OutputArbiter arbiter = new OutputArbiter();

    @GuardedBy("this")
    private int senderCount = -1;

    @GuardedBy("this")
    private FileTally expectedFiles = FileTally.EMPTY;

    @GuardedBy("this")
    private FileTally acceptedFiles = FileTally.EMPTY;

    @GuardedBy("this")
    private int endedSenderCount;

    @GuardedBy("this")
    private boolean isSplit;

    @GuardedBy("this")
    private boolean isClosed;

    @GuardedBy("this")
    private @Nullable NyalaException failure;

    @GuardedBy("this")
    private @Nullable CompletableFuture<Void> readyFuture;

    /** @param chargeListener receives each change of the buffered bytes, outside the lock */
    Inbox(LongConsumer chargeListener) {
        this.chargeListener = chargeListener;
    }

    void expectSenders(int count, FileTally files) {
        synchronized (this) {
            senderCount = count;
            expectedFiles = files;
            checkFiles();
        }
        signalReady();
    }

    /** Returns the registered sender of senderIndex, or null if this inbox accepts no more rows from it. */
    @Nullable
    Sender registerSender(int senderIndex, Supplier<Sender> factory) {
        Sender sender;
        long discardedBytes;
        synchronized (this) {
            discardedBytes = arbiter.getHeldBytes();
            sender = isClosed || !arbiter.acceptOriginal(senderIndex)
                    ? null
                    : openSenders.computeIfAbsent(senderIndex, _ -> factory.get());
            discardedBytes -= arbiter.getHeldBytes();
        }
        if (discardedBytes > 0) {
            chargeListener.accept(-discardedBytes);
        }
        return sender;
    }

    void addBatch(int senderIndex, Sender sender, Supplier<Batch> batch, long byteCount) {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            Stream stream = getOrCreateStream(senderIndex);
            (isSplit ? stream.entries : entries).add(new Entry(batch, byteCount, sender, stream));
            stream.batchCount++;
        }
        chargeListener.accept(byteCount);
    }

    /** Ends a stream. A count that differs from the batches received fails the reader instead of losing rows. */
    synchronized void endStream(int senderIndex, long totalBatchCount, FileTally files) {
        Stream stream = getOrCreateStream(senderIndex);
        stream.isEnded = true;
        long receivedCount = stream.batchCount;
        if (receivedCount != totalBatchCount && !isClosed) {
            failure = new NyalaException(
                    SqlState.CONNECTION_FAILURE,
                    "received %d of the %d batches that node %d sent"
                            .formatted(receivedCount, totalBatchCount, senderIndex));
        }
        openSenders.remove(senderIndex);
        endedSenderCount++;
        acceptedFiles = acceptedFiles.add(files);
        checkFiles();
    }

    /** Takes the one frame of a backup scan. Its rows become visible only if its whole group replaces the sender. */
    void addBackup(Frame frame) {
        long chargedBytes;
        synchronized (this) {
            if (isClosed) {
                return;
            }
            chargedBytes = -arbiter.getHeldBytes();
            List<Frame> group = arbiter.acceptBackup(frame);
            chargedBytes += arbiter.getHeldBytes();
            for (Frame member : group) {
                acceptedFiles = acceptedFiles.add(new FileTally(member.getFileCount(), member.getFileDigest()));
                for (ByteString bytes : member.getBatchesList()) {
                    entries.add(new Entry(() -> BatchCodec.decodeBatch(bytes), bytes.size(), null, null));
                    chargedBytes += bytes.size();
                }
            }
            endedSenderCount += group.isEmpty() ? 0 : 1;
            checkFiles();
        }
        chargeListener.accept(chargedBytes);
        signalReady();
    }

    /** Wakes the reader after addBatch or endStream. Call it without holding a lock. */
    void signalReady() {
        CompletableFuture<Void> future;
        synchronized (this) {
            if (readyFuture == null || !isReady()) {
                return;
            }
            future = readyFuture;
            readyFuture = null;
        }
        future.complete(null);
    }

    @Override
    public @Nullable Batch pollBatch() {
        return pollQueue(entries);
    }

    @Override
    public synchronized List<Source> splitBySender() {
        isSplit = true;
        for (Entry entry : entries) {
            Objects.requireNonNull(entry.stream(), "a merged fragment has a backup scan")
                    .entries
                    .add(entry);
        }
        entries.clear();
        List<Stream> streams = new ArrayList<>(streamsBySenderIndex.values());
        while (streams.size() < senderCount) {
            streams.add(new Stream());
            unassignedStreams.add(streams.getLast());
        }
        return streams.stream().map(this::createSource).toList();
    }

    private Source createSource(Stream stream) {
        return new Source() {
            @Override
            public @Nullable Batch pollBatch() {
                return pollQueue(stream.entries);
            }

            @Override
            public boolean isFinished() {
                synchronized (Inbox.this) {
                    return failure == null && (isClosed || (stream.isEnded && stream.entries.isEmpty()));
                }
            }

            @Override
            public CompletableFuture<?> getReadyFuture() {
                synchronized (Inbox.this) {
                    return getSignalFuture(!stream.entries.isEmpty() || failure != null || isFinished());
                }
            }
        };
    }

    private @Nullable Batch pollQueue(Queue<Entry> queue) {
        Entry entry;
        synchronized (this) {
            if (failure != null) {
                throw failure;
            }
            entry = queue.poll();
        }
        if (entry == null) {
            return null;
        }
        chargeListener.accept(-entry.byteCount());
        if (entry.sender() != null) {
            entry.sender().returnCredit(entry.byteCount());
        }
        return entry.batch().get();
    }

    @Override
    public synchronized boolean isFinished() {
        return failure == null
                && (isClosed
                        || (endedSenderCount == senderCount
                                && listQueues().stream().allMatch(Queue::isEmpty)));
    }

    @Override
    public synchronized CompletableFuture<Void> getReadyFuture() {
        return getSignalFuture(isReady());
    }

    @GuardedBy("this")
    private CompletableFuture<Void> getSignalFuture(boolean isReady) {
        if (isReady) {
            return CompletableFuture.completedFuture(null);
        }
        if (readyFuture == null) {
            readyFuture = new CompletableFuture<>();
        }
        return readyFuture;
    }

    @Override
    public void close() {
        List<Sender> senders;
        long discardedBytes = 0;
        synchronized (this) {
            isClosed = true;
            for (Queue<Entry> queue : listQueues()) {
                while (!queue.isEmpty()) {
                    discardedBytes += queue.remove().byteCount();
                }
            }
            discardedBytes += arbiter.getHeldBytes();
            arbiter.discardAllFrames();
            senders = List.copyOf(openSenders.values());
            openSenders.clear();
        }
        chargeListener.accept(-discardedBytes);
        senders.forEach(Sender::stopStream);
        signalReady();
    }

    /** Closes the inbox so that a reader that is still running fails, and never mistakes it for the end of input. */
    void abortInput() {
        synchronized (this) {
            if (failure == null && !isFinished()) {
                failure = new NyalaException(SqlState.QUERY_CANCELED, "the query attempt has ended");
            }
        }
        close();
    }

    @GuardedBy("this")
    private void checkFiles() {
        if (endedSenderCount == senderCount && !acceptedFiles.equals(expectedFiles) && !isClosed && failure == null) {
            failure = new NyalaException(
                    SqlState.INTERNAL_ERROR,
                    "the accepted streams cover %s instead of %s".formatted(acceptedFiles, expectedFiles));
        }
    }

    @GuardedBy("this")
    private Stream getOrCreateStream(int senderIndex) {
        return streamsBySenderIndex.computeIfAbsent(
                senderIndex, _ -> Objects.requireNonNullElseGet(unassignedStreams.poll(), Stream::new));
    }

    @GuardedBy("this")
    private List<Queue<Entry>> listQueues() {
        return isSplit
                ? streamsBySenderIndex.values().stream()
                        .map(stream -> stream.entries)
                        .toList()
                : List.of(entries);
    }

    /** The sources of a split inbox share readyFuture, so every signal wakes their reader. */
    @GuardedBy("this")
    private boolean isReady() {
        return isSplit || !entries.isEmpty() || failure != null || isFinished();
    }
}
