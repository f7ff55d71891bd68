package io.nyala.pgwire;

import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.format.OutputBuffer;
import java.io.InputStream;
import java.time.Duration;

/** Gives a session its notices and the COPY subprotocol. */
final class WireChannel implements ClientChannel {
    /** Covers the round trip in which the peer of a closed socket answers a probe with a reset. */
    private static final Duration PAUSE_PROBE_INTERVAL = Duration.ofMillis(500);

    /** Covers that round trip within a region. It is shorter because an idle client is silent too. */
    private static final Duration SILENCE_PROBE_INTERVAL = Duration.ofMillis(20);

    private final int processId;
    private final MessageReceiver receiver;
    private final MessageQueue messages;
    private final MessageWriter writer;
    private final Runnable terminator;
    private final PauseCounter pauseCounter;
    private long verifiedPauseCount;
    private long verifiedSilenceCount;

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
        this.messages = messages;
        this.writer = writer;
    }

    @Override
    public int getProcessId() {
        return processId;
    }

    @Override
    public long getRequestNanos() {
        return messages.getRequestNanos();
    }

    @Override
    public void verifyAfterDelay() {
        long silenceCount = receiver.getSilenceCount();
        if (silenceCount != verifiedSilenceCount) {
            probeClient(SILENCE_PROBE_INTERVAL);
            verifiedSilenceCount = silenceCount;
        }
        for (long pauseCount = pauseCounter.countPauses();
                pauseCount != verifiedPauseCount;
                pauseCount = pauseCounter.countPauses()) {
            probeClient(PAUSE_PROBE_INTERVAL);
            verifiedPauseCount = pauseCount;
        }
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
    private void probeClient(Duration interval) {
        writer.sendProbeBlocking();
        try {
            Thread.sleep(interval);
        } catch (InterruptedException _) {
            throw ConnectionException.ofLostConnection();
        }
        writer.sendProbeBlocking();
        if (receiver.hasInputEnded()) {
            throw ConnectionException.ofLostConnection();
        }
    }
}
