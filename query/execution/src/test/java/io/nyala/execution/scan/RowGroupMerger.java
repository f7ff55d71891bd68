package io.nyala.execution.scan;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Makes a file with one large row group, as other writers do, from a file whose row groups have equal dictionaries. */
final class RowGroupMerger {
    private RowGroupMerger() {}

    static byte[] mergeRowGroups(byte[] file, boolean writesOffsetIndexes) throws IOException {
        int footerBytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
        FileMetaData footer =
                Util.readFileMetaData(new ByteArrayInputStream(file, file.length - 8 - footerBytes, footerBytes));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(file, 0, 4);
        RowGroup merged = new RowGroup(new ArrayList<>(), 0, footer.getNum_rows());
        for (int index = 0; index < footer.getRow_groups().getFirst().getColumnsSize(); index++) {
            merged.addToColumns(mergeChunks(file, footer.getRow_groups(), index, writesOffsetIndexes, output));
        }
        int footerPosition = output.size();
        Util.writeFileMetaData(footer.setRow_groups(List.of(merged)).setCreated_by("other writer"), output);
        output.write(ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(output.size() - footerPosition)
                .array());
        output.write(file, 0, 4);
        return output.toByteArray();
    }

    private static ColumnChunk mergeChunks(
            byte[] file,
            List<RowGroup> rowGroups,
            int columnIndex,
            boolean writesOffsetIndex,
            ByteArrayOutputStream output)
            throws IOException {
        ColumnMetaData first =
                rowGroups.getFirst().getColumns().get(columnIndex).getMeta_data();
        int start = output.size();
        if (first.isSetDictionary_page_offset()) {
            int dictionaryStart = (int) first.getDictionary_page_offset();
            output.write(file, dictionaryStart, (int) first.getData_page_offset() - dictionaryStart);
        }
        List<PageLocation> pages = new ArrayList<>();
        long firstRow = 0;
        for (RowGroup rowGroup : rowGroups) {
            ColumnChunk chunk = rowGroup.getColumns().get(columnIndex);
            for (PageLocation page : Util.readOffsetIndex(new ByteArrayInputStream(
                            file, (int) chunk.getOffset_index_offset(), chunk.getOffset_index_length()))
                    .getPage_locations()) {
                pages.add(new PageLocation(
                        output.size(), page.getCompressed_page_size(), firstRow + page.getFirst_row_index()));
                output.write(file, (int) page.getOffset(), page.getCompressed_page_size());
            }
            firstRow += rowGroup.getNum_rows();
        }
        int end = output.size();
        ColumnChunk merged = new ColumnChunk(0)
                .setMeta_data(new ColumnMetaData(
                        first.getType(),
                        first.getEncodings(),
                        first.getPath_in_schema(),
                        first.getCodec(),
                        firstRow,
                        end - start,
                        end - start,
                        start));
        if (writesOffsetIndex) {
            Util.writeOffsetIndex(new OffsetIndex(pages), output);
            merged.setOffset_index_offset(end).setOffset_index_length(output.size() - end);
        }
        return merged;
    }
}
