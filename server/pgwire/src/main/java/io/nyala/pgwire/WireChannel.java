package io.nyala.pgwire;

import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.format.OutputBuffer;
import java.io.InputStream;
import java.time.Duration;

/** Gives a session its notices and the COPY subprotocol. */
final class WireChannel implements ClientChannel {
    /** Covers the round trip in which the peer of a closed socket answers a probe with a reset. */
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

    private final int processId;
    private final MessageQueue messages;
    private final MessageWriter writer;
    private final Runnable terminator;
    private final PauseCounter pauseCounter;
    private long verifiedPauseCount;

    WireChannel(
            int processId,
            MessageQueue messages,
            MessageWriter writer,
            PauseCounter pauseCounter,
            Runnable terminator) {
        this.pauseCounter = pauseCounter;
        verifiedPauseCount = pauseCounter.countPauses();
        this.terminator = terminator;
        this.processId = processId;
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
    public void verifyAfterPause() {
        for (long pauseCount = pauseCounter.countPauses();
                pauseCount != verifiedPauseCount;
                pauseCount = pauseCounter.countPauses()) {
            writer.sendProbeBlocking();
            try {
                Thread.sleep(PROBE_INTERVAL);
            } catch (InterruptedException _) {
                throw ConnectionException.ofLostConnection();
            }
            writer.sendProbeBlocking();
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
}
