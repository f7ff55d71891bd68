package io.nyala.storage.local;

/** Runs ahead of each read of a sequential pass over a file, and may block to throttle it. */
@FunctionalInterface
public interface ReadListener {
    ReadListener NONE = (_, _) -> {};

    void prepareRead(long position, int length);
}
