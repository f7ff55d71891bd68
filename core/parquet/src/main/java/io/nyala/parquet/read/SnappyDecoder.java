package io.nyala.parquet.read;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.read.PageDecompressor.Range;
import io.nyala.vector.LittleEndian;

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
    private static final int MARGIN_BYTES = 96;

    /** The fast loop returns this often, so that the JIT compiler sees many short calls. */
    private static final int STEP_BYTES = 2048;

    /** By tag: the length in the low byte, and above it the offset bits that the tag holds. */
    private static final int[] TAG_FIELDS = createTagFields();

    /** decodeUpTo goes this far beyond the requested position. */
    private static final int READ_AHEAD_BYTES = 16 * 1024;

    private static final int MAX_COPY_LENGTH = 64;

    /** If the loops for words decode less than this per call, decodeShortElements is faster. */
    private static final int MIN_WORD_RUN_BYTES = 32;

    /** By the length of a pattern: the factor that repeats it over a word, and its least multiple that spans a word. */
    private static final long[] PATTERN_MULTIPLIERS = {
        0,
        0x0101010101010101L,
        0x0001000100010001L,
        0x0001000001000001L,
        0x0100000001L,
        0x010000000001L,
        0x01000000000001L,
        0x0100000000000001L
    };

    private static final int[] PATTERN_OFFSETS = {0, 8, 8, 9, 8, 10, 12, 14};

    private final boolean isText;
    private final byte[] input;
    private final int inputEnd;
    private final byte[] output;
    private final int outputStart;
    private final int outputEnd;
    private int inputPosition;
    private int outputPosition;

    /** The output of recent calls of the loops for words, less MIN_WORD_RUN_BYTES for each. */
    private int wordCreditBytes;

    /** @param isText whether the order of literals and copies is likely to be unpredictable */
    SnappyDecoder(Range source, Range target, boolean isText) {
        this.isText = isText;
        input = source.bytes();
        inputPosition = source.start();
        inputEnd = source.start() + source.length();
        output = target.bytes();
        outputStart = target.start();
        outputPosition = target.start();
        outputEnd = target.start() + target.length();
        checkFormat(readDeclaredLength() == target.length(), "a Snappy block's size differs from its page's");
    }

    /** Returns the number of bytes written to target. */
    static int decodeBlock(Range source, Range target) {
        return new SnappyDecoder(source, target, false).decodeUpTo(target.start() + target.length()) - target.start();
    }

    /** Decodes at least up to an index of the target's array, and returns the index reached. Later bytes are undefined. */
    int decodeUpTo(int requiredEnd) {
        while (inputPosition < inputEnd
                && (outputPosition - READ_AHEAD_BYTES < requiredEnd || outputPosition == outputEnd)) {
            if (isText && outputEnd - outputPosition > 4 * STEP_BYTES) {
                decodeWithoutBranches();
            } else if (!tryDecodeWords()) {
                decodeShortElements();
                // It may have stopped between a literal and its copy.
                wordCreditBytes = 2 * MIN_WORD_RUN_BYTES;
            }
            decodeElement();
        }
        checkFormat(outputPosition >= requiredEnd, "Snappy data is truncated");
        return outputPosition;
    }

    /**
     * Like decodeShortElements, without a branch between literal and copy: the next input is staged in the unwritten
     * end of the output, so that both read from one array.
     */
    private void decodeWithoutBranches() {
        byte[] bytes = output;
        int stageStart = outputEnd - STEP_BYTES;
        int stagedLength = Math.min(STEP_BYTES / 2, inputEnd - inputPosition);
        System.arraycopy(input, inputPosition, bytes, stageStart, stagedLength);
        int from = stageStart;
        int to = outputPosition;
        int firstIndex = outputStart;
        int sourceLimit = stageStart + stagedLength - MARGIN_BYTES;
        while (from < sourceLimit && to < stageStart - MARGIN_BYTES) {
            int word = LittleEndian.getInt(bytes, from);
            int kind = word & 3;
            int literalMask = (kind - 1) >> 31;
            int fields = TAG_FIELDS[word & 0xFF];
            int length = fields & 0xFF;
            int offset = (fields >>> 8) | ((word >>> 8) & ~(-1 << (kind << 3)));
            int start = to - offset;
            start += (from + 1 - start) & literalMask;
            if (((16 - length) | ((offset - length) & ~literalMask) | (start - firstIndex)) >= 0) {
                long secondWord = LittleEndian.getLong(bytes, start + 8);
                LittleEndian.putLong(bytes, to, LittleEndian.getLong(bytes, start));
                LittleEndian.putLong(bytes, to + 8, secondWord);
            } else if (length <= MAX_COPY_LENGTH && (kind == LITERAL || offset >= 8) && start >= firstIndex) {
                copyWords(bytes, start, bytes, to, length);
            } else {
                break;
            }
            from += 1 + kind + ((((word & 0xFF) >>> 2) + 1) & literalMask);
            to += length;
        }
        inputPosition += from - stageStart;
        outputPosition = to;
    }

    /** Copies up to 64 bytes, rounded up to a multiple of 32. Ranges in one array must be at least 8 bytes apart. */
    private static void copyWords(byte[] source, int from, byte[] target, int to, int length) {
        copyFourWords(source, from, target, to);
        if (length > 32) {
            copyFourWords(source, from + 32, target, to + 32);
        }
    }

    private static void storeFourCopies(long word, byte[] target, int to) {
        for (int index = 0; index < 32; index += 8) {
            LittleEndian.putLong(target, to + index, word);
        }
    }

    private static void copyFourWords(byte[] source, int from, byte[] target, int to) {
        for (int index = 0; index < 32; index += 8) {
            LittleEndian.putLong(target, to + index, LittleEndian.getLong(source, from + index));
        }
    }

    /** Decodes elements of up to 64 bytes by copying whole words, until another element or a margin is reached. */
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
            if (length > MAX_COPY_LENGTH) {
                break;
            }
            if (kind == LITERAL) {
                System.arraycopy(source, from + 1, target, to, MAX_COPY_LENGTH);
                from += length + 1;
            } else {
                int offset = (fields >>> 8) | (((int) word >>> 8) & ~(-1 << (kind << 3)));
                if (offset > to - outputStart) {
                    break;
                }
                long firstWord = LittleEndian.getLong(target, to - offset);
                if (offset < Math.min(length, 8)) {
                    if (offset == 0) {
                        break;
                    }
                    // The copy repeats a short pattern. Later words are read from a multiple of its length back.
                    firstWord = (firstWord & ~(-1L << (offset << 3))) * PATTERN_MULTIPLIERS[offset];
                    offset = PATTERN_OFFSETS[offset];
                }
                LittleEndian.putLong(target, to, firstWord);
                if (length > 8 && offset == Long.BYTES) {
                    // Loading each word again would wait for the previous store.
                    storeFourCopies(firstWord, target, to + 8);
                    if (length > 40) {
                        storeFourCopies(firstWord, target, to + 40);
                    }
                } else if (length > 8) {
                    LittleEndian.putLong(target, to + 8, LittleEndian.getLong(target, to - offset + 8));
                    if (length > 16) {
                        copyWords(target, to - offset + 16, target, to + 16, length - 16);
                    }
                }
                from += kind + 1;
            }
            to += length;
        }
        inputPosition = from;
        outputPosition = to;
    }

    /**
     * A 64-bit number usually compresses to a literal of its low bytes and a copy of its other bytes, which give one store of a word.
     * Returns false if that has recently been rare.
     */
    private boolean tryDecodeWords() {
        int startPosition = outputPosition;
        int sourceLimit = inputEnd - MARGIN_BYTES;
        int targetLimit = startPosition + Math.min(outputEnd - MARGIN_BYTES - startPosition, STEP_BYTES);
        if (inputPosition < sourceLimit && startPosition - outputStart >= Long.BYTES) {
            decodeAscendingWords(sourceLimit, targetLimit);
            if (outputPosition == startPosition) {
                decodeWords(sourceLimit, targetLimit);
            }
        }
        wordCreditBytes =
                Math.clamp(wordCreditBytes + outputPosition - startPosition - MIN_WORD_RUN_BYTES, 0, STEP_BYTES / 4);
        return wordCreditBytes > 0;
    }

    /** Decodes words with equal tags that copy from the previous word. Unlike in decodeWords, no load waits for another. */
    private void decodeAscendingWords(int sourceLimit, int targetLimit) {
        byte[] source = input;
        byte[] target = output;
        int from = inputPosition;
        int to = outputPosition;
        int literalLength = (source[from] >>> 2 & 3) + 1;
        long literalMask = ~(-1L << (8 * literalLength));
        long tagMask = 0xFFFF00L << (8 * literalLength) | 0xFF;
        long copyTag = Long.BYTES << 8 | (4L - literalLength) << 2 | COPY_WITH_SHORT_OFFSET;
        long tags = copyTag << (8 * literalLength + 8) | (literalLength - 1L) << 2;
        long highBytes = LittleEndian.getLong(target, to - Long.BYTES) & ~literalMask;
        int end = Math.min(targetLimit, to + sourceLimit - from);
        for (; to < end; to += Long.BYTES, from += literalLength + 3) {
            long word = LittleEndian.getLong(source, from);
            if ((word & tagMask) != tags) {
                break;
            }
            LittleEndian.putLong(target, to, highBytes | ((word >>> 8) & literalMask));
        }
        inputPosition = from;
        outputPosition = to;
    }

    private void decodeWords(int sourceLimit, int targetLimit) {
        byte[] source = input;
        byte[] target = output;
        int firstIndex = outputStart;
        int from = inputPosition;
        int to = outputPosition;
        // No word takes more than 8 bytes of input.
        int end = Math.min(targetLimit, to + sourceLimit - from);
        for (; to < end; to += Long.BYTES) {
            long word = LittleEndian.getLong(source, from);
            int extraLiteralBits = ((int) word & 0xC) << 1;
            int copy = (int) (word >>> 16 >>> extraLiteralBits);
            int kind = copy & 3;
            int fields = TAG_FIELDS[copy & 0xFF];
            int offset = (fields >>> 8) | ((copy >>> 8) & ~(-1 << (kind << 3)));
            int extraLiteralLength = extraLiteralBits >>> 3;
            if ((((int) word & TINY_LITERAL_MASK) | ((fields & 0xFF) + extraLiteralLength - 7)) != 0
                    || offset < Long.BYTES
                    || to - offset < firstIndex) {
                break;
            }
            long literal = word >>> 8;
            long copyMask = -256L << extraLiteralBits;
            LittleEndian.putLong(
                    target, to, literal ^ ((literal ^ LittleEndian.getLong(target, to - offset)) & copyMask));
            from = from + extraLiteralLength + 3 + kind;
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
        if (offset >= 8 && MAX_COPY_LENGTH <= outputEnd - outputPosition) {
            copyWords(output, start, output, outputPosition, length);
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

    /** A long literal and a copy with a four-byte offset have the length 255, which keeps them out of the fast loops. */
    private static int[] createTagFields() {
        int[] fields = new int[256];
        for (int tag = 0; tag < fields.length; tag++) {
            fields[tag] = switch (tag & 3) {
                case COPY_WITH_SHORT_OFFSET -> (4 + ((tag >>> 2) & 7)) | (tag >>> 5 << 16);
                case COPY_WITH_LONG_OFFSET -> 0xFF;
                case LITERAL -> (tag >>> 2) < MAX_INLINE_LITERAL_LENGTH ? (tag >>> 2) + 1 : 0xFF;
                default -> (tag >>> 2) + 1;
            };
        }
        return fields;
    }
}
