package io.nyala.function.library.text;

import static io.nyala.common.SqlState.CHARACTER_NOT_IN_REPERTOIRE;
import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.function.ValueLimits;
import io.nyala.function.kernel.Row;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.BinaryText;
import io.nyala.vector.FlatVector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;

/** Hashes, encodings and identifiers. */
public final class BinaryFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    private static final int BASE64_LINE_LENGTH = 76;

    static {
        FUNCTIONS
                .declareStable("md5(N) text for text bytea", "The MD5 hash, in hexadecimal.")
                .evaluateRows(row -> HexFormat.of().formatHex(computeDigest(row, "MD5")));
        for (String bitCount : List.of("224", "256", "384", "512")) {
            FUNCTIONS
                    .declareStable("sha" + bitCount + "(bytea) bytea", "The SHA-" + bitCount + " hash.")
                    .evaluateRows(row -> ByteString.copyFrom(computeDigest(row, "SHA-" + bitCount)));
        }
        FUNCTIONS
                .declareStable("encode(bytea, text) text", "The bytes in the format hex, base64 or escape.")
                .evaluateRows(row -> encodeBytes(row.getBytes(0), row.getString(1)));
        FUNCTIONS
                .declareStable("decode(text, text) bytea", "The inverse of encode.")
                .evaluateRows(row -> decodeText(row.getString(0), row.getString(1)));
        FUNCTIONS
                .declareStable("convert_to(text, name) bytea", "The bytes of the text. The encoding must be UTF8.")
                .evaluateRows(row -> checkEncoding(row));
        FUNCTIONS
                .declareStable("convert_from(bytea, name) text", "The text of the bytes. The encoding must be UTF8.")
                .evaluateRows(row -> decodeUtf8(checkEncoding(row)));

        FUNCTIONS
                .declare("gen_random_uuid() uuid", "A random version 4 UUID.")
                .bindKernel(site -> (_, rowCount) -> generateUuids(site.resultType(), rowCount));
    }

    private BinaryFunctions() {}

    /** Draws a whole batch at once, since all threads share the lock of the system's generator. */
    private static FlatVector generateUuids(DataType type, int rowCount) {
        ByteBuffer bits = ByteBuffer.allocate(2 * Long.BYTES * rowCount);
        new SecureRandom().nextBytes(bits.array());
        VectorBuilder output = VectorBuilder.create(type, rowCount);
        while (bits.hasRemaining()) {
            // Sets the version to 4 and the variant to 2.
            output.appendValue(new UUID((bits.getLong() & ~0xF000L) | 0x4000L, (bits.getLong() >>> 2) | Long.MIN_VALUE)
                    .toString());
        }
        return output.build();
    }

    private static byte[] computeDigest(Row row, String algorithm) {
        return row.compileCached(algorithm, BinaryFunctions::createDigest).digest(row.getBytes(0));
    }

    private static MessageDigest createDigest(String algorithm) {
        try {
            return MessageDigest.getInstance(algorithm);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks the algorithm " + algorithm, e);
        }
    }

    private static String encodeBytes(byte[] bytes, String format) {
        ValueLimits.checkTextLength(2L * bytes.length);
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> HexFormat.of().formatHex(bytes);
            case "base64" ->
                Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes)
                        + (bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0 ? "\n" : "");
            case "escape" ->
                TextFunctions.joinTexts(
                        "", IntStream.range(0, bytes.length).mapToObj(index -> escapeByte(bytes[index])));
            default -> throw createFormatError(format);
        };
    }

    private static String escapeByte(byte value) {
        if (value <= 0) {
            return "\\%03o".formatted(value & 0xFF);
        }
        return value == '\\' ? "\\\\" : Character.toString(value);
    }

    private static ByteString decodeText(String text, String format) {
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> BinaryText.parseHex(text);
            case "base64" -> decodeBase64(text.replaceAll("[ \\t\\r\\n]", ""));
            case "escape" -> BinaryText.parseEscaped(text);
            default -> throw createFormatError(format);
        };
    }

    private static ByteString decodeBase64(String text) {
        if (text.length() % 4 != 0) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "invalid base64 end sequence");
        }
        try {
            return ByteString.copyFrom(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "invalid base64 data: " + e.getMessage(), e);
        }
    }

    /** Returns the bytes of the first argument. */
    private static ByteString checkEncoding(Row row) {
        if (!row.getString(1).replace("-", "").equalsIgnoreCase("UTF8")) {
            throw new NyalaException(
                    FEATURE_NOT_SUPPORTED, "encoding \"" + row.getString(1) + "\" is not supported; use UTF8");
        }
        return ByteString.copyFrom(row.getBytes(0));
    }

    private static String decodeUtf8(ByteString bytes) {
        String text = bytes.toStringUtf8();
        if (!bytes.isValidUtf8() || text.indexOf(0) >= 0) {
            throw new NyalaException(CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
        }
        return text;
    }

    private static NyalaException createFormatError(String format) {
        return new NyalaException(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + format + "\"");
    }
}
