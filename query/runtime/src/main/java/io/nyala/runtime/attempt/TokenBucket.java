package io.nyala.runtime.attempt;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/** Limits repeated work to a share of the original work, so that it cannot amplify an overload. Thread-safe. */
final class TokenBucket {
    private final double share;
    private final double capacity;

    @GuardedBy("this")
    private double tokenCount;

    /** Starts full. */
    TokenBucket(double share, double capacity) {
        this.share = share;
        this.capacity = capacity;
        this.tokenCount = capacity;
    }

    synchronized void recordWork(double amount) {
        tokenCount = Math.min(capacity, tokenCount + share * amount);
    }

    synchronized boolean acquireTokens(double amount) {
        if (tokenCount < amount) {
            return false;
        }
        tokenCount -= amount;
        return true;
    }
}
