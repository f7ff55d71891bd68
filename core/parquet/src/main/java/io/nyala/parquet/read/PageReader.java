package io.nyala.parquet.read;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.encoding.ByteCursor;
import io.nyala.parquet.encoding.DictionaryIdDecoder;
import io.nyala.parquet.encoding.HybridDecoder;
import io.nyala.parquet.encoding.ValueDecoder;
import io.nyala.parquet.encoding.ValueDecoders;
import io.nyala.parquet.footer.ColumnChunk;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.footer.ThriftReader;
import io.nyala.parquet.read.PageDecompressor.Range;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.FlatVector;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pages of one column chunk, by its offset index or else header by header, and decompresses only those that are
 * asked for.
 */
final class PageReader {
    private static final int MAX_PAGE_BYTES = 512 << 20;
    private static final int MAX_HEADER_BYTES = 16 << 20;
    private static final int USUAL_HEADER_BYTES = 512;

    /** The rest of a chunk is read at once if it is at most this long. */
    private static final int SINGLE_READ_BYTES = 128 * 1024;

    /** An input may round a range up to blocks of this size, so a leaf keeps only an exact copy of a shorter one. */
    private static final int MAX_COPIED_BYTES = 8 * 1024;

    /** A shorter chunk is read faster than its offset index. */
    private static final int MIN_INDEXED_BYTES = 64 * 1024;

    /**
     * A page at which reading can start.
     *
     * @param firstRow the number of rows that start in earlier pages
     */
    private record Checkpoint(
            long position, int firstRow, @Nullable Dictionary dictionary) {}

    /** @param endPosition the end of the dictionary page */
    private record Dictionary(FlatVector entries, long endPosition) {}

    /** The decoders of a data page. Those of the levels are unused if the column has no such levels. */
    record DataPage(HybridDecoder repetitionLevels, HybridDecoder definitionLevels, ValueDecoder values) {}

    private final FileColumn.Leaf column;
    private final ValueConverter converter;
    private final ReadBuffers buffers;
    private final ParquetInput input;
    private final ColumnChunk chunk;
    private final boolean verifiesCrc;
    private final int rowCount;
    private PageHeader header = new PageHeader();
    private long bodyPosition;
    private long nextPosition;
    private @Nullable Dictionary dictionary;

    /** The latest page that starts at or before retryRow. */
    private Checkpoint checkpoint;

    private Checkpoint currentPage;
    private int retryRow;
    private boolean hasTransientText;
    private boolean needsLocations;
    private boolean hasReadLocations;
    private @Nullable PageLocations locations;

    PageReader(
            FileColumn.Leaf column,
            ValueConverter converter,
            ReadBuffers buffers,
            ParquetInput input,
            RowGroup rowGroup,
            boolean verifiesCrc) {
        this.column = column;
        this.converter = converter;
        this.buffers = buffers;
        this.input = input;
        this.verifiesCrc = verifiesCrc;
        chunk = rowGroup.chunks().get(column.chunkIndex());
        rowCount = rowGroup.rowCount();
        nextPosition = chunk.position();
        checkpoint = new Checkpoint(nextPosition, 0, null);
        currentPage = checkpoint;
        buffers.window.clearRange();
    }

    /**
     * Has the offset index, which must exist, read at the first use.
     *
     * @param previous its dictionary and offset index are reused if it has read other rows of the same chunk
     */
    void enableSeeks(@Nullable PageReader previous) {
        needsLocations = chunk.length() >= MIN_INDEXED_BYTES;
        if (previous != null && previous.chunk == chunk) {
            hasReadLocations = previous.hasReadLocations;
            locations = previous.locations;
            dictionary = previous.dictionary;
        }
    }

    boolean hasNextPage() {
        return nextPosition < getEndPosition();
    }

    /** Whether no row spans two pages, as an offset index requires. */
    boolean hasAlignedPages() {
        return locations != null;
    }

    /** Declares the first row that is read again after rewindToCheckpoint. */
    void setRetryRow(int row) {
        retryRow = row;
        checkpoint = currentPage.firstRow <= row ? currentPage : checkpoint;
    }

    /** Makes the checkpoint the next page, and returns the number of rows that start before it. */
    int rewindToCheckpoint() {
        currentPage = checkpoint;
        nextPosition = checkpoint.position;
        dictionary = checkpoint.dictionary == null ? dictionary : checkpoint.dictionary;
        return checkpoint.firstRow;
    }

    void addIndexRange(List<ByteRange> ranges) {
        if (needsLocations) {
            ranges.add(ByteRange.ofLength(chunk.offsetIndexPosition(), chunk.offsetIndexLength()));
        }
    }

    /** As ColumnReader.addPageRanges. Without an offset index, adds the bytes that follow the checkpoint. */
    void addPageRanges(RowSelection rows, int firstRow, long maxBytes, List<ByteRange> ranges) {
        PageLocations pages = findLocations();
        if (pages == null) {
            ranges.add(new ByteRange(checkpoint.position, Math.min(getEndPosition(), checkpoint.position + maxBytes)));
            return;
        }
        if (pages.getPosition(0) > chunk.position()) {
            ranges.add(new ByteRange(chunk.position(), pages.getPosition(0)));
        }
        pages.addPageRanges(rows, firstRow, maxBytes, ranges);
    }

    /**
     * Makes the page that contains row the next one, if the offset index shows that this skips a page. Returns the first row
     * of the new next page, or -1 if nothing has changed. An index that contradicts the page is dropped, and the result is 0.
     */
    int seekPage(int row) {
        PageLocations pages = findLocations();
        int pageIndex = pages == null ? 0 : pages.findPageIndex(row);
        if (pages == null || pageIndex == 0 || pages.getPosition(pageIndex) <= nextPosition) {
            return -1;
        }
        if ((nextPosition >= pages.getPosition(0) || readDictionaryBefore(pages.getPosition(0)))
                && matchesHeader(pages, pageIndex)) {
            nextPosition = pages.getPosition(pageIndex);
            return pages.getFirstRow(pageIndex);
        }
        locations = null;
        checkpoint = new Checkpoint(chunk.position(), 0, null);
        return rewindToCheckpoint();
    }

    /** Whether seekPage finds the right page for every row. Leaves this reader unusable. */
    boolean verifyLocations() {
        enableSeeks(null);
        PageLocations pages = findLocations();
        // Without locations, loadRange reads a header instead of its whole page.
        locations = null;
        return pages == null || IntStream.range(0, pages.getPageCount()).allMatch(index -> matchesHeader(pages, index));
    }

    /**
     * Moves to the next data page, and returns its value count including NULLs.
     *
     * @param firstRow the number of rows that start before that page
     */
    int advancePage(int firstRow) {
        currentPage = new Checkpoint(nextPosition, firstRow, dictionary);
        setRetryRow(retryRow);
        while (true) {
            checkFormat(hasNextPage(), "a column has fewer rows than its row group");
            readHeader();
            if (header.getType() == PageType.DICTIONARY_PAGE) {
                readDictionary();
            } else if (header.getType() != PageType.INDEX_PAGE) {
                return getValueCount();
            }
        }
    }

    /** Decompresses the current page. The result is valid until the next seekPage or advancePage, and its vectors for good. */
    DataPage loadPage() {
        return loadPage(false);
    }

    /** Whether the vectors of the page of loadPage refer to an array that the next page overwrites. */
    boolean hasTransientText() {
        return hasTransientText;
    }

    /** @param prefersTransientText whether hasTransientText may become true */
    DataPage loadPage(boolean prefersTransientText) {
        int repetitionWidth = Integer.SIZE - Integer.numberOfLeadingZeros(column.repetitionLevel());
        int definitionWidth = Integer.SIZE - Integer.numberOfLeadingZeros(column.valueLevel());
        if (header.getType() == PageType.DATA_PAGE_V2) {
            DataPageHeaderV2 page = header.getData_page_header_v2();
            int repetitionBytes = page.getRepetition_levels_byte_length();
            int definitionBytes = page.getDefinition_levels_byte_length();
            CompressionCodec codec = page.isIs_compressed() ? chunk.codec() : CompressionCodec.UNCOMPRESSED;
            ByteCursor body =
                    readBody(codec, (long) repetitionBytes + definitionBytes, page.getEncoding(), prefersTransientText);
            return new DataPage(
                    new HybridDecoder(body.readSection(repetitionBytes), repetitionWidth),
                    new HybridDecoder(body.readSection(definitionBytes), definitionWidth),
                    createDecoder(page.getEncoding(), body, page.getNum_values()));
        }
        DataPageHeader page = header.getData_page_header();
        ByteCursor body = readBody(chunk.codec(), 0, page.getEncoding(), prefersTransientText);
        return new DataPage(
                readLevels(body, repetitionWidth, page.getRepetition_level_encoding()),
                readLevels(body, definitionWidth, page.getDefinition_level_encoding()),
                createDecoder(page.getEncoding(), body, page.getNum_values()));
    }

    private long getEndPosition() {
        return chunk.position() + chunk.length();
    }

    private @Nullable PageLocations findLocations() {
        if (needsLocations && !hasReadLocations) {
            locations = PageLocations.readLocations(input, chunk, rowCount, buffers.createWindow());
            hasReadLocations = true;
        }
        return locations;
    }

    /** Returns false unless the chunk's bytes before endPosition are one dictionary page. */
    private boolean readDictionaryBefore(long endPosition) {
        if (dictionary == null) {
            readHeader();
            if (header.getType() == PageType.DICTIONARY_PAGE) {
                readDictionary();
            }
        }
        return dictionary != null && dictionary.endPosition == endPosition;
    }

    private boolean matchesHeader(PageLocations pages, int pageIndex) {
        nextPosition = pages.getPosition(pageIndex);
        try {
            readHeader();
            return nextPosition == pages.getPosition(pageIndex + 1)
                    && (column.repetitionLevel() > 0
                            || getValueCount() == pages.getFirstRow(pageIndex + 1) - pages.getFirstRow(pageIndex));
        } catch (ParquetFormatException _) {
            return false;
        }
    }

    private int getValueCount() {
        boolean isVersion2 = header.getType() == PageType.DATA_PAGE_V2;
        checkFormat(
                isVersion2 ? header.isSetData_page_header_v2() : header.isSetData_page_header(),
                "a data page lacks its header");
        int valueCount = isVersion2
                ? header.getData_page_header_v2().getNum_values()
                : header.getData_page_header().getNum_values();
        checkFormat(valueCount >= 0, "a page has a negative value count");
        return valueCount;
    }

    private static HybridDecoder readLevels(ByteCursor body, int bitWidth, Encoding encoding) {
        if (bitWidth > 0 && encoding != Encoding.RLE) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "Parquet levels in encoding " + encoding + " are not supported");
        }
        return new HybridDecoder(bitWidth == 0 ? body.readSection(0) : body.readPrefixedSection(), bitWidth);
    }

    private ValueDecoder createDecoder(Encoding encoding, ByteCursor body, int maxCount) {
        if (!usesDictionary(encoding)) {
            return new ConvertingDecoder(createPhysicalDecoder(encoding, body, maxCount, buffers.pool), converter);
        }
        return new DictionaryIdDecoder(
                body, dictionary == null ? converter.createEmptyVector() : dictionary.entries, buffers.pool);
    }

    private ValueDecoder createPhysicalDecoder(Encoding encoding, ByteCursor body, int maxCount, ArrayPool pool) {
        return ValueDecoders.createDecoder(
                encoding, column.scalar().physicalType(), column.scalar().valueBytes(), body, maxCount, pool);
    }

    private static boolean usesDictionary(Encoding encoding) {
        return encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
    }

    private void readDictionary() {
        if (dictionary != null && dictionary.endPosition == nextPosition) {
            return;
        }
        checkFormat(header.isSetDictionary_page_header(), "a dictionary page lacks its header");
        int count = header.getDictionary_page_header().getNum_values();
        int minValueBytes = Math.max(1, column.scalar().valueBytes());
        checkFormat(
                count >= 0 && count <= header.getUncompressed_page_size() / minValueBytes + 1,
                "a dictionary has more values than bytes");
        ByteCursor body = readBody(chunk.codec(), 0, Encoding.PLAIN, false);
        FlatVector entries =
                converter.convertValues(createPhysicalDecoder(Encoding.PLAIN, body, count, ArrayPool.UNPOOLED)
                        .readValues(count)
                        .toFlat());
        dictionary = new Dictionary(entries, nextPosition);
        buffers.dictionaryBytes = entries.getRetainedBytes();
        buffers.textPageBytes = 0;
    }

    /** @param levelBytes the length of the uncompressed prefix */
    private ByteCursor readBody(
            CompressionCodec codec, long levelBytes, Encoding encoding, boolean prefersTransientText) {
        int sourceLength = header.getCompressed_page_size();
        int targetLength = header.getUncompressed_page_size();
        checkFormat(
                levelBytes >= 0 && levelBytes <= Math.min(sourceLength, targetLength),
                "a page's levels exceed the page");
        if (targetLength > buffers.maxPageBytes) {
            throw new PageSizeException(targetLength, buffers.maxPageBytes);
        }
        Range source = new Range(buffers.window.getBytes(), 0, 0);
        source = sourceLength == 0 ? source : loadRange(bodyPosition, sourceLength);
        if (verifiesCrc && header.isSetCrc()) {
            CRC32 crc = new CRC32();
            crc.update(source.bytes(), source.start(), sourceLength);
            checkFormat((int) crc.getValue() == header.getCrc(), "a page does not match its CRC");
        }
        // Text vectors refer to the page's array.
        boolean isText = converter.retainsBytes() && !usesDictionary(encoding);
        hasTransientText = isText && prefersTransientText && targetLength <= ReadBuffers.MAX_REUSED_TEXT_BYTES;
        int paddedLength = targetLength + ByteCursor.PADDING_BYTES;
        buffers.textPageBytes = 0;
        if ((!isText || hasTransientText)
                && codec == CompressionCodec.UNCOMPRESSED
                && sourceLength == targetLength
                && paddedLength <= source.bytes().length - source.start()) {
            return new ByteCursor(source.bytes(), source.start(), source.start() + sourceLength);
        }
        byte[] bytes =
                isText ? buffers.getTextBytes(paddedLength, hasTransientText) : buffers.getPageBytes(paddedLength);
        System.arraycopy(source.bytes(), source.start(), bytes, 0, (int) levelBytes);
        if (targetLength > levelBytes) {
            Range input = source.skipBytes((int) levelBytes);
            Range output = new Range(bytes, 0, targetLength).skipBytes((int) levelBytes);
            if (codec == CompressionCodec.SNAPPY && encoding == Encoding.PLAIN) {
                // Values are read while they are in the cache, and those after the last selected row are not
                // decompressed.
                SnappyDecoder decoder =
                        new SnappyDecoder(input, output, column.scalar().physicalType() == Type.BYTE_ARRAY);
                return new ByteCursor(bytes, 0, targetLength, decoder::decodeUpTo);
            }
            PageDecompressor.decompressPage(codec, input, output);
        }
        return new ByteCursor(bytes, 0, targetLength);
    }

    private void readHeader() {
        long position = nextPosition;
        long remainingBytes = getEndPosition() - position;
        int maxLength = (int) Math.min(remainingBytes, MAX_HEADER_BYTES);
        int headerLength;
        try {
            headerLength = parseHeader(position, (int) Math.min(
                    maxLength, locations == null ? USUAL_HEADER_BYTES : locations.findPageEnd(position) - position));
        } catch (ParquetFormatException e) {
            // A header can hold statistics of any length.
            headerLength = parseHeader(position, maxLength);
        }
        bodyPosition = position + headerLength;
        int sourceLength = header.getCompressed_page_size();
        int targetLength = header.getUncompressed_page_size();
        checkFormat(
                sourceLength >= 0 && targetLength >= 0 && sourceLength <= remainingBytes - headerLength,
                "a page extends past its column chunk");
        checkFormat(Math.max(sourceLength, targetLength) <= MAX_PAGE_BYTES, "a page exceeds 512 MiB");
        nextPosition = bodyPosition + sourceLength;
    }

    private int parseHeader(long position, int length) {
        Range range = loadRange(position, length);
        header = new PageHeader();
        return ThriftReader.parseStructure(header, range.bytes(), range.start(), length);
    }

    /** Without an offset index, reads ahead far enough to cover the header of the next page. */
    private Range loadRange(long position, int length) {
        ByteWindow window = buffers.window;
        if (!window.containsRange(position, length)) {
            long remainingBytes = getEndPosition() - position;
            long readLength = remainingBytes <= SINGLE_READ_BYTES
                    ? remainingBytes
                    : Math.min(remainingBytes, length + USUAL_HEADER_BYTES);
            readLength = locations == null ? readLength : length;
            loadWindow(position, (int) readLength);
            buffers.readByteCount += readLength;
        }
        return new Range(window.getBytes(), window.getIndex(position), length);
    }

    private void loadWindow(long position, int length) {
        ByteWindow shared = buffers.sharedWindow;
        if (shared == null || length > MAX_COPIED_BYTES) {
            input.advanceWindow(buffers.window, position, length);
            return;
        }
        if (!shared.containsRange(position, length)) {
            input.loadWindow(shared, position, length);
        }
        System.arraycopy(
                shared.getBytes(), shared.getIndex(position), buffers.window.prepareRange(position, length), 0, length);
    }
}
