package io.nyala.function.text;

import static io.nyala.common.SqlState.INVALID_ESCAPE_SEQUENCE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationBudget;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * A LIKE pattern, with backslash as its escape character, that is matched on UTF-8 bytes. The pattern is a list of
 * segments separated by %. Each inner segment takes its first occurrence, so matching never backtracks.
 */
public final class LikePattern {
    /** Stands for _ in a segment. It never occurs in UTF-8. */
    private static final byte WILDCARD = (byte) 0xFF;

    private final Segment[] segments;

    private record Segment(byte[] bytes, boolean hasWildcard, int characterCount) {}

    public LikePattern(String pattern) {
        List<Segment> parsedSegments = new ArrayList<>();
        byte[] source = pattern.getBytes(UTF_8);
        ByteArrayOutputStream segment = new ByteArrayOutputStream();
        boolean hasWildcard = false;
        for (int index = 0; index <= source.length; index++) {
            if (index == source.length || source[index] == '%') {
                byte[] bytes = segment.toByteArray();
                parsedSegments.add(new Segment(bytes, hasWildcard, Utf8.countCharacters(bytes, 0, bytes.length)));
                segment.reset();
                hasWildcard = false;
            } else if (source[index] == '_') {
                segment.write(WILDCARD);
                hasWildcard = true;
            } else if (source[index] == '\\' && ++index == source.length) {
                throw new NyalaException(INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
            } else {
                segment.write(source[index]);
            }
        }
        segments = parsedSegments.toArray(new Segment[0]);
    }

    /** Returns the longest text that a match must be searched for, or no bytes if there is none or the pattern has a prefix. */
    public byte[] getSearchedBytes() {
        byte[] longest = new byte[0];
        for (int index = 1; index < segments.length - 1 && segments[0].bytes.length == 0; index++) {
            if (!segments[index].hasWildcard && segments[index].bytes.length > longest.length) {
                longest = segments[index].bytes;
            }
        }
        return longest;
    }

    public boolean matchesRange(byte[] data, int start, int end) {
        int index = matchSegment(segments[0], data, start, end);
        if (segments.length == 1) {
            return index == end;
        }
        for (int segmentIndex = 1; segmentIndex < segments.length - 1 && index >= 0; segmentIndex++) {
            index = findSegment(segments[segmentIndex], data, index, end);
        }
        if (index < 0) {
            return false;
        }
        Segment suffix = segments[segments.length - 1];
        int suffixStart = suffix.hasWildcard
                ? Utf8.skipCharactersBackward(data, index, end, suffix.characterCount)
                : end - suffix.bytes.length;
        return suffixStart >= index && matchSegment(suffix, data, suffixStart, end) == end;
    }

    /** Returns the end of the match at start, or -1. */
    private static int matchSegment(Segment segment, byte[] data, int start, int end) {
        EvaluationBudget.checkCancellation(segment.bytes.length);
        int index = start;
        for (byte expected : segment.bytes) {
            if (index >= end || (expected != data[index] && expected != WILDCARD)) {
                return -1;
            }
            index += expected == WILDCARD ? Utf8.getCharacterLength(data[index]) : 1;
        }
        return index;
    }

    /** Returns the end of the first match at or after start, or -1. */
    private static int findSegment(Segment segment, byte[] data, int start, int end) {
        if (!segment.hasWildcard) {
            int index = Utf8.findBytes(data, start, end, segment.bytes, 0, segment.bytes.length);
            return index < 0 ? -1 : index + segment.bytes.length;
        }
        for (int index = start; index < end; index += Utf8.getCharacterLength(data[index])) {
            EvaluationBudget.checkCancellation(end - index);
            int matchEnd = matchSegment(segment, data, index, end);
            if (matchEnd >= 0) {
                return matchEnd;
            }
        }
        return -1;
    }
}
