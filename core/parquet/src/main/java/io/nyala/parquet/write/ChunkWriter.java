package io.nyala.parquet.write;

import io.nyala.parquet.encoding.ByteSink;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Encodes and writes one column chunk. */
final class ChunkWriter {
    /** Decompression costs more than all other decoding, so a chunk is compressed only if that saves a quarter. */
    private static final double MAX_COMPRESSED_FRACTION = 0.75;

    private static final int MIN_COMPRESSIBLE_BYTES = 1024;

    /** The indexes go to the end of the file, after which metadata is completed with their positions. */
    record WrittenChunk(ColumnChunk metadata, @Nullable ColumnIndex columnIndex, OffsetIndex offsetIndex) {}

    /** A page whose uncompressed body is a range of bodies. */
    private record EncodedPage(PageHeader header, int start, int rowCount) {}

    private final StoredColumn column;
    private final PageCompression compression;
    private final ByteSink bodies;
    private final List<EncodedPage> encodedPages = new ArrayList<>();
    private final Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
    private byte[] compressedBytes = new byte[0];
    private @Nullable ChunkBloomFilter bloomFilter;

    /** @param scratch may be reused for the next chunk */
    ChunkWriter(StoredColumn column, PageCompression compression, ByteSink scratch) {
        this.compression = compression;
        this.column = column;
        bodies = scratch;
        bodies.truncateTo(0);
    }

    WrittenChunk writeChunk(List<PageContent> pages, CountingOutput output) throws IOException {
        ChunkStatistics statistics = encodePages(pages);
        CompressionCodec codec = chooseCodec();
        long startPosition = output.getPosition();
        long savedBytes = 0;
        long rowCount = 0;
        List<PageLocation> locations = new ArrayList<>();
        for (EncodedPage page : encodedPages) {
            long position = output.getPosition();
            writePage(page, codec, output);
            savedBytes += page.header.getUncompressed_page_size() - (long) page.header.getCompressed_page_size();
            if (page.header.getType() == PageType.DATA_PAGE) {
                locations.add(new PageLocation(position, (int) (output.getPosition() - position), rowCount));
                rowCount += page.rowCount;
            }
        }
        long sizeBytes = output.getPosition() - startPosition;
        ColumnMetaData metadata = new ColumnMetaData(
                        column.getPhysicalType(),
                        List.copyOf(encodings),
                        column.path().stream().map(SchemaElement::getName).toList(),
                        codec,
                        pages.stream().mapToLong(PageContent::entryCount).sum(),
                        sizeBytes + savedBytes,
                        sizeBytes,
                        locations.getFirst().getOffset())
                .setStatistics(statistics.buildStatistics());
        if (locations.size() < encodedPages.size()) {
            metadata.setDictionary_page_offset(startPosition);
        }
        return new WrittenChunk(
                new ColumnChunk(0).setMeta_data(metadata), statistics.buildIndex(), new OffsetIndex(locations));
    }

    /** Returns the filter of the chunk that was written, which belongs after the last chunk of its row group. */
    @Nullable
    ChunkBloomFilter getBloomFilter() {
        return bloomFilter;
    }

    private ChunkStatistics encodePages(List<PageContent> pages) {
        PageEncoder encoder = new PageEncoder(column, bodies);
        ChunkStatistics statistics = new ChunkStatistics(column, pages.getFirst());
        ChunkDictionary dictionary =
                column.getPhysicalType() == Type.BOOLEAN ? null : ChunkDictionary.buildDictionary(pages);
        bloomFilter = ChunkBloomFilter.buildFilter(column, pages, dictionary);
        if (dictionary != null) {
            encoder.writePlainValues(dictionary.entries());
            addPage(PageType.DICTIONARY_PAGE, 0, 0, Encoding.PLAIN)
                    .setDictionary_page_header(
                            new DictionaryPageHeader(dictionary.entries().size(), Encoding.PLAIN));
        } else if (pages.getFirst().values() instanceof BytesVector) {
            bodies.reserveBytes(Math.toIntExact(
                    pages.stream().mapToLong(PageContent::estimateSizeBytes).sum()));
        }
        for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
            PageContent page = pages.get(pageIndex);
            int start = bodies.size();
            encoder.writeLevels(page);
            Encoding encoding;
            if (dictionary == null) {
                encoding = encoder.writeValues(page.values());
                statistics.addPage(page, page.values());
            } else {
                long[] ids = dictionary.pageIds().get(pageIndex);
                encoding = encoder.writeIds(ids, dictionary.entries().size());
                statistics.addPage(
                        page,
                        page.values() instanceof BytesVector
                                ? findUsedEntries(dictionary.entries(), ids)
                                : page.values());
            }
            addPage(PageType.DATA_PAGE, start, page.rowCount(), encoding)
                    .setData_page_header(new DataPageHeader(page.entryCount(), encoding, Encoding.RLE, Encoding.RLE));
        }
        return statistics;
    }

    private PageHeader addPage(PageType type, int start, int rowCount, Encoding encoding) {
        PageHeader header = new PageHeader(type, bodies.size() - start, 0);
        encodedPages.add(new EncodedPage(header, start, rowCount));
        encodings.add(encoding);
        return header;
    }

    private static FlatVector findUsedEntries(FlatVector entries, long[] ids) {
        boolean[] isUsed = new boolean[entries.size()];
        for (long id : ids) {
            isUsed[(int) id] = true;
        }
        int[] usedIds = new int[entries.size()];
        int usedCount = 0;
        for (int id = 0; id < isUsed.length; id++) {
            usedIds[usedCount] = id;
            usedCount += isUsed[id] ? 1 : 0;
        }
        return entries.gatherRows(usedIds, usedCount);
    }

    /** Estimates the saving from the start of the chunk's largest page, leaving out bit-packed data. */
    private CompressionCodec chooseCodec() throws IOException {
        EncodedPage sample = null;
        long plainBytes = 0;
        for (EncodedPage page : encodedPages) {
            if (!page.header.isSetData_page_header()
                    || page.header.getData_page_header().getEncoding() == Encoding.PLAIN) {
                int length = page.header.getUncompressed_page_size();
                plainBytes += length;
                sample = sample == null || length > sample.header.getUncompressed_page_size() ? page : sample;
            }
        }
        if (sample == null || plainBytes < MIN_COMPRESSIBLE_BYTES) {
            return CompressionCodec.UNCOMPRESSED;
        }
        int sampleLength = Math.min(sample.header.getUncompressed_page_size(), 64 * 1024);
        double savedBytes = plainBytes * (1 - (double) compressBytes(sample.start, sampleLength) / sampleLength);
        return bodies.size() - savedBytes <= MAX_COMPRESSED_FRACTION * bodies.size()
                ? compression.codec
                : CompressionCodec.UNCOMPRESSED;
    }

    private void writePage(EncodedPage page, CompressionCodec codec, CountingOutput output) throws IOException {
        boolean isCompressed = codec != CompressionCodec.UNCOMPRESSED;
        int length = page.header.getUncompressed_page_size();
        length = isCompressed ? compressBytes(page.start, length) : length;
        byte[] bytes = isCompressed ? compressedBytes : bodies.getBytes();
        int start = isCompressed ? 0 : page.start;
        CRC32 crc = new CRC32();
        crc.update(bytes, start, length);
        Util.writePageHeader(page.header.setCompressed_page_size(length).setCrc((int) crc.getValue()), output);
        output.write(bytes, start, length);
    }

    private int compressBytes(int start, int length) throws IOException {
        int maxLength = PageCompression.getMaxCompressedLength(length);
        compressedBytes = compressedBytes.length < maxLength ? new byte[maxLength + maxLength / 8] : compressedBytes;
        return compression.compressBytes(bodies.getBytes(), start, length, compressedBytes);
    }
}
