package io.nyala.cli.load;

import com.github.luben.zstd.ZstdInputStream;
import io.nyala.common.NyalaException;
import io.nyala.storage.disk.StorageErrors;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the text of a CSV file at record boundaries, so that the chunks can be parsed in parallel. A cut inside a quoted
 * field could not go unnoticed: the parser would refuse the chunk before it, whose last quote is not closed.
 */
final class CsvChunks {
    private static final int CHUNK_LENGTH = 256 * 1024;

    private static final int MAX_PARALLEL_CHUNK_COUNT = 24;

    /** The parser refuses a record long before this length. */
    private static final int MAX_CHUNK_LENGTH = 128 << 20;

    /** Programs on Windows may write CR CR LF. */
    private static final Pattern LINE_BREAK = Pattern.compile("\\r*+\\n|\\r++");

    /** @param firstLineNumber from 1 */
    record Chunk(String text, long firstLineNumber) {}

    private final Reader reader;
    private final char delimiter;
    private final char quoteCharacter;
    private final char[] buffer;
    private String remainder = "";
    private long nextLineNumber;
    private boolean isEnded;

    /** The last character of the first line break outside quotes, or 0 before it. */
    private char lineEnd;

    /** @param reader positioned at the start of line firstLineNumber */
    CsvChunks(Reader reader, char delimiter, char quoteCharacter, long firstLineNumber, int chunkLength) {
        this.reader = reader;
        this.delimiter = delimiter;
        this.quoteCharacter = quoteCharacter;
        nextLineNumber = firstLineNumber;
        buffer = new char[chunkLength];
    }

    /** Takes over content, and returns its text after the skipped lines. Invalid bytes become INVALID_CHARACTER. */
    static Reader openText(InputFile file, InputStream content, CsvOptions options) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(decompressContent(file.name(), content))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : options.getEncoding();
        CharsetDecoder decoder = charset.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(CsvRecords.INVALID_CHARACTER));
        BufferedReader text = new BufferedReader(new InputStreamReader(bytes, decoder));
        int lineCount = 0;
        while (lineCount < options.skippedLineCount && text.readLine() != null) {
            lineCount++;
        }
        return text;
    }

    /** Takes over content, which closing the result closes. */
    static Stream<Chunk> streamChunks(InputFile file, InputStream content, char delimiter, CsvOptions options)
            throws IOException {
        Reader text = openText(file, content, options);
        int chunkLength = Math.clamp(8 * file.sizeBytes(), 1, CHUNK_LENGTH);
        CsvChunks chunks =
                new CsvChunks(text, delimiter, options.getQuote(), options.getFirstLineNumber(), chunkLength);
        return Stream.generate(() -> {
                    try {
                        Chunk chunk = chunks.readChunk();
                        if (chunk != null) {
                            chunks.checkLineEnds(chunk);
                        }
                        return chunk;
                    } catch (IOException | NyalaException e) {
                        throw StorageErrors.addFileName(file.name(), e);
                    }
                })
                .takeWhile(Objects::nonNull)
                .onClose(() -> IOUtils.closeQuietly(text));
    }

    /** Applies parser to a bounded number of items at a time, and keeps their order. */
    static <T, R> Gatherer<T, ?, R> parseInParallel(Function<T, R> parser) {
        return Gatherers.mapConcurrent(
                Math.min(Runtime.getRuntime().availableProcessors() + 1, MAX_PARALLEL_CHUNK_COUNT), parser);
    }

    /** Returns null at the end of the text. */
    @Nullable
    Chunk readChunk() throws IOException {
        String text = remainder;
        int end = 0;
        while (end == 0 && !isEnded) {
            // Doubling the text keeps the repeated search in a very long record linear.
            char[] target = text.length() > buffer.length ? new char[text.length()] : buffer;
            int length = IOUtils.read(reader, target);
            isEnded = length < target.length;
            text = text.concat(new String(target, 0, length));
            end = isEnded || text.length() > MAX_CHUNK_LENGTH ? text.length() : findLastBoundary(text);
        }
        remainder = text.substring(end);
        if (end == 0) {
            return null;
        }
        Chunk chunk = new Chunk(shortenLineBreaks(text.substring(0, end)), nextLineNumber);
        nextLineNumber += countLines(chunk.text);
        return chunk;
    }

    /** Replaces each CR CR LF outside quotes by LF. The parser would take it for two line breaks. */
    private String shortenLineBreaks(String text) {
        if (!text.contains("\r\r\n")) {
            return text;
        }
        StringBuilder result = new StringBuilder(text.length());
        for (int start = 0; start < text.length(); ) {
            int opening = findOpeningQuote(text, start);
            int quotedStart = opening < 0 ? text.length() : opening;
            int quotedEnd = opening < 0 ? -1 : findQuotedEnd(text, opening);
            result.append(LINE_BREAK
                    .matcher(text.substring(start, quotedStart))
                    .replaceAll(lineBreak -> lineBreak.group().endsWith("\n") ? "\n" : lineBreak.group()));
            start = quotedEnd < 0 ? text.length() : quotedEnd;
            result.append(text, quotedStart, start);
        }
        return result.toString();
    }

    /** Among lines that end with LF, a lone CR outside quotes could end a record or be part of a value, and vice versa. */
    private void checkLineEnds(Chunk chunk) {
        if (lineEnd == '\n' && !hasLoneCarriageReturn(chunk.text)) {
            return;
        }
        String text = chunk.text + remainder;
        for (int start = 0; start >= 0; ) {
            int opening = findOpeningQuote(chunk.text, start);
            Matcher lineBreak = LINE_BREAK.matcher(text).region(start, opening < 0 ? text.length() : opening + 1);
            while (lineBreak.find() && lineBreak.start() < chunk.text.length()) {
                char character = text.charAt(lineBreak.end() - 1);
                if (character == '\r' && lineBreak.end() == text.length()) {
                    return;
                } else if (lineEnd != 0 && lineEnd != character) {
                    throw CsvRecords.createError(
                                    chunk.firstLineNumber + countLines(text.substring(0, lineBreak.start())),
                                    "some lines end with a lone carriage return and others with a line feed")
                            .withHint("Quote the values that contain a line break, or give all lines the same end.");
                }
                lineEnd = character;
            }
            start = opening < 0 ? -1 : findQuotedEnd(chunk.text, opening);
        }
    }

    /** Returns the end of the last line break outside quotes, or 0. The last character could be half of a CR LF. */
    private int findLastBoundary(String text) {
        int boundary = 0;
        for (int start = 0; start >= 0; ) {
            int opening = findOpeningQuote(text, start);
            for (int index = opening < 0 ? text.length() - 2 : opening; index >= start; index--) {
                char character = text.charAt(index);
                if (character == '\n' || (character == '\r' && "\r\n".indexOf(text.charAt(index + 1)) < 0)) {
                    boundary = index + 1;
                    break;
                }
            }
            start = opening < 0 ? -1 : findQuotedEnd(text, opening);
        }
        return boundary;
    }

    /** Returns the first quote from start on that begins a field, or -1. Any other quote is an ordinary character. */
    private int findOpeningQuote(String text, int start) {
        for (int quote = text.indexOf(quoteCharacter, start);
                quote >= 0;
                quote = text.indexOf(quoteCharacter, quote + 1)) {
            int index = quote - 1;
            while (index >= 0 && !endsField(text.charAt(index)) && text.charAt(index) <= ' ') {
                index--;
            }
            if (index < 0 || endsField(text.charAt(index))) {
                return quote;
            }
        }
        return -1;
    }

    private static boolean hasLoneCarriageReturn(String text) {
        int index = text.indexOf('\r');
        while (index >= 0 && text.startsWith("\n", index + 1)) {
            index = text.indexOf('\r', index + 1);
        }
        return index >= 0;
    }

    private boolean endsField(char character) {
        return character == delimiter || character == '\n' || character == '\r';
    }

    /** Returns the index after the closing quote, or -1. */
    private int findQuotedEnd(String text, int opening) {
        int quote = text.indexOf(quoteCharacter, opening + 1);
        while (quote >= 0 && quote + 1 < text.length() && text.charAt(quote + 1) == quoteCharacter) {
            quote = text.indexOf(quoteCharacter, quote + 2);
        }
        return quote < 0 ? -1 : quote + 1;
    }

    private static int countLines(String text) {
        int lineCount = 0;
        for (int index = text.indexOf('\n'); index >= 0; index = text.indexOf('\n', index + 1)) {
            lineCount++;
        }
        for (int index = text.indexOf('\r'); index >= 0; index = text.indexOf('\r', index + 1)) {
            lineCount += text.startsWith("\n", index + 1) ? 0 : 1;
        }
        return lineCount;
    }

    static InputStream decompressContent(String fileName, InputStream content) throws IOException {
        if (fileName.endsWith(".zst")) {
            return new ZstdInputStream(content);
        }
        // The JDK's GZIPInputStream takes a damaged member for the end of the file.
        return fileName.endsWith(".gz")
                ? GzipCompressorInputStream.builder()
                        .setInputStream(content)
                        .setDecompressConcatenated(true)
                        .get()
                : content;
    }

    static boolean isCompressed(String fileName) {
        return fileName.endsWith(".zst") || fileName.endsWith(".gz");
    }
}
