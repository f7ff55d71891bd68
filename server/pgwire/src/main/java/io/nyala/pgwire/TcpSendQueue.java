package io.nyala.pgwire;

import org.jspecify.annotations.Nullable;

/**
 * The output of a socket that its peer has not acknowledged, as Linux reports it. Java's sockets do not tell it.
 *
 * @param isEstablished whether the socket is known to have received neither a FIN nor a reset
 * @param windowProbeTicks the time, in a unit of its source, until the kernel next probes the peer's closed receive window, or -1 if it is not closed
 * @param unansweredProbeCount how many of those probes the peer has not answered
 */
record TcpSendQueue(boolean isEstablished, long byteCount, long windowProbeTicks, int unansweredProbeCount) {
    static final TcpSendQueue EMPTY = new TcpSendQueue(false, 0, -1, 0);
    private static final int STATE_INDEX = 5;
    private static final int BYTE_COUNT_INDEX = 6;
    private static final int TIMER_KIND_INDEX = 8;
    private static final int TIMER_TICKS_INDEX = 9;
    private static final int UNANSWERED_COUNT_INDEX = 12;
    private static final int TCP_ESTABLISHED = 1;
    private static final int WINDOW_PROBE_TIMER = 4;

    static TcpSendQueue create(int state, long byteCount, int timerKind, long timerTicks, int unansweredProbeCount) {
        return new TcpSendQueue(
                state == TCP_ESTABLISHED,
                byteCount,
                timerKind == WINDOW_PROBE_TIMER ? timerTicks : -1,
                unansweredProbeCount);
    }

    static TcpSendQueue parseEntry(String line) {
        String[] fields = line.strip().split("[ :]+", -1);
        return create(
                Integer.parseInt(fields[STATE_INDEX], 16),
                Long.parseLong(fields[BYTE_COUNT_INDEX], 16),
                Integer.parseInt(fields[TIMER_KIND_INDEX], 16),
                Long.parseLong(fields[TIMER_TICKS_INDEX], 16),
                Integer.parseInt(fields[UNANSWERED_COUNT_INDEX]));
    }

    /**
     * Whether the peer has acknowledged all output, or has answered since earlier. One that reads slowly acknowledges a part, and
     * one that does not read answers the window probes, each of which restarts their timer.
     */
    boolean showsAnswer(@Nullable TcpSendQueue earlier) {
        return byteCount == 0
                || (earlier != null
                        && (byteCount < earlier.byteCount
                                || (earlier.windowProbeTicks >= 0
                                        && windowProbeTicks > earlier.windowProbeTicks
                                        && unansweredProbeCount == 0)));
    }
}
