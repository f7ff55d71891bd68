package io.nyala.execution.task;

import java.util.concurrent.atomic.AtomicLongArray;

/** The indexes of the idle threads of a pool. Lock-free. */
final class IdleThreads {
    static final int NONE = -1;

    private final AtomicLongArray words;

    /** All threads start idle. */
    IdleThreads(int threadCount) {
        words = new AtomicLongArray(Math.ceilDiv(threadCount, Long.SIZE));
        for (int index = 0; index < threadCount; index++) {
            addThread(index);
        }
    }

    void addThread(int index) {
        words.getAndAdd(index / Long.SIZE, 1L << index);
    }

    /** Returns false if another thread has claimed index first. */
    boolean claimThread(int index) {
        long bit = 1L << index;
        return (words.getAndUpdate(index / Long.SIZE, word -> word & ~bit) & bit) != 0;
    }

    /** Removes and returns the lowest index, so that a light load keeps few threads and their caches warm; or NONE. */
    int claimFirstThread() {
        for (int wordIndex = 0; wordIndex < words.length(); wordIndex++) {
            for (long word = words.get(wordIndex); word != 0; word = words.get(wordIndex)) {
                if (words.compareAndSet(wordIndex, word, word & (word - 1))) {
                    return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                }
            }
        }
        return NONE;
    }
}
