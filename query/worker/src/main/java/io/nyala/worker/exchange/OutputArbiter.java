package io.nyala.worker.exchange;

import io.nyala.worker.proto.Frame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Chooses, for each sender of one inbox, either its own stream or one complete group of backup scans. The sender wins with
 * its first frame, and a group only with its last, so whatever is chosen cannot be held up by the loser. Not thread-safe.
 */
final class OutputArbiter {
    private final BitSet originalIndexes = new BitSet();
    private final BitSet replacedIndexes = new BitSet();
    /** The frames of the groups that are incomplete, for senders that are undecided. */
    private final List<Frame> heldFrames = new ArrayList<>(0);

    /** Returns whether the sender's own stream is the chosen one. */
    boolean acceptOriginal(int senderIndex) {
        if (replacedIndexes.get(senderIndex)) {
            return false;
        }
        originalIndexes.set(senderIndex);
        discardFrames(senderIndex);
        return true;
    }

    /** Returns the frames of frame's group if frame completes it and the group is chosen, and otherwise none. */
    List<Frame> acceptBackup(Frame frame) {
        int senderIndex = frame.getSenderIndex();
        if (originalIndexes.get(senderIndex) || replacedIndexes.get(senderIndex)) {
            return List.of();
        }
        heldFrames.add(frame);
        List<Frame> group = heldFrames.stream()
                .filter(held -> held.getBackupGroupId() == frame.getBackupGroupId())
                .toList();
        if (group.stream().mapToInt(Frame::getFileCount).sum() < frame.getGroupFileCount()) {
            return List.of();
        }
        replacedIndexes.set(senderIndex);
        discardFrames(senderIndex);
        return group;
    }

    long getHeldBytes() {
        long byteCount = 0;
        for (Frame frame : heldFrames) {
            byteCount += frame.getSerializedSize();
        }
        return byteCount;
    }

    void discardAllFrames() {
        heldFrames.clear();
    }

    private void discardFrames(int senderIndex) {
        if (!heldFrames.isEmpty()) {
            heldFrames.removeIf(held -> held.getSenderIndex() == senderIndex);
        }
    }
}
