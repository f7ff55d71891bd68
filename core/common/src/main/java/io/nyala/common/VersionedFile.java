package io.nyala.common;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The format of one kind of small UTF-8 file: a body with a version and a CRC32C, which is replaced atomically and durably.
 *
 * @param version the version that is written. Later ones are refused
 * @param uncheckedPattern matches a whole file of version 1, with the body as group 1, if that version had no checksum
 */
public record VersionedFile(
        Layout layout, int version, @Nullable Pattern uncheckedPattern) {
    private static final Logger LOG = LoggerFactory.getLogger(VersionedFile.class);

    /** Where the version and the checksum stand. */
    public enum Layout {
        /** A version line, a body that ends with a line break, and a checksum line. New kinds of files use this. */
        LINES("format-version ([0-9]{1,9})\n(.*)crc32c .{8}\n"),

        /** The version, the checksum and the body, separated by NUL. The checksum of version 2 omits the version. */
        NUL_SEPARATED("([0-9]{1,9})\0.{8}\0(.*)");

        private final Pattern pattern;

        Layout(String regex) {
            pattern = Pattern.compile(regex, Pattern.DOTALL);
        }

        private String encodeContent(int version, String body) {
            if (this == NUL_SEPARATED) {
                return version + "\0" + formatChecksum(version == 2 ? body : version + body) + "\0" + body;
            }
            String lines = "format-version " + version + "\n" + body;
            return lines + "crc32c " + formatChecksum(lines) + "\n";
        }
    }

    public record Content(int version, String body) {}

    private static final class DamagedFileException extends IOException {
        private static final long serialVersionUID = 1L;

        DamagedFileException(Path file) {
            super(file + " does not match its checksum");
        }
    }

    /** Creates the format of a file whose versions all have a checksum. */
    public VersionedFile(int version) {
        this(Layout.LINES, version, null);
    }

    public void writeBody(Path file, String body) throws IOException {
        DurableFiles.replaceFile(file, layout.encodeContent(version, body).getBytes(StandardCharsets.UTF_8));
    }

    /** Throws if file is missing, damaged or of a later version. */
    public Content readContent(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        Matcher match = layout.pattern.matcher(text);
        Content content = match.matches() ? new Content(Integer.parseInt(match.group(1)), match.group(2)) : null;
        if (content == null
                || !layout.encodeContent(content.version, content.body).equals(text)) {
            Matcher uncheckedMatch = uncheckedPattern == null ? null : uncheckedPattern.matcher(text);
            if (uncheckedMatch == null || !uncheckedMatch.matches()) {
                throw new DamagedFileException(file);
            }
            return new Content(1, uncheckedMatch.group(1));
        }
        if (content.version > version) {
            throw new IOException("%s has format-version %d, and this release reads versions up to %d"
                    .formatted(file, content.version, version));
        }
        return content;
    }

    /** As readContent, but returns an empty value if file is missing or damaged. */
    public Optional<Content> findContent(Path file) throws IOException {
        try {
            return Optional.of(readContent(file));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (DamagedFileException _) {
            LOG.warn("{} is damaged, and is ignored", file);
            return Optional.empty();
        }
    }

    private static String formatChecksum(String text) {
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(StandardCharsets.UTF_8));
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
