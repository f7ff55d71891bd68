package io.nyala.worker.exchange;

import io.nyala.common.NyalaException;
import io.nyala.worker.proto.Frame;

/** What the outbound streams of an attempt need from their owner on this node. */
public interface StreamListener {
    boolean isCoordinator(Endpoint receiver);

    /** Takes a whole small stream to the coordinator, to send with a report on the control connection. */
    void addInlineFrame(Frame frame);

    /** Follows the last frame of every stream of one fragment. */
    void finishFragmentOutput(boolean isReplaceable);

    void failLink(Endpoint receiver, NyalaException cause);
}
