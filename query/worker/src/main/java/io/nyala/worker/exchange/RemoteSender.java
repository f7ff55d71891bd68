package io.nyala.worker.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.rpc.Connection;
import io.nyala.worker.proto.Credit;
import io.nyala.worker.proto.Frame;
import org.jspecify.annotations.Nullable;

/** Returns credit to a sender on another node, half a window at a time. */
final class RemoteSender implements Inbox.Sender {
    private final @Nullable Connection connection;
    private final Credit route;
    private final long thresholdBytes;

    @GuardedBy("this")
    private long consumedBytes;

    @GuardedBy("this")
    private boolean isDone;

    /** @param connection null for a stream that arrived whole in a report or from a relay, and so needs no credit */
    RemoteSender(@Nullable Connection connection, Frame frame) {
        this.connection = connection;
        this.route = Credit.newBuilder()
                .setAttemptId(frame.getAttemptId())
                .setFragmentId(frame.getFragmentId())
                .setReceiverIndex(frame.getReceiverIndex())
                .build();
        this.thresholdBytes = frame.getWindowBytes() / 2;
    }

    @Override
    public synchronized void returnCredit(long byteCount) {
        consumedBytes += byteCount;
        if (consumedBytes >= thresholdBytes) {
            sendCredit(route.toBuilder().setByteCount(consumedBytes));
            consumedBytes = 0;
        }
    }

    @Override
    public synchronized void stopStream() {
        sendCredit(route.toBuilder().setIsStreamDone(true));
        isDone = true;
    }

    @GuardedBy("this")
    private void sendCredit(Credit.Builder credit) {
        if (connection != null && !isDone) {
            connection.send(MessageTypes.CREDIT, credit.build());
        }
    }
}
