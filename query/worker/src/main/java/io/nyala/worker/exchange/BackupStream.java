package io.nyala.worker.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.Batch;
import io.nyala.worker.proto.Frame;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The output of a backup scan for one receiver. It travels whole, as one frame, so the receiver never depends on a later
 * message from this node. It needs neither credit nor an acknowledgement: if it is lost, the original scan still runs.
 */
final class BackupStream extends OutboundStream {
    private final Frame.Builder frame;
    private final Consumer<Frame> sender;

    @GuardedBy("this")
    private long bufferedBytes;

    BackupStream(Frame.Builder frame, Consumer<Frame> sender) {
        super(frame.getWindowBytes());
        this.frame = frame;
        this.sender = sender;
    }

    /** Throws if the output exceeds the window, which ends the backup scan. */
    @Override
    synchronized void sendBatch(Batch batch, Supplier<ByteString> encodedBatch) {
        ByteString bytes = encodedBatch.get();
        bufferedBytes += bytes.size();
        if (bufferedBytes > windowBytes) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the output of a backup scan exceeds " + windowBytes + " bytes");
        }
        frame.addBatches(bytes);
    }

    @Override
    void finishStream() {
        Frame wholeStream;
        synchronized (this) {
            wholeStream = frame.setIsLast(true)
                    .setTotalBatchCount(frame.getBatchesCount())
                    .build();
        }
        sender.accept(wholeStream);
        stopStream();
    }
}
