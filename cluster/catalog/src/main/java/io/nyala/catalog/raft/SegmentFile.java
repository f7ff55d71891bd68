package io.nyala.catalog.raft;

import io.nyala.common.FileLookups;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * A segment of Ratis's log: a header, and per entry its length, its content and a CRC32C of both. Ratis's own reader throws
 * the same exception for a torn entry as for a failed read.
 *
 * @param endIndex empty for a segment that was still open
 */
record SegmentFile(Path path, long startIndex, OptionalLong endIndex) {
    private static final Pattern NAME = Pattern.compile("log_(?:([0-9]+)-([0-9]+)|inprogress_([0-9]+))");
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.UTF_8);

    /** The header and the entries before the first one that is torn or corrupt. */
    record ValidPrefix(byte[] bytes, Optional<TermIndex> lastEntry) {}

    static Optional<SegmentFile> parseName(Path path) {
        Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(
                name.group(3) == null
                        ? new SegmentFile(
                                path, Long.parseLong(name.group(1)), OptionalLong.of(Long.parseLong(name.group(2))))
                        : new SegmentFile(path, Long.parseLong(name.group(3)), OptionalLong.empty()));
    }

    /** A failed creation leaves a segment without a header. */
    boolean isEmpty() throws IOException {
        return !FileLookups.exists(path) || Files.size(path) == 0;
    }

    ValidPrefix readValidPrefix() throws IOException {
        byte[] content = Files.readAllBytes(path);
        int offset = Math.min(HEADER.length, content.length);
        Optional<TermIndex> lastEntry = Optional.empty();
        if (Arrays.equals(content, 0, offset, HEADER, 0, HEADER.length)) {
            for (long index = startIndex; ; index++) {
                CodedInputStream input = CodedInputStream.newInstance(content, offset, content.length - offset);
                Optional<TermIndex> entry = readEntry(input, content, offset);
                if (entry.isEmpty() || entry.get().getIndex() != index) {
                    break;
                }
                lastEntry = entry;
                offset += input.getTotalBytesRead();
            }
        }
        return new ValidPrefix(Arrays.copyOf(content, offset), lastEntry);
    }

    /** @param input reads content from offset */
    private static Optional<TermIndex> readEntry(CodedInputStream input, byte[] content, int offset)
            throws IOException {
        try {
            byte[] entry = input.readByteArray();
            CRC32C checksum = new CRC32C();
            checksum.update(content, offset, input.getTotalBytesRead());
            return ByteBuffer.wrap(input.readRawBytes(Integer.BYTES)).getInt() == (int) checksum.getValue()
                    ? Optional.of(TermIndex.valueOf(LogEntryProto.parseFrom(entry)))
                    : Optional.empty();
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }
}
