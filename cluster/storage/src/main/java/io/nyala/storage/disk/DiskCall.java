package io.nyala.storage.disk;

import java.io.IOException;

/** File operations on one disk, which may block for as long as it does. */
@FunctionalInterface
public interface DiskCall<T> {
    T runCall() throws IOException;
}
