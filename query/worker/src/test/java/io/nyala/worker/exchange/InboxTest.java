package io.nyala.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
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
        LocalStream stream = new LocalStream(inbox, 0, 2000);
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
        new LocalStream(inbox, 0, 2000).finishStream();
        assertThat(inbox.isFinished()).isFalse();
        inbox.setSenderCount(2);
        CompletableFuture<Void> ready = inbox.getReadyFuture();
        assertThat(ready).isNotDone();

        new LocalStream(inbox, 1, 2000).finishStream();

        assertThat(ready).isDone();
        assertThat(inbox.isFinished()).isTrue();
    }

    @Test
    void aMissingBatchFailsTheReader() {
        inbox.setSenderCount(1);
        inbox.endStream(0, 1);

        assertThat(inbox.isFinished()).isFalse();
        assertThatThrownBy(inbox::pollBatch).hasMessageContaining("received 0 of the 1 batches");
    }

    @Test
    void anAbortIsNeverTakenForTheEndOfInput() {
        inbox.setSenderCount(1);
        LocalStream stream = new LocalStream(inbox, 0, 2000);

        inbox.abortInput();

        assertThat(stream.doneFuture).isDone();
        assertThat(inbox.isFinished()).isFalse();
        assertThatThrownBy(inbox::pollBatch).hasMessageContaining("has ended");
    }
}
