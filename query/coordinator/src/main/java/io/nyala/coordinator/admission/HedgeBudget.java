package io.nyala.coordinator.admission;

/** A token bucket that limits second attempts to a share of the queries, so that they cannot amplify an overload. */
public final class HedgeBudget {
    private static final double TOKENS_PER_QUERY = 0.1;
    private static final double MAX_TOKEN_COUNT = 5;

    private double tokenCount = MAX_TOKEN_COUNT;

    public synchronized void recordQuery() {
        tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + TOKENS_PER_QUERY);
    }

    public synchronized boolean acquireToken() {
        if (tokenCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
