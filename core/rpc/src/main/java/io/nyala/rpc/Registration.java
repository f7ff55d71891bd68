package io.nyala.rpc;

/** A listener, watch or timer that stays active until it is closed. Closing is idempotent and thread-safe. */
@FunctionalInterface
public interface Registration extends AutoCloseable {
    @Override
    void close();
}
