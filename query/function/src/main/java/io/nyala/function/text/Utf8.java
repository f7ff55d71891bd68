package io.nyala.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.EvaluationBudget;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on ranges of valid UTF-8, eight bytes at a time where possible. An end index is exclusive. */
public final class Utf8 {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Utf8() {}

    public static int countCharacters(byte[] data, int start, int end) {
        EvaluationBudget.checkCancellation(end - start);
        int continuationCount = 0;
        for (int index = start; index < end; index += Long.BYTES) {
            long word = readPartialWord(data, index, end);
            continuationCount += Long.bitCount(word & ~(word << 1) & HIGH_BITS);
        }
        return end - start - continuationCount;
    }

    /** Returns an index up to which the bytes from start are ASCII. It may be up to 15 bytes before the first other one. */
    public static int skipAsciiWords(byte[] data, int start, int end) {
        int index = start;
        while (index < end - 15
                && (((long) WORDS.get(data, index) | (long) WORDS.get(data, index + 8)) & HIGH_BITS) == 0) {
            index += 16;
        }
        EvaluationBudget.checkCancellation(index - start);
        return index;
    }

    /**
     * Returns an index before which needle, which is not empty, starts nowhere from start. The search compares three of its
     * bytes, and leaves the last positions before end to the caller.
     */
    public static int skipMismatches(byte[] data, int start, int end, byte[] needle) {
        int middle = needle.length / 2;
        int last = needle.length - 1;
        long firstBytes = LOW_BITS * (needle[0] & 0xFF);
        long middleBytes = LOW_BITS * (needle[middle] & 0xFF);
        long lastBytes = LOW_BITS * (needle[last] & 0xFF);
        int index = start;
        for (int limit = end - last - 7; index < limit; index += Long.BYTES) {
            long differences = ((long) WORDS.get(data, index) ^ firstBytes)
                    | ((long) WORDS.get(data, index + middle) ^ middleBytes)
                    | ((long) WORDS.get(data, index + last) ^ lastBytes);
            long zeros = (differences - LOW_BITS) & ~differences & HIGH_BITS;
            if (zeros != 0) {
                return index + (Long.numberOfTrailingZeros(zeros) >>> 3);
            }
        }
        EvaluationBudget.checkCancellation(index - start);
        return index;
    }

    /** Returns the index that follows characterCount characters from start, or end if there are fewer. */
    public static int skipCharacters(byte[] data, int start, int end, long characterCount) {
        EvaluationBudget.checkCancellation(end - start);
        int index = start;
        long remainingCount = characterCount;
        while (remainingCount > 0 && index < end) {
            int asciiCount = Long.numberOfTrailingZeros(readPartialWord(data, index, end) & HIGH_BITS) >>> 3;
            int step = (int) Math.min(asciiCount, remainingCount);
            index += step > 0 ? step : getCharacterLength(data[index]);
            remainingCount -= Math.max(step, 1);
        }
        return Math.min(index, end);
    }

    /** Returns the index of the first of the last characterCount characters, or start - 1 if there are fewer. */
    public static int skipCharactersBackward(byte[] data, int start, int end, long characterCount) {
        EvaluationBudget.checkCancellation(end - start);
        int index = end;
        for (long remainingCount = characterCount; remainingCount > 0 && index >= start; ) {
            index--;
            remainingCount -= index >= start && isContinuation(data[index]) ? 0 : 1;
        }
        return index;
    }

    public static int getCharacterLength(byte firstByte) {
        return Math.max(1, Integer.numberOfLeadingZeros(~(firstByte << 24)));
    }

    /** Returns the code point that starts at index. */
    public static int decodeCharacter(byte[] data, int index, int end) {
        int length = getCharacterLength(data[index]);
        int character = length == 1 ? data[index] & 0xFF : data[index] & (0x7F >> length);
        for (int next = index + 1; next < Math.min(end, index + length); next++) {
            character = character << 6 | (data[next] & 0x3F);
        }
        return character;
    }

    /** Returns the index of the first occurrence of a range of needle, or -1. */
    public static int findBytes(byte[] data, int start, int end, byte[] needle, int needleStart, int needleLength) {
        if (needleLength == 0) {
            return start;
        }
        EvaluationBudget.checkCancellation(end - start);
        long firstBytes = LOW_BITS * (needle[needleStart] & 0xFF);
        long lastBytes = LOW_BITS * (needle[needleStart + needleLength - 1] & 0xFF);
        int lastStart = end - needleLength;
        for (int index = start; index <= lastStart; index += Long.BYTES) {
            long differences =
                    (readWord(data, index) ^ firstBytes) | (readWord(data, index + needleLength - 1) ^ lastBytes);
            for (long zeros = (differences - LOW_BITS) & ~differences & HIGH_BITS; zeros != 0; zeros &= zeros - 1) {
                int candidate = index + (Long.numberOfTrailingZeros(zeros) >>> 3);
                if (candidate > lastStart) {
                    return -1;
                }
                // The lowest candidate is exact for both compared bytes.
                if (needleLength <= 2 || areEqual(data, candidate, needle, needleStart, needleLength)) {
                    return candidate;
                }
            }
        }
        return -1;
    }

    /** Faster than System.arraycopy for short ranges. It may overwrite up to 16 bytes of target after the copy. */
    public static void copyWithPadding(byte[] source, int start, byte[] target, int targetStart, int length) {
        int paddedLength = 2 * Long.BYTES;
        if (length <= paddedLength
                && start <= source.length - paddedLength
                && targetStart <= target.length - paddedLength) {
            WORDS.set(target, targetStart, (long) WORDS.get(source, start));
            WORDS.set(target, targetStart + Long.BYTES, (long) WORDS.get(source, start + Long.BYTES));
        } else if (length == 1) {
            target[targetStart] = source[start];
        } else {
            System.arraycopy(source, start, target, targetStart, length);
        }
    }

    /** Faster than Arrays.equals for short ranges. */
    public static boolean areEqual(byte[] left, int leftStart, byte[] right, int rightStart, int length) {
        EvaluationBudget.checkCancellation(length);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            if (readPartialWord(left, leftStart + offset, leftStart + length)
                    != readPartialWord(right, rightStart + offset, rightStart + length)) {
                return false;
            }
        }
        return true;
    }

    /** Copies a range to output with the ASCII letters in one case. Returns false if the range is not all ASCII. */
    public static boolean convertAsciiCase(
            byte[] data, int start, int end, boolean toUpper, byte[] output, int outputStart) {
        long firstLetters = LOW_BITS * (0x80 - (toUpper ? 'a' : 'A'));
        long afterLetters = firstLetters - LOW_BITS * 26;
        long allBytes = 0;
        for (int index = start; index < end; index += Long.BYTES) {
            long word = readPartialWord(data, index, end);
            allBytes |= word;
            long letters = (word + firstLetters) & ~(word + afterLetters) & HIGH_BITS;
            WORDS.set(output, outputStart + index - start, word ^ (letters >>> 2));
        }
        return (allBytes & HIGH_BITS) == 0;
    }

    /** Returns a well-mixed hash that is the same in every process. */
    public static long hashBytes(byte[] data, int start, int length) {
        EvaluationBudget.checkCancellation(length);
        long hash = length;
        for (int index = start; index < start + length; index += Long.BYTES) {
            hash = mixBits(hash ^ readPartialWord(data, index, start + length)) + HASH_MULTIPLIER;
        }
        return hash;
    }

    /** Returns the longest prefix of text whose encoding has at most maxByteCount bytes. */
    public static String truncateToBytes(String text, int maxByteCount) {
        byte[] bytes = text.getBytes(UTF_8);
        int end = Math.min(bytes.length, maxByteCount);
        while (end < bytes.length && isContinuation(bytes[end])) {
            end--;
        }
        return end == bytes.length ? text : new String(bytes, 0, end, UTF_8);
    }

    public static boolean isContinuation(byte value) {
        return (value & 0xC0) == 0x80;
    }

    /** Returns the index of the first quote, backslash or control character, or end. */
    static int findJsonStringBreak(byte[] data, int start, int end) {
        int index = start;
        for (; index < end && index <= data.length - Long.BYTES; index += Long.BYTES) {
            long word = readWord(data, index);
            // A subtraction borrows in a byte that is below the subtrahend. Only the lowest such byte is reliable.
            long borrows = ((word ^ ('"' * LOW_BITS)) - LOW_BITS)
                    | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS)
                    | (word - ' ' * LOW_BITS);
            long matches = borrows & ~word & HIGH_BITS;
            if (matches != 0) {
                return Math.min(end, index + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
            }
        }
        while (index < end && data[index] != '"' && data[index] != '\\' && (data[index] & 0xFF) >= ' ') {
            index++;
        }
        return Math.min(end, index);
    }

    private static long mixBits(long value) {
        return (value * HASH_MULTIPLIER) ^ Math.multiplyHigh(value, HASH_MULTIPLIER);
    }

    /** Bytes from end onward are zero. index is less than end. */
    private static long readPartialWord(byte[] data, int index, int end) {
        return readWord(data, index) & (-1L >>> (8 * Math.max(0, index + Long.BYTES - end)));
    }

    /** Returns the first seven bytes of a string and then its length, up to 8, as a non-negative number in the order of the strings. */
    public static long readOrderedPrefix(byte[] data, int start, int length) {
        long prefix = readWord(data, start) & ~(-1L << (Byte.SIZE * Math.min(length, Long.BYTES - 1)));
        return Long.reverseBytes(prefix) >>> 4 | Math.min(length, Long.BYTES);
    }

    /** Bytes beyond the array are zero. */
    static long readWord(byte[] data, int index) {
        if (index <= data.length - Long.BYTES) {
            return (long) WORDS.get(data, index);
        }
        long word = 0;
        for (int offset = data.length - 1; offset >= index; offset--) {
            word = word << 8 | (data[offset] & 0xFF);
        }
        return word;
    }
}
