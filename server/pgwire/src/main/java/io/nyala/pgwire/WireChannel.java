package io.nyala.pgwire;

import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.format.OutputBuffer;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Gives a session its notices and the COPY subprotocol. */
final class WireChannel implements ClientChannel {
    /** The peer of a closed socket answers a probe with a reset. This covers that round trip within a region. */
    private static final Duration SHORT_PROBE_INTERVAL = Duration.ofMillis(20);

    /** These cover a longer round trip, and relays, each of which takes one more probe to pass the reset on. */
    private static final Duration LONG_PROBE_INTERVAL = Duration.ofMillis(100);

    private static final int LONG_PROBE_COUNT = 5;

    /** Outlasts the deadline of an ordinary commit, which then fails without effect. */
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(15);

    private final int processId;
    private final String clientAddress;
    private final MessageReceiver receiver;
    private final MessageQueue messages;
    private final MessageWriter writer;
    private final Runnable terminator;
    private final PauseCounter pauseCounter;
    private long verifiedPauseCount;
    private long verifiedSilenceCount;
    private long verifiedNanos = System.nanoTime();
    private volatile long lastProbeStartNanos = Long.MIN_VALUE;

    /** Whether the client has passed verifyPendingClose, and so had closed only its output. Later calls send one probe. */
    private volatile boolean readsAfterClose;

    WireChannel(
            int processId,
            MessageReceiver receiver,
            MessageQueue messages,
            MessageWriter writer,
            PauseCounter pauseCounter,
            Runnable terminator) {
        this.pauseCounter = pauseCounter;
        verifiedPauseCount = pauseCounter.countPauses();
        this.terminator = terminator;
        this.processId = processId;
        this.receiver = receiver;
        clientAddress = receiver.getClientAddress();
        this.messages = messages;
        this.writer = writer;
    }

    @Override
    public int getProcessId() {
        return processId;
    }

    @Override
    public String getClientAddress() {
        return clientAddress;
    }

    @Override
    public long getRequestNanos() {
        return messages.getRequestNanos();
    }

    /** These probes detect a close. They await no acknowledgement, so they do not show that the client is connected. */
    @Override
    public void verifyAfterDelay() {
        long silenceCount = receiver.getSilenceCount();
        long ageNanos = System.nanoTime() - Math.max(verifiedNanos, messages.getRequestNanos());
        if (silenceCount != verifiedSilenceCount || ageNanos >= MessageReceiver.MIN_SILENCE.toNanos()) {
            probeClient(1, SHORT_PROBE_INTERVAL);
            if (receiver.hasReceivedTerminate()) {
                probeClient(LONG_PROBE_COUNT, LONG_PROBE_INTERVAL);
            }
            verifiedSilenceCount = silenceCount;
            verifiedNanos = System.nanoTime();
        }
        for (long pauseCount = pauseCounter.countPauses();
                pauseCount != verifiedPauseCount;
                pauseCount = pauseCounter.countPauses()) {
            probeClient(LONG_PROBE_COUNT, LONG_PROBE_INTERVAL);
            verifiedPauseCount = pauseCount;
        }
    }

    /** Terminate counts as the close, since a relay acknowledges the probes for a client that has gone. */
    @Override
    public void verifyConnection() {
        long startNanos = System.nanoTime();
        awaitAcknowledgement(receiver::hasReceivedTerminate);
        if (receiver.hasReceivedTerminate()) {
            throw createAbandonedError("has sent Terminate");
        }
        lastProbeStartNanos = startNanos;
    }

    @Override
    public void verifyPendingClose() {
        if (mayHaveDisconnected()
                && (receiver.hasReceivedTerminate() || !receiver.readSendQueue().isEstablished())) {
            awaitAcknowledgement(() -> false);
            if (!readsAfterClose) {
                probeClient(LONG_PROBE_COUNT, LONG_PROBE_INTERVAL);
                readsAfterClose = true;
            }
        }
    }

    @Override
    public long getIdleNanos() {
        return Math.max(messages.getWaitNanos(), writer.getWaitNanos());
    }

    @Override
    public boolean mayHaveDisconnected() {
        return messages.hasFurtherInput();
    }

    @Override
    public long getConnectedNanos() {
        return Math.max(lastProbeStartNanos, messages.getEarliestSendNanos());
    }

    @Override
    public void terminateConnection() {
        terminator.run();
    }

    @Override
    public void sendNotice(Notice notice) {
        writer.writeNotice(notice);
        writer.flush();
    }

    @Override
    public InputStream beginCopyInput(boolean isBinary, int columnCount) {
        writer.writeCopyResponse('G', isBinary, columnCount);
        writer.flush();
        return new CopyInputStream(messages);
    }

    @Override
    public void beginCopyOutput(boolean isBinary, int columnCount) {
        writer.writeCopyResponse('H', isBinary, columnCount);
    }

    @Override
    public void sendCopyRow(OutputBuffer row) {
        writer.writeCopyData(row);
    }

    @Override
    public void finishCopyOutput() {
        writer.writeEmptyMessage('c');
    }

    private void awaitAcknowledgement(BooleanSupplier isStopRequested) {
        long startNanos = System.nanoTime();
        writer.sendProbeBlocking();
        Duration interval = SHORT_PROBE_INTERVAL;
        TcpSendQueue queue = null;
        TcpSendQueue earlierQueue;
        do {
            if (System.nanoTime() - startNanos > ACKNOWLEDGEMENT_TIMEOUT.toNanos()) {
                throw createAbandonedError("does not acknowledge a probe");
            }
            sleepFor(interval);
            interval = interval.plus(interval.dividedBy(4));
            earlierQueue = queue;
            queue = receiver.readSendQueue();
        } while (!isStopRequested.getAsBoolean() && !queue.showsAnswer(earlierQueue));
        probeClient(0, Duration.ZERO);
    }

    /** A relay may accept the probes although it has passed on its client's close, so the end of the input counts too. */
    private void probeClient(int intervalCount, Duration interval) {
        writer.sendProbeBlocking();
        for (int index = 0; index < intervalCount; index++) {
            sleepFor(interval);
            writer.sendProbeBlocking();
        }
        if (receiver.hasInputEnded()) {
            throw ConnectionException.ofLostConnection();
        }
    }

    private static void sleepFor(Duration interval) {
        try {
            Thread.sleep(interval);
        } catch (InterruptedException _) {
            throw ConnectionException.ofLostConnection();
        }
    }

    private static ConnectionException createAbandonedError(String clientState) {
        return new ConnectionException(
                SqlState.CONNECTION_FAILURE,
                "other writes may have overtaken the commit, and its client " + clientState);
    }
}
