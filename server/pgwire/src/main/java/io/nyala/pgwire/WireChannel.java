package io.nyala.pgwire;

import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.format.OutputBuffer;
import java.io.InputStream;
import java.time.Duration;

/** Gives a session its notices and the COPY subprotocol. */
final class WireChannel implements ClientChannel {
    /** The peer of a closed socket answers a probe with a reset. This covers that round trip within a region. */
    private static final Duration SHORT_PROBE_INTERVAL = Duration.ofMillis(20);

    /** These cover a longer round trip, and relays, each of which takes one more probe to pass the reset on. */
    private static final Duration LONG_PROBE_INTERVAL = Duration.ofMillis(100);

    private static final int LONG_PROBE_COUNT = 5;

    private final int processId;
    private final String clientAddress;
    private final MessageReceiver receiver;
    private final MessageQueue messages;
    private final MessageWriter writer;
    private final Runnable terminator;
    private final PauseCounter pauseCounter;
    private long verifiedPauseCount;
    private long verifiedSilenceCount;
    private volatile long lastProbeStartNanos = Long.MIN_VALUE;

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

    @Override
    public void verifyAfterDelay() {
        long silenceCount = receiver.getSilenceCount();
        if (silenceCount != verifiedSilenceCount) {
            probeClient(1, SHORT_PROBE_INTERVAL);
            if (receiver.hasReceivedTerminate()) {
                probeClient(LONG_PROBE_COUNT, LONG_PROBE_INTERVAL);
            }
            verifiedSilenceCount = silenceCount;
        }
        for (long pauseCount = pauseCounter.countPauses();
                pauseCount != verifiedPauseCount;
                pauseCount = pauseCounter.countPauses()) {
            probeClient(LONG_PROBE_COUNT, LONG_PROBE_INTERVAL);
            verifiedPauseCount = pauseCount;
        }
    }

    /** Terminate counts as the close, since no probe can tell a client that still reads from one whose reset is lost. */
    @Override
    public void verifyConnection() {
        probeClient(1, SHORT_PROBE_INTERVAL);
        if (receiver.hasReceivedTerminate()) {
            throw new ConnectionException(
                    SqlState.CONNECTION_FAILURE,
                    "the client has sent Terminate, and other writes have overtaken its commit");
        }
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

    /** A relay may accept the probes although it has passed on its client's close, so the end of the input counts too. */
    private void probeClient(int intervalCount, Duration interval) {
        long startNanos = System.nanoTime();
        writer.sendProbeBlocking();
        for (int index = 0; index < intervalCount; index++) {
            try {
                Thread.sleep(interval);
            } catch (InterruptedException _) {
                throw ConnectionException.ofLostConnection();
            }
            writer.sendProbeBlocking();
        }
        if (receiver.hasInputEnded()) {
            throw ConnectionException.ofLostConnection();
        }
        if (!receiver.hasReceivedTerminate()) {
            lastProbeStartNanos = startNanos;
        }
    }
}
