package io.nyala.parquet.read;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.encoding.LittleEndian;
import io.nyala.parquet.read.PageDecompressor.Range;

/**
 * Decodes a raw Snappy block. A page of numbers compresses to a literal of a few bytes and a short copy per value, and
 * the native library calls memcpy for each; this decoder reads both with one load and is twice as fast on such pages.
 * See journal/snappy-decoder.md.
 */
final class SnappyDecoder {
    private static final int LITERAL = 0;
    private static final int COPY_WITH_SHORT_OFFSET = 1;
    private static final int COPY_WITH_LONG_OFFSET = 3;
    private static final int MAX_INLINE_LITERAL_LENGTH = 60;

    /** The tag bits that are zero in a literal of one to four bytes. */
    private static final int TINY_LITERAL_MASK = 0xF3;

    /** One iteration of the fast loop reads and writes fewer bytes than this. */
    private static final int MARGIN_BYTES = 32;

    /** The fast loop returns this often, so that the JIT compiler sees many short calls. */
    private static final int STEP_BYTES = 2048;

    /** By tag: the length in the low byte, and above it the offset bits that the tag holds. */
    private static final int[] TAG_FIELDS = createTagFields();

    private final byte[] input;
    private final int inputEnd;
    private final byte[] output;
    private final int outputStart;
    private final int outputEnd;
    private int inputPosition;
    private int outputPosition;

    private SnappyDecoder(Range source, Range target) {
        input = source.bytes();
        inputPosition = source.start();
        inputEnd = source.start() + source.length();
        output = target.bytes();
        outputStart = target.start();
        outputPosition = target.start();
        outputEnd = target.start() + target.length();
    }

    /** Returns the number of bytes written to target. */
    static int decodeBlock(Range source, Range target) {
        SnappyDecoder decoder = new SnappyDecoder(source, target);
        checkFormat(decoder.readDeclaredLength() == target.length(), "a Snappy block's size differs from its page's");
        while (decoder.inputPosition < decoder.inputEnd) {
            decoder.decodeShortElements();
            decoder.decodeElement();
        }
        return decoder.outputPosition - target.start();
    }

    /** Decodes elements of up to 16 bytes by copying whole words, until another element or a margin is reached. */
    private void decodeShortElements() {
        byte[] source = input;
        byte[] target = output;
        int from = inputPosition;
        int to = outputPosition;
        int sourceLimit = inputEnd - MARGIN_BYTES;
        int targetLimit = to + Math.min(outputEnd - MARGIN_BYTES - to, STEP_BYTES);
        while (from < sourceLimit && to < targetLimit) {
            long word = LittleEndian.getLong(source, from);
            if ((word & TINY_LITERAL_MASK) == 0) {
                int length = (((int) word & 0xFF) >>> 2) + 1;
                LittleEndian.putLong(target, to, word >>> 8);
                to += length;
                from += length + 1;
                word >>>= 8 * length + 8;
            }
            int kind = (int) word & 3;
            int fields = TAG_FIELDS[(int) word & 0xFF];
            int length = fields & 0xFF;
            if (length > 16) {
                break;
            }
            if (kind == LITERAL) {
                LittleEndian.putLong(target, to, LittleEndian.getLong(source, from + 1));
                LittleEndian.putLong(target, to + 8, LittleEndian.getLong(source, from + 9));
                from += length + 1;
            } else {
                int offset = (fields >>> 8) | (((int) word >>> 8) & ~(-1 << (kind << 3)));
                if (offset < Math.min(length, 8) || offset > to - outputStart) {
                    break;
                }
                LittleEndian.putLong(target, to, LittleEndian.getLong(target, to - offset));
                if (length > 8) {
                    LittleEndian.putLong(target, to + 8, LittleEndian.getLong(target, to - offset + 8));
                }
                from += kind + 1;
            }
            to += length;
        }
        inputPosition = from;
        outputPosition = to;
    }

    /** Decodes one element of any kind, with every bound checked. */
    private void decodeElement() {
        int tag = (int) readNumber(1);
        int kind = tag & 3;
        long length = (kind == COPY_WITH_LONG_OFFSET || kind == LITERAL) ? (tag >>> 2) + 1 : TAG_FIELDS[tag] & 0xFF;
        if (kind == LITERAL && length > MAX_INLINE_LITERAL_LENGTH) {
            length = readNumber((int) length - MAX_INLINE_LITERAL_LENGTH) + 1;
        }
        checkFormat(length <= outputEnd - outputPosition, "Snappy data exceeds the size of its page");
        if (kind == LITERAL) {
            checkFormat(length <= inputEnd - inputPosition, "a Snappy literal is truncated");
            System.arraycopy(input, inputPosition, output, outputPosition, (int) length);
            inputPosition += (int) length;
        } else {
            long offset = readNumber(1 << (kind - 1)) | (TAG_FIELDS[tag] >>> 8);
            checkFormat(offset > 0 && offset <= outputPosition - outputStart, "a Snappy copy starts outside its page");
            copyOutput((int) offset, (int) length);
        }
        outputPosition += (int) length;
    }

    /** A copy that overlaps its source repeats it, so each step may double the copied length. */
    private void copyOutput(int offset, int length) {
        int start = outputPosition - offset;
        if (offset >= 8 && length + 8 <= outputEnd - outputPosition) {
            for (int index = 0; index < length; index += 8) {
                LittleEndian.putLong(output, outputPosition + index, LittleEndian.getLong(output, start + index));
            }
            return;
        }
        for (int copiedLength = 0; copiedLength < length; copiedLength += offset + copiedLength) {
            int stepLength = Math.min(offset + copiedLength, length - copiedLength);
            System.arraycopy(output, start, output, outputPosition + copiedLength, stepLength);
        }
    }

    private long readDeclaredLength() {
        long length = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 7) {
            long group = readNumber(1);
            length |= (group & 0x7F) << shift;
            if (group < 0x80) {
                return length;
            }
        }
        return -1;
    }

    private long readNumber(int byteCount) {
        checkFormat(byteCount <= inputEnd - inputPosition, "Snappy data is truncated");
        long number = 0;
        for (int index = 0; index < byteCount; index++) {
            number |= (input[inputPosition++] & 0xFFL) << (8 * index);
        }
        return number;
    }

    /** The length of a copy with a four-byte offset is given as 255, which keeps it out of the fast loop. */
    private static int[] createTagFields() {
        int[] fields = new int[256];
        for (int tag = 0; tag < fields.length; tag++) {
            fields[tag] = switch (tag & 3) {
                case COPY_WITH_SHORT_OFFSET -> (4 + ((tag >>> 2) & 7)) | (tag >>> 5 << 16);
                case COPY_WITH_LONG_OFFSET -> 0xFF;
                default -> (tag >>> 2) + 1;
            };
        }
        return fields;
    }
}
