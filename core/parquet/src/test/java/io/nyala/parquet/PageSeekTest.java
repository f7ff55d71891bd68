package io.nyala.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.BoundsVerifier;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeks and rewinds in one column of another writer, whose values are 0, 1, 2 and so on. */
class PageSeekTest {
    private static final int PAGE_COUNT = 42;
    private static final int VALUES_PER_PAGE = 1000;

    @TempDir
    Path directory;

    @AutoClose
    private ParquetInput input;

    private RowGroup rowGroup;
    private DataType type;
    private ColumnReader reader;

    @Test
    void readsOnlyThePageOfTheRow() throws IOException {
        openFile(1, _ -> {});
        assertThat(readRows(40_500, 1)).containsExactly(40_500L);
        assertThat(reader.getReadByteCount()).isLessThan(8 * VALUES_PER_PAGE + 100);
        assertThat(verifyFile()).isTrue();
    }

    @Test
    void ignoresAnOffsetIndexThatContradictsThePage() throws IOException {
        openFile(1, pages -> pages.get(40).setFirst_row_index(40_007));
        assertThat(readRows(40_500, 1)).containsExactly(40_500L);
        assertThat(verifyFile()).isFalse();
    }

    @Test
    void ignoresAnOffsetIndexWhosePagesDoNotFillTheChunk() throws IOException {
        openFile(1, pages -> pages.forEach(page -> page.setOffset(page.getOffset() - page.getCompressed_page_size())));
        assertThat(readRows(40_500, 1)).containsExactly(40_500L);
        assertThat(verifyFile()).isTrue();
    }

    /** Lists of 7 values span two pages, and lists of 2,100 values up to four. */
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 2100})
    void repeatsEachReadAfterARewind(int valuesPerRow) throws IOException {
        openFile(valuesPerRow, List::clear);
        Random random = new Random(valuesPerRow);
        int maxRowCount = Math.max(2, 1500 / valuesPerRow);
        for (int firstRow = 0; firstRow < rowGroup.rowCount(); firstRow += random.nextInt(maxRowCount)) {
            int rowCount = Math.min(rowGroup.rowCount() - firstRow, 1 + random.nextInt(maxRowCount));
            List<Object> expectedRows = LongStream.range(firstRow, firstRow + rowCount)
                    .<Object>mapToObj(row -> valuesPerRow == 1
                            ? row
                            : LongStream.range(row * valuesPerRow, (row + 1) * valuesPerRow)
                                    .boxed()
                                    .toList())
                    .toList();
            assertThat(readRows(firstRow, rowCount)).isEqualTo(expectedRows);
            reader.rewindToCheckpoint();
            assertThat(readRows(firstRow, rowCount)).isEqualTo(expectedRows);
            firstRow += rowCount;
        }
        assertThat(reader.getReadByteCount()).isLessThan(3 * input.getSizeBytes());
    }

    private List<Object> readRows(int firstRow, int rowCount) {
        Vector vector = reader.readRows(firstRow, RowRanges.getSequence(rowCount), rowCount);
        return IntStream.range(0, rowCount)
                .mapToObj(row -> vector.getValue(type, row))
                .toList();
    }

    private boolean verifyFile() {
        reader.openRowGroup(input, rowGroup, true);
        return new BoundsVerifier(reader, type, input, rowGroup)
                .verifyRows(reader.readRows(0, new int[1], 1).toFlat());
    }

    /** @param valuesPerRow 1 for a required column; else the length of the lists of a repeated one */
    private void openFile(int valuesPerRow, Consumer<List<PageLocation>> indexEditor) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
        output.write(magic);
        List<PageLocation> pages = new ArrayList<>();
        int valueCount = PAGE_COUNT * VALUES_PER_PAGE;
        for (int firstValue = 0; firstValue < valueCount; firstValue += VALUES_PER_PAGE) {
            int position = output.size();
            writePage(firstValue, valuesPerRow, output);
            pages.add(new PageLocation(position, output.size() - position, firstValue));
        }
        int indexPosition = output.size();
        indexEditor.accept(pages);
        Util.writeOffsetIndex(new OffsetIndex(pages), output);
        int footerPosition = output.size();
        int chunkBytes = indexPosition - magic.length;
        ColumnChunk chunk = new ColumnChunk(0)
                .setMeta_data(new ColumnMetaData(
                        Type.INT64,
                        List.of(Encoding.PLAIN),
                        List.of("c"),
                        CompressionCodec.UNCOMPRESSED,
                        valueCount,
                        chunkBytes,
                        chunkBytes,
                        magic.length))
                .setOffset_index_offset(indexPosition)
                .setOffset_index_length(footerPosition - indexPosition);
        List<SchemaElement> schema = List.of(
                new SchemaElement("root").setNum_children(1),
                new SchemaElement("c")
                        .setType(Type.INT64)
                        .setRepetition_type(
                                valuesPerRow == 1 ? FieldRepetitionType.REQUIRED : FieldRepetitionType.REPEATED));
        int rowCount = valueCount / valuesPerRow;
        Util.writeFileMetaData(
                new FileMetaData(
                        1,
                        schema,
                        rowCount,
                        List.of(new org.apache.parquet.format.RowGroup(List.of(chunk), chunkBytes, rowCount))),
                output);
        output.write(ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(output.size() - footerPosition)
                .array());
        output.write(magic);
        input = new ChannelInput(Files.write(directory.resolve("file"), output.toByteArray()));
        ParquetFooter footer = FooterParser.readFooter(input);
        FileColumn.Supported column = TestFiles.getSupportedColumns(footer).getFirst();
        rowGroup = footer.rowGroups().getFirst();
        type = column.getType();
        reader = new ColumnReader(column, type);
        reader.openRowGroupPart(input, rowGroup);
    }

    /** Each level is a run of length 1. */
    private static void writePage(int firstValue, int valuesPerRow, ByteArrayOutputStream output) throws IOException {
        ByteBuffer body = ByteBuffer.allocate(13 * VALUES_PER_PAGE).order(ByteOrder.LITTLE_ENDIAN);
        for (int section = 0; valuesPerRow > 1 && section < 2; section++) {
            body.putInt(2 * VALUES_PER_PAGE);
            for (int value = firstValue; value < firstValue + VALUES_PER_PAGE; value++) {
                body.put((byte) 2).put((byte) (section == 0 && value % valuesPerRow == 0 ? 0 : 1));
            }
        }
        LongStream.range(firstValue, firstValue + VALUES_PER_PAGE).forEach(body::putLong);
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, body.position(), body.position())
                        .setData_page_header(
                                new DataPageHeader(VALUES_PER_PAGE, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                output);
        output.write(body.array(), 0, body.position());
    }
}
