package io.nyala.common;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;

/** The content of a small text file whose last line is a CRC32C of the others. */
public final class ChecksummedText {
    private static final String CHECKSUM_PREFIX = "crc32c ";

    private ChecksummedText() {}

    /** @param lines ends with a line break */
    public static String appendChecksum(String lines) {
        CRC32C checksum = new CRC32C();
        checksum.update(lines.getBytes(StandardCharsets.UTF_8));
        return lines + CHECKSUM_PREFIX + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n";
    }

    /** Returns the lines before the checksum, or an empty value if content has no checksum or a wrong one. */
    public static Optional<String> findVerifiedLines(String content) {
        String lines = content.substring(0, Math.max(0, content.lastIndexOf(CHECKSUM_PREFIX)));
        return appendChecksum(lines).equals(content) ? Optional.of(lines) : Optional.empty();
    }
}
