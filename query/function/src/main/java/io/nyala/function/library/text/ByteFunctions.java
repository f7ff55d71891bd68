package io.nyala.function.library.text;

import static io.nyala.common.SqlState.ARRAY_SUBSCRIPT_ERROR;
import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.INVALID_TEXT_REPRESENTATION;
import static io.nyala.common.SqlState.SUBSTRING_ERROR;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.kernel.Row;
import io.nyala.function.number.Integers;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.Utf8;
import io.nyala.vector.type.TypeKind;
import java.util.BitSet;

/** Parts of bytea values. */
public final class ByteFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareRanges();
        FUNCTIONS
                .declareStable("get_byte(bytea, int4) int4", "The byte at an index, from 0.")
                .evaluateRows(row -> row.getData(0)[row.getStart(0) + findByte(row, 1)] & 0xFF);
        FUNCTIONS
                .declareStable("set_byte(bytea, int4, int4) bytea", "Replaces the byte at an index.")
                .evaluateRows(row -> replaceBits(row, findByte(row, 1), 0xFF, row.getInt(2)));
        FUNCTIONS
                .declareStable(
                        "get_bit(bytea, int8) int4", "The bit at an index, from the lowest bit of the first byte.")
                .evaluateRows(row ->
                        row.getData(0)[row.getStart(0) + findByte(row, Byte.SIZE)] >> (row.getInt(1) & 7) & 1);
        FUNCTIONS
                .declareStable("set_bit(bytea, int8, int4) bytea", "Replaces the bit at an index.")
                .evaluateRows(row -> {
                    int index = findByte(row, Byte.SIZE);
                    if (row.getInt(2) != 0 && row.getInt(2) != 1) {
                        throw new NyalaException(INVALID_PARAMETER_VALUE, "new bit must be 0 or 1");
                    }
                    return replaceBits(row, index, 1 << (row.getInt(1) & 7), -row.getInt(2));
                });
        FUNCTIONS
                .declareStable("bit_count(bytea) int8", "The number of bits that are set.")
                .evaluateRows(row -> BitSet.valueOf(row.getBytes(0)).cardinality());
        FUNCTIONS
                .declareStable(
                        "$parse_bits(text, int4, int4) int8", "text::bit(length) as a signed integer of a width.")
                .markInternal()
                .evaluateRows(row -> parseBits(row.getString(0), row.getInt(1), row.getInt(2)));
    }

    private ByteFunctions() {}

    /** text has binary digits, or hexadecimal ones after x. It is cut or padded with zeros on the right to length bits. */
    private static long parseBits(String text, int length, int width) {
        boolean isHexadecimal = text.startsWith("x") || text.startsWith("X");
        int digitWidth = isHexadecimal ? 4 : 1;
        int firstIndex = isHexadecimal || text.startsWith("b") || text.startsWith("B") ? 1 : 0;
        long bits = 0;
        for (int index = firstIndex; index < text.length(); index++) {
            char character = text.charAt(index);
            long digit = character < 128 ? Character.digit(character, 1 << digitWidth) : -1;
            if (digit < 0) {
                throw new NyalaException(
                        INVALID_TEXT_REPRESENTATION,
                        "\"" + character + "\" is not a valid " + (isHexadecimal ? "hexadecimal" : "binary")
                                + " digit");
            }
            long shift = Long.SIZE - (index - firstIndex + 1L) * digitWidth;
            bits |= shift >= 0 ? digit << shift : 0;
        }
        return length == width ? bits >> (Long.SIZE - length) : bits >>> (Long.SIZE - length);
    }

    private static void declareRanges() {
        FUNCTIONS
                .declareStable(
                        "substring substr(bytea, int4, int4?) bytea", "The bytes from a position, up to a count.")
                .writeRows((row, output) -> {
                    checkLength(row.getInt(2, 0));
                    appendRange(
                            row,
                            row.getLong(1) - 1,
                            row.getCount() > 2 ? row.getLong(1) - 1 + row.getLong(2) : Long.MAX_VALUE,
                            output);
                    return true;
                });
        FUNCTIONS
                .declareStable("position(bytea, bytea) int4", "position(second IN first): the position, or 0.")
                .markInfallible()
                .evaluateRows(row -> {
                    int index = Utf8.findBytes(
                            row.getData(0),
                            row.getStart(0),
                            row.getEnd(0),
                            row.getData(1),
                            row.getStart(1),
                            row.getLength(1));
                    return index < 0 ? 0 : index - row.getStart(0) + 1;
                });
        FUNCTIONS
                .declareStable(
                        "overlay(bytea, bytea, int4, int4?) bytea", "overlay(bytes PLACING new FROM start FOR count).")
                .writeRows((row, output) -> {
                    checkLength(row.getLong(2) - 1);
                    long end = Integers.checkRange(row.getLong(2) + row.getInt(3, row.getLength(1)), TypeKind.INTEGER);
                    appendRange(row, 0, row.getLong(2) - 1, output);
                    output.appendBytes(row.getData(1), row.getStart(1), row.getLength(1));
                    appendRange(row, end - 1, Long.MAX_VALUE, output);
                    return true;
                });
        declareTrim("btrim", "both ends", true, true);
        declareTrim("ltrim", "the start", true, false);
        declareTrim("rtrim", "the end", false, true);
    }

    private static void declareTrim(String name, String sides, boolean trimsLeft, boolean trimsRight) {
        FUNCTIONS
                .declareStable(name + "(bytea, bytea) bytea", "Removes the given bytes from " + sides + ".")
                .writeRows((row, output) -> {
                    BitSet members = new BitSet();
                    for (byte member : row.getBytes(1)) {
                        members.set(member & 0xFF);
                    }
                    int start = row.getStart(0);
                    int end = row.getEnd(0);
                    while (trimsLeft && start < end && members.get(row.getData(0)[start] & 0xFF)) {
                        start++;
                    }
                    while (trimsRight && start < end && members.get(row.getData(0)[end - 1] & 0xFF)) {
                        end--;
                    }
                    output.appendBytes(row.getData(0), start, end - start);
                    return true;
                });
    }

    /** Appends the bytes of the first argument that lie between two offsets. */
    private static void appendRange(Row row, long startOffset, long endOffset, TextColumnWriter output) {
        int start = Math.clamp(startOffset, 0, row.getLength(0));
        output.appendBytes(
                row.getData(0), row.getStart(0) + start, Math.clamp(endOffset, start, row.getLength(0)) - start);
    }

    private static void checkLength(long length) {
        if (length < 0) {
            throw new NyalaException(SUBSTRING_ERROR, "negative substring length not allowed");
        }
    }

    /** Returns the offset of the byte that the second argument indexes, in units of which a byte has unitsPerByte. */
    private static int findByte(Row row, int unitsPerByte) {
        long unitCount = (long) unitsPerByte * row.getLength(0);
        if (row.getLong(1) < 0 || row.getLong(1) >= unitCount) {
            throw new NyalaException(
                    ARRAY_SUBSCRIPT_ERROR, "index " + row.getLong(1) + " out of valid range, 0.." + (unitCount - 1));
        }
        return (int) (row.getLong(1) / unitsPerByte);
    }

    private static ByteString replaceBits(Row row, int offset, int mask, int bits) {
        byte[] bytes = row.getBytes(0);
        bytes[offset] = (byte) ((bytes[offset] & ~mask) | (bits & mask));
        return ByteString.copyFrom(bytes);
    }
}
