package io.nyala.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.vector.RowBitmaps;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.KernelSwitch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged files give clean errors or values, and nothing else. The property nyala.fuzzCount sets the case count. */
class ReaderFuzzTest {
    private static final int CASE_COUNT = Integer.getInteger("nyala.fuzzCount", 6000);
    private static final long MAX_ALLOCATED_BYTES = 128L << 20;

    /** Run-length encoding lets a tiny valid file hold billions of rows. */
    private static final int MAX_ROW_COUNT = 4000;

    @TempDir
    Path directory;

    @AfterEach
    void restoreKernels() {
        KernelSwitch.forceKernels(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mutatedFilesFailCleanly(boolean usesSimd) throws IOException {
        KernelSwitch.forceKernels(usesSimd);
        List<byte[]> seeds = new ArrayList<>();
        for (Path path : InteroperabilityTest.listFiles(InteroperabilityTest.PYARROW_DIRECTORY)) {
            seeds.add(Files.readAllBytes(path));
        }
        Path ownFile = directory.resolve("own.parquet");
        TestFiles.writeRows(ownFile, RandomValues.TYPES, RandomValues.createRows(60, 9, 0.2));
        seeds.add(Files.readAllBytes(ownFile));
        verifyMutations(seeds);
    }

    @Test
    void mutatedNestedFilesFailCleanly() throws IOException {
        List<byte[]> seeds = new ArrayList<>();
        Path ownFile = directory.resolve("own.parquet");
        List<Path> foreignPaths = InteroperabilityTest.listFiles(InteroperabilityTest.NESTED_DIRECTORY);
        for (int index = 0; index < RandomValues.NESTED_TYPES.size(); index++) {
            List<DataType> types = List.of(RandomValues.NESTED_TYPES.get(index));
            TestFiles.writeRows(ownFile, types, RandomValues.createRows(types, 60, 9, 0.2));
            seeds.add(Files.readAllBytes(ownFile));
            seeds.add(Files.readAllBytes(foreignPaths.get(index % foreignPaths.size())));
        }
        verifyMutations(seeds);
    }

    private static void verifyMutations(List<byte[]> seeds) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int errorCount = 0;
        for (int seed = 0; seed < CASE_COUNT; seed++) {
            byte[] content = mutateBytes(seeds.get(seed % seeds.size()), new Random(seed * 0x9E3779B97F4A7C15L));
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
            try {
                readEverything(new MemoryInput(content));
            } catch (NyalaException e) {
                assertThat(e.getSqlState())
                        .as("seed %d", seed)
                        .isIn(SqlState.DATA_CORRUPTED, SqlState.FEATURE_NOT_SUPPORTED);
                errorCount++;
            } catch (RuntimeException | OutOfMemoryError e) {
                throw new AssertionError("seed " + seed + ": " + e + " at " + Arrays.asList(e.getStackTrace()), e);
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
                    .as("seed %d", seed)
                    .isLessThan(MAX_ALLOCATED_BYTES);
        }
        assertThat(errorCount).isBetween(CASE_COUNT / 10, CASE_COUNT - CASE_COUNT / 20);
    }

    @Test
    void aPageThatFailsItsCrcIsRefused() throws IOException {
        Path path = directory.resolve("own.parquet");
        TestFiles.writeRows(path, List.of(DataType.TEXT), List.of(List.of("x".repeat(10) + "the only value")));
        byte[] content = Files.readAllBytes(path);
        content[50] ^= 1;
        assertThatThrownBy(() -> TestFiles.readRows(new MemoryInput(content)))
                .hasMessage("invalid Parquet file: a page does not match its CRC");
    }

    private static byte[] mutateBytes(byte[] original, Random random) {
        byte[] content = original.clone();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            int index = random.nextInt(content.length - 12);
            switch (random.nextInt(5)) {
                case 0 -> content[index] ^= (byte) (1 << random.nextInt(8));
                case 1 -> content[index] = (byte) random.nextInt();
                case 2 -> Arrays.fill(content, index, index + 1 + random.nextInt(4), (byte) 0xFF);
                case 3 -> Arrays.fill(content, index, index + 1 + random.nextInt(8), (byte) 0);
                default ->
                    System.arraycopy(
                            original, random.nextInt(content.length - 12), content, index, 1 + random.nextInt(11));
            }
        }
        return random.nextInt(200) == 0 ? Arrays.copyOf(content, random.nextInt(content.length)) : content;
    }

    private static void readEverything(ParquetInput input) {
        ParquetFooter footer = FooterParser.readFooter(input);
        Deque<FileColumn.Supported> pendingColumns = new ArrayDeque<>(TestFiles.getSupportedColumns(footer));
        while (!pendingColumns.isEmpty()) {
            FileColumn.Supported column = pendingColumns.remove();
            DataType structType = column.getType().findInnerStruct();
            if (structType != null) {
                structType.fieldNames().forEach(name -> pendingColumns.add(column.selectField(name)));
            }
            ColumnReader reader = new ColumnReader(column, column.getType());
            for (RowGroup rowGroup : footer.rowGroups()) {
                assertThat(reader.getBounds(rowGroup)).isNotNull();
                assertThat(reader.readPageBounds(input, rowGroup)).isNotNull();
                int rowCount = Math.min(rowGroup.rowCount(), MAX_ROW_COUNT);
                reader.openRowGroup(input, rowGroup, false);
                Vector values = reader.readRows(0, RowRanges.getSequence(rowCount), rowCount)
                        .toFlat();
                for (int row = 0; row < rowCount; row++) {
                    values.getValue(column.getType(), row);
                }
                reader.openRowGroup(input, rowGroup, false);
                int[] evenRows = IntStream.range(0, (rowCount + 1) / 2)
                        .map(index -> 2 * index)
                        .toArray();
                assertThat(reader.readRows(0, evenRows, evenRows.length).size()).isEqualTo(evenRows.length);
                reader.openRowGroup(input, rowGroup, false);
                int encodedCount = Math.min(rowCount, reader.countEncodedRows(0));
                if (encodedCount > 0) {
                    reader.matchRows(
                            0,
                            encodedCount,
                            new byte[reader.getPageDictionary().size()],
                            new long[RowBitmaps.getWordCount(encodedCount)]);
                }
                assertThat(reader.readRows(rowCount / 4, new int[] {rowCount / 2}, 1)
                                .size())
                        .isOne();
            }
        }
    }
}
