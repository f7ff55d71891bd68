package io.nyala.execution.scan;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.file.DataFile;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.MemoryInput;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.storage.FileStore;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.read.ReadAccount;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** A FileStore whose files all have one content, and whose opens and reads complete in random order. */
final class ColdFileStore {
    final AtomicLong openFileCount = new AtomicLong();

    /** The file id of each open input. */
    final Queue<Long> openFileIds = new ConcurrentLinkedQueue<>();

    final AtomicLong loadedByteCount = new AtomicLong();
    /** The bytes that any read has requested, in any file. */
    final BitSet requestedBytes = new BitSet();

    final CompletableFuture<?> damageDetection = new CompletableFuture<>();

    double cacheHitRate;
    /** Whether only the last range of each plan, which is the missed one, is read. */
    boolean isPlanningIgnored;

    long damagedFileId = -1;
    /** Returns the future of one read, by file id. */
    LongFunction<CompletableFuture<?>> readStarter = _ -> createDelay();

    private final byte[] content;
    private ParquetFooter footer;
    private final Random random = new Random(1);

    private record Read(ByteRange range, CompletableFuture<?> future, boolean isCharged) {}

    ColdFileStore(byte[] content) {
        this.content = content;
        footer = FooterParser.readFooter(new MemoryInput(content));
    }

    /** Adds row groups without rows, until the footer counts as minBytes. */
    void padFooter(long minBytes) {
        List<RowGroup> rowGroups = new ArrayList<>(footer.rowGroups());
        long rowGroupBytes = footer.getRetainedBytes() / (rowGroups.size() + 1);
        rowGroups.addAll(Collections.nCopies((int) (minBytes / rowGroupBytes), new RowGroup(0, List.of(), true)));
        footer = new ParquetFooter(footer.schema(), rowGroups, true, footer.origin());
    }

    DataFile createFile(long fileId) {
        return new DataFile(fileId, content.length, footer.getRowCount(), 0, 0, 0, List.of(fileId));
    }

    FileStore createStore() {
        return (FileStore) Proxy.newProxyInstance(
                FileStore.class.getClassLoader(),
                new Class<?>[] {FileStore.class},
                (_, _, arguments) -> createDelay()
                        .thenApply(_ -> new OpenFile(
                                new Input(((DataFile) arguments[0]).fileId(), (ReadAccount) arguments[1]), footer)));
    }

    private CompletableFuture<?> createDelay() {
        return new CompletableFuture<>().completeOnTimeout(null, random.nextInt(2000), TimeUnit.MICROSECONDS);
    }

    private final class Input implements ParquetInput {
        private final long fileId;
        private final ReadAccount account;
        private final List<Read> reads = new ArrayList<>();

        Input(long fileId, ReadAccount account) {
            this.fileId = fileId;
            this.account = account;
            openFileCount.incrementAndGet();
            openFileIds.add(fileId);
        }

        @Override
        public long getSizeBytes() {
            return content.length;
        }

        @Override
        public void loadWindow(ByteWindow window, long position, int length) {
            List<ByteRange> completeRanges = reads.stream()
                    .filter(read -> read.future.isDone())
                    .map(Read::range)
                    .toList();
            if (random.nextDouble() >= cacheHitRate
                    && ByteRange.mergeRanges(completeRanges, 0).stream()
                            .noneMatch(range -> range.start() <= position && position + length <= range.end())) {
                window.clearRange();
                throw new UncachedRangeException(ByteRange.ofLength(position, length));
            } else if (fileId == damagedFileId) {
                damageDetection.complete(null);
                throw new NyalaException(SqlState.IO_ERROR, "file " + fileId + " is damaged");
            }
            loadedByteCount.addAndGet(length);
            System.arraycopy(content, (int) position, window.prepareRange(position, length), 0, length);
        }

        @Override
        public CompletableFuture<?> readRanges(List<ByteRange> ranges) {
            CompletableFuture<?> future = readStarter.apply(fileId);
            for (ByteRange range : ByteRange.mergeRanges(isPlanningIgnored ? List.of(ranges.getLast()) : ranges, 0)) {
                reads.add(new Read(range, future, account.tryAcquireBuffer(range.getLength())));
                synchronized (requestedBytes) {
                    requestedBytes.set((int) range.start(), (int) range.end());
                }
            }
            return future;
        }

        @Override
        public void retainRanges(List<ByteRange> ranges) {
            for (Read read : List.copyOf(reads)) {
                if (ranges.stream().noneMatch(read.range::overlapsRange) && reads.remove(read) && read.isCharged) {
                    account.releaseBuffer(read.range.getLength());
                }
            }
        }

        @Override
        public void close() {
            retainRanges(List.of());
            openFileIds.remove(fileId);
            openFileCount.decrementAndGet();
        }
    }
}
