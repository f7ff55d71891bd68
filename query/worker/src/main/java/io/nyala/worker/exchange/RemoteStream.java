package io.nyala.worker.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Registration;
import io.nyala.vector.Batch;
import io.nyala.worker.proto.Frame;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs encoded batches into frames for another node. It watches its connection from the first frame until the
 * receiver acknowledges the last, so a lost frame always surfaces as a link failure.
 */
final class RemoteStream extends OutboundStream {
    static final int FRAME_BYTES = 64 << 10;

    /** The first frame binds its receiver to this sender, so a scan that may be replaced holds it back for longer. */
    static final int REPLACEABLE_FRAME_BYTES = 512 << 10;

    private final ExchangeService service;
    private final Endpoint receiver;
    private final StreamListener listener;
    private final Frame.Builder frame;
    private final long firstFrameBytes;

    @GuardedBy("this")
    private long bufferedBytes;

    /** Written under this monitor. */
    private volatile @Nullable Connection connection;

    @GuardedBy("this")
    private boolean isRelayed;

    RemoteStream(
            ExchangeService service,
            Endpoint receiver,
            StreamListener listener,
            Frame.Builder frame,
            boolean isReplaceable) {
        super(frame.getWindowBytes());
        this.service = service;
        this.receiver = receiver;
        this.listener = listener;
        this.frame = frame;
        this.firstFrameBytes = isReplaceable ? Math.min(windowBytes, REPLACEABLE_FRAME_BYTES) : FRAME_BYTES;
    }

    @Override
    void sendBatch(Batch batch, Supplier<ByteString> encodedBatch) {
        if (doneFuture.isDone()) {
            return;
        }
        ByteString bytes = encodedBatch.get();
        if (bytes.size() > Connection.MAX_PAYLOAD_BYTES - 2 * REPLACEABLE_FRAME_BYTES) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "%d rows of an intermediate result take %d bytes, more than one message can hold"
                            .formatted(batch.rowCount(), bytes.size()));
        }
        synchronized (this) {
            frame.addBatches(bytes);
            totalBatchCount++;
            bufferedBytes += bytes.size();
            if (bufferedBytes >= (connection == null ? firstFrameBytes : FRAME_BYTES)) {
                sendFrame();
            }
        }
    }

    @Override
    void finishStream() {
        Frame wholeStream;
        synchronized (this) {
            if (doneFuture.isDone() || isRelayed) {
                return;
            }
            frame.setIsLast(true).setTotalBatchCount(totalBatchCount);
            if (connection != null || bufferedBytes >= FRAME_BYTES || !listener.isCoordinator(receiver)) {
                sendFrame();
                return;
            }
            wholeStream = frame.build();
        }
        listener.addInlineFrame(wholeStream);
        stopStream();
    }

    synchronized long getBufferedBytes() {
        return bufferedBytes;
    }

    /**
     * Ends the stream and returns its only frame, which the caller must deliver. Returns null and has no effect if the stream
     * has more than maxBytes, has sent a frame, or can travel in a report.
     */
    synchronized @Nullable Frame takeWholeStream(long maxBytes) {
        if (connection != null || bufferedBytes > maxBytes || doneFuture.isDone() || listener.isCoordinator(receiver)) {
            return null;
        }
        isRelayed = true;
        return frame.setIsLast(true).setTotalBatchCount(totalBatchCount).build();
    }

    @GuardedBy("this")
    private void sendFrame() {
        if (connection == null) {
            connection = openConnection();
        }
        consumeCredit(bufferedBytes);
        connection.send(MessageTypes.FRAME, frame.build());
        frame.clearBatches();
        bufferedBytes = 0;
    }

    @Override
    long getSilentNanos() {
        Connection current = connection;
        return current == null || doneFuture.isDone() ? 0 : current.getSilentNanos();
    }

    @GuardedBy("this")
    private Connection openConnection() {
        Connection opened = service.getStreamConnection(receiver, frame.getIsLast() ? bufferedBytes : Long.MAX_VALUE);
        Registration route =
                service.routeCredits(frame.getAttemptId(), frame.getFragmentId(), frame.getReceiverIndex(), this);
        Registration watch = opened.watch();
        // The listener may run at once, while this stream is locked.
        Registration closeListener =
                opened.addCloseListener(cause -> service.getControlLoop().execute(() -> {
                    if (!doneFuture.isDone()) {
                        listener.failLink(receiver, cause);
                    }
                }));
        doneFuture.thenRun(() -> List.of(route, watch, closeListener).forEach(Registration::close));
        return opened;
    }
}
