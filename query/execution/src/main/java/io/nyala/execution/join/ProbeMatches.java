package io.nyala.execution.join;

import io.nyala.execution.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Remembers which probe rows have found a pair while the build rows are loaded in blocks. The probe reads the same batches
 * in the same order for each block. Confined to one thread at a time.
 */
final class ProbeMatches {
    private static final int BIT_SET_OVERHEAD_BYTES = 48;

    private final MemoryReservation reservation;

    /** For row r of each batch, bit 2r tells whether it has a match, and bit 2r + 1 whether it has any pair. */
    private final List<BitSet> flagsByBatch = new ArrayList<>();

    private int batchIndex;
    private int blockCount;
    private boolean isLastBlock;

    ProbeMatches(MemoryReservation reservation) {
        this.reservation = reservation;
    }

    void startBlock(boolean isLast) {
        isLastBlock = isLast;
        blockCount++;
        batchIndex = -1;
    }

    boolean isLastBlock() {
        return isLastBlock;
    }

    boolean isOnlyBlock() {
        return isLastBlock && blockCount == 1;
    }

    /** Moves to the next batch, and sets isMatched for its rows that have a match in an earlier block. */
    void loadMatches(boolean[] isMatched) {
        if (++batchIndex == flagsByBatch.size()) {
            reservation.addBytes(BIT_SET_OVERHEAD_BYTES + isMatched.length / 4L);
            flagsByBatch.add(new BitSet(2 * isMatched.length));
        }
        BitSet flags = flagsByBatch.get(batchIndex);
        for (int row = 0; row < isMatched.length; row++) {
            isMatched[row] = flags.get(2 * row);
        }
    }

    /** Stores the flags of the current batch, and adds the pairs of earlier blocks to isPaired. */
    void saveMatches(boolean[] isMatched, boolean[] isPaired) {
        BitSet flags = flagsByBatch.get(batchIndex);
        for (int row = 0; row < isMatched.length; row++) {
            flags.set(2 * row, isMatched[row]);
            isPaired[row] |= flags.get(2 * row + 1);
            flags.set(2 * row + 1, isPaired[row]);
        }
    }
}
