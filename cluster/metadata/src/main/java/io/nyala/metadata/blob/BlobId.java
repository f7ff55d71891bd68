package io.nyala.metadata.blob;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The first 128 bits of the SHA-256 hash of a blob's content. */
public record BlobId(long high, long low) {
    /** Consumes content. */
    public static BlobId computeId(ByteBuffer content) {
        MessageDigest digest = createDigest();
        digest.update(content);
        ByteBuffer hash = ByteBuffer.wrap(digest.digest());
        return new BlobId(hash.getLong(), hash.getLong());
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
