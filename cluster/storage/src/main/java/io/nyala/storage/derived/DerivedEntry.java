package io.nyala.storage.derived;

import com.google.protobuf.ByteString;

/**
 * What one definition has computed from one source, such as a data file.
 *
 * @param sourceKey a digest of all that the content depends on, other than the definition
 * @param length SKIPPED if the source has no content, and another attempt would give none either
 * @param checksum the CRC32C of the content
 */
public record DerivedEntry(
        DerivedFile file, ByteString sourceKey, long rowCount, long position, int length, int checksum) {
    static final int SKIPPED = -1;

    public boolean hasContent() {
        return length != SKIPPED;
    }
}
