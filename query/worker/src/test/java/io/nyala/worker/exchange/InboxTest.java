package io.nyala.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.execution.pipeline.Source;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.codec.BatchCodec;
import io.nyala.vector.type.DataType;
import io.nyala.worker.proto.Frame;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final Batch BATCH = new Batch(new Vector[0], 100);

    private final AtomicLong chargedBytes = new AtomicLong();
    private final Inbox inbox = new Inbox(chargedBytes::addAndGet);

    @AfterEach
    void checkThatClosingReleasesTheCharge() {
        inbox.close();
        assertThat(chargedBytes).hasValue(0);
    }

    @Test
    void aSenderBlocksAtItsWindowUntilTheReaderConsumes() {
        LocalStream stream = new LocalStream(inbox, createSource(0), 2000);
        stream.sendBatch(BATCH, () -> ByteString.EMPTY);
        assertThat(stream.getWritableFuture()).isDone();
        stream.sendBatch(BATCH, () -> ByteString.EMPTY);
        CompletableFuture<Void> writable = stream.getWritableFuture();
        assertThat(writable).isNotDone();

        assertThat(inbox.pollBatch()).isSameAs(BATCH);

        assertThat(writable).isDone();
    }

    @Test
    void finishesOnlyAfterEverySenderHasEnded() {
        new LocalStream(inbox, createSource(0), 2000).finishStream();
        assertThat(inbox.isFinished()).isFalse();
        inbox.expectSenders(2, FileTally.EMPTY);
        CompletableFuture<Void> ready = inbox.getReadyFuture();
        assertThat(ready).isNotDone();

        new LocalStream(inbox, createSource(1), 2000).finishStream();

        assertThat(ready).isDone();
        assertThat(inbox.isFinished()).isTrue();
    }

    @Test
    void aSplitInboxSeparatesSendersThatArriveBeforeAndAfterTheSplit() {
        Batch lateBatch = new Batch(new Vector[0], 1);
        LocalStream earlyStream = new LocalStream(inbox, createSource(7), 2000);
        earlyStream.sendBatch(BATCH, () -> ByteString.EMPTY);
        inbox.expectSenders(2, FileTally.EMPTY);
        List<Source> sources = inbox.splitBySender();
        earlyStream.sendBatch(BATCH, () -> ByteString.EMPTY);
        CompletableFuture<?> ready = sources.getLast().getReadyFuture();
        assertThat(sources.getLast().pollBatch()).isNull();
        assertThat(ready).isNotDone();

        LocalStream lateStream = new LocalStream(inbox, createSource(3), 2000);
        lateStream.sendBatch(lateBatch, () -> ByteString.EMPTY);
        lateStream.finishStream();
        assertThat(ready).isDone();
        assertThat(sources.getLast().isFinished()).isFalse();
        assertThat(sources.getLast().pollBatch()).isSameAs(lateBatch);
        assertThat(sources.getLast().isFinished()).isTrue();
        assertThat(earlyStream.getWritableFuture()).isNotDone();
        assertThat(sources.getFirst().pollBatch()).isSameAs(BATCH);
    }

    @Test
    void abortingASplitInboxWithUnreadBatchesFailsItsSources() {
        inbox.expectSenders(1, FileTally.EMPTY);
        Source source = inbox.splitBySender().getFirst();
        LocalStream stream = new LocalStream(inbox, createSource(0), 2000);
        stream.sendBatch(BATCH, () -> ByteString.EMPTY);
        stream.finishStream();
        inbox.abortInput();

        assertThat(source.isFinished()).isFalse();
        assertThatThrownBy(source::pollBatch).hasMessageContaining("has ended");
    }

    @Test
    void aMissingBatchFailsTheReader() {
        inbox.expectSenders(1, FileTally.EMPTY);
        inbox.endStream(0, 1, FileTally.EMPTY);

        assertThat(inbox.isFinished()).isFalse();
        assertThatThrownBy(inbox::pollBatch).hasMessageContaining("received 0 of the 1 batches");
    }

    @Test
    void anAbortIsNeverTakenForTheEndOfInput() {
        inbox.expectSenders(1, FileTally.EMPTY);
        LocalStream stream = new LocalStream(inbox, createSource(0), 2000);

        inbox.abortInput();

        assertThat(stream.doneFuture).isDone();
        assertThat(inbox.isFinished()).isFalse();
        assertThatThrownBy(inbox::pollBatch).hasMessageContaining("has ended");
    }

    @Test
    void aSenderThatStartsFirstWinsOverBackupScans() {
        inbox.expectSenders(1, FileTally.EMPTY);
        inbox.addBackup(createBackup(1, 11));
        LocalStream stream = new LocalStream(inbox, createSource(0), 2000);
        inbox.addBackup(createBackup(1, 12));
        assertThat(inbox.pollBatch()).isNull();
        assertThat(inbox.isFinished()).isFalse();
        stream.finishStream();
        assertThat(inbox.isFinished()).isTrue();
    }

    @Test
    void onlyOneWholeGroupReplacesASender() {
        inbox.expectSenders(1, FileTally.of(0, 11).add(FileTally.of(0, 12)));
        inbox.addBackup(createBackup(1, 11));
        inbox.addBackup(createBackup(2, 12));
        assertThat(inbox.pollBatch()).isNull();
        inbox.addBackup(createBackup(2, 11));
        inbox.addBackup(createBackup(1, 12));
        assertThat(new LocalStream(inbox, createSource(0), 2000).doneFuture).isDone();
        assertThat(Stream.generate(inbox::pollBatch).takeWhile(Objects::nonNull))
                .hasSize(2);
        assertThat(inbox.isFinished()).isTrue();
    }

    @Test
    void aFileThatIsCountedTwiceFailsTheReader() {
        inbox.expectSenders(1, FileTally.of(0, 11).add(FileTally.of(0, 12)));
        inbox.addBackup(createBackup(1, 11));
        inbox.addBackup(createBackup(1, 11));
        assertThat(inbox.isFinished()).isFalse();
        assertThatThrownBy(inbox::pollBatch).hasMessageContaining("the accepted streams cover");
    }

    /** Returns the frame of a backup scan of one of the two files of sender 0. */
    private static Frame createBackup(int groupId, long fileId) {
        return Frame.newBuilder()
                .setBackupGroupId(groupId)
                .setGroupFileCount(2)
                .setFileCount(1)
                .setFileDigest(FileTally.of(0, fileId).digest())
                .addBatches(BatchCodec.encodeBatch(Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(fileId)))))
                .build();
    }

    private static StreamSource createSource(int senderIndex) {
        return new StreamSource(1, 1, senderIndex, 2, FileTally.EMPTY, false, null, null);
    }
}
