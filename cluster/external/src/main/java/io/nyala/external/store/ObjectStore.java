package io.nyala.external.store;

import io.nyala.parquet.ByteRange;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Single requests to one kind of store. They block, and throw IOException only if a retry may succeed. Thread-safe. */
interface ObjectStore {
    /** @param nextToken null on the last page */
    record ListingPage(List<ObjectInfo> objects, @Nullable String nextToken) {}

    /** The store asks for fewer requests. */
    final class ThrottledException extends IOException {
        private static final long serialVersionUID = 1L;

        ThrottledException(String message) {
            super(message);
        }
    }

    /** Lists the objects below directory, at any depth. The first page has a null token. */
    ListingPage listPage(ObjectUrl directory, @Nullable String token) throws IOException;

    Optional<ObjectInfo> findObject(ObjectUrl url) throws IOException;

    /** Writes range to output. It returns only if all bytes were those of the version of object. */
    void copyRange(ObjectInfo object, ByteRange range, OutputStream output) throws IOException;

    static void copyBytes(InputStream input, long byteCount, OutputStream output) throws IOException {
        byte[] buffer = new byte[(int) Math.min(byteCount, 128 << 10)];
        for (long remainingCount = byteCount; remainingCount > 0; remainingCount -= buffer.length) {
            int length = (int) Math.min(buffer.length, remainingCount);
            if (input.readNBytes(buffer, 0, length) < length) {
                throw new EOFException("the response ended before the requested " + byteCount + " bytes");
            }
            output.write(buffer, 0, length);
        }
    }
}
