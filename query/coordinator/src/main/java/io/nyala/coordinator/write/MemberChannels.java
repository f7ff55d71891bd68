package io.nyala.coordinator.write;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.InternalChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The channel of an AppendBatch. It counts as connected only while every member's client is. */
final class MemberChannels extends InternalChannel {
    /** A probe blocks while its client's socket is full. After this time the members commit by themselves. */
    private static final long PROBE_TIMEOUT_SECONDS = 5;

    private final List<ClientChannel> channels;
    private final Runnable sendListener;

    /** @param sendListener runs immediately before the commit is sent, and may throw to prevent that */
    MemberChannels(List<ClientChannel> channels, Runnable sendListener) {
        this.channels = channels;
        this.sendListener = sendListener;
    }

    @Override
    public void verifyAfterDelay() {
        runConcurrently(ClientChannel::verifyAfterDelay);
        sendListener.run();
    }

    @Override
    public void verifyConnection() {
        runConcurrently(ClientChannel::verifyConnection);
    }

    @Override
    public void verifyPendingClose() {
        runConcurrently(ClientChannel::verifyPendingClose);
    }

    @Override
    public boolean mayHaveDisconnected() {
        AtomicBoolean result = new AtomicBoolean();
        runConcurrently(channel -> result.compareAndSet(false, channel.mayHaveDisconnected()));
        return result.get();
    }

    @Override
    public long getConnectedNanos() {
        return channels.stream()
                .mapToLong(ClientChannel::getConnectedNanos)
                .reduce((left, right) -> left - right < 0 ? left : right)
                .orElseThrow();
    }

    private void runConcurrently(Consumer<ClientChannel> action) {
        Futures.awaitResult(CompletableFuture.allOf(channels.stream()
                        .map(channel ->
                                CompletableFuture.runAsync(() -> action.accept(channel), Thread::startVirtualThread))
                        .toArray(CompletableFuture[]::new))
                .orTimeout(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> {
                    throw new NyalaException(
                            SqlState.CONNECTION_FAILURE, "a client of the batch did not accept its probe");
                }));
    }
}
