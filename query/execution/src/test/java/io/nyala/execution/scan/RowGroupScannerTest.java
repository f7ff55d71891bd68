package io.nyala.execution.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.TestEngine;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.MemoryInput;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.plan.PlanNode;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans through an input on which the first read of every range has to wait for the disk. */
class RowGroupScannerTest {
    private static final int ROW_COUNT = 150_000;
    private static final Column ID = new Column(0, "id", DataType.BIGINT);
    private static final Column CODE = new Column(1, "code", DataType.TEXT);
    private static final Column HASH = new Column(2, "hash", DataType.BIGINT);
    private static final Column TAGS = new Column(3, "tags", DataType.ofArray(DataType.BIGINT));
    private static final List<Column> COLUMNS = List.of(ID, CODE, HASH, TAGS);
    private static final List<DataType> TYPES =
            COLUMNS.stream().map(Column::type).toList();

    private static byte[] content;

    private final Set<List<Long>> fetchedRanges = new HashSet<>();
    private long readByteCount;

    @BeforeAll
    static void writeFile(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("file");
        try (BatchFileWriter writer =
                new BatchFileWriter(path, COLUMNS.stream().map(Column::name).toList(), TYPES)) {
            writer.writeBatch(Batch.fromRows(TYPES, createRows(_ -> true)));
            writer.finishFile();
        }
        content = Files.readAllBytes(path);
    }

    @Test
    void returnsEachRowOnceAcrossWaits() {
        assertThat(scanFile(Literal.TRUE)).isEqualTo(createRows(_ -> true));
        Expression filter = new Expression.And(List.of(
                new Comparison(ComparisonOperator.GREATER, ID, new Literal(40_000L, DataType.BIGINT)),
                new Comparison(ComparisonOperator.LESS, HASH, new Literal(0L, DataType.BIGINT))));
        assertThat(scanFile(filter)).isEqualTo(createRows(id -> id > 40_000 && computeHash(id) < 0));
    }

    @Test
    void readsOnlyTheBloomFiltersForAbsentKeys() {
        Expression filter = new Expression.Or(List.of(
                createEquality(CODE, "code1x"),
                new Expression.InList(
                        HASH, List.of(new Literal(5L, DataType.BIGINT), new Literal(null, DataType.BIGINT)))));
        assertThat(scanFile(filter)).isEmpty();
        assertThat(readByteCount).isLessThan(1000);
    }

    @Test
    void findsTheKeysOfEachAlternative() {
        Expression absentCode = createEquality(CODE, "code1x");
        assertThat(scanFile(createEquality(CODE, "code" + computeHash(140_001))))
                .isEqualTo(createRows(id -> id == 140_001));
        assertThat(scanFile(new Expression.Or(List.of(absentCode, createEquality(HASH, computeHash(9))))))
                .isEqualTo(createRows(id -> id == 9));
        assertThat(scanFile(new Expression.Or(List.of(absentCode, new Expression.IsNull(CODE)))))
                .isEqualTo(createRows(id -> id % 7 == 0 && id > 140_001));
    }

    private static Expression createEquality(Column column, Object value) {
        return new Comparison(ComparisonOperator.EQUAL, column, new Literal(value, column.type()));
    }

    private static long computeHash(long id) {
        return id * 0x9E3779B97F4A7C15L;
    }

    private static List<List<Object>> createRows(LongPredicate isIncluded) {
        return LongStream.range(0, ROW_COUNT)
                .filter(isIncluded)
                .mapToObj(id -> Arrays.<Object>asList(
                        id,
                        id % 7 == 0 && id > 140_001 ? null : "code" + computeHash(id),
                        computeHash(id),
                        LongStream.range(0, id % 3).boxed().toList()))
                .toList();
    }

    private List<List<Object>> scanFile(Expression filter) {
        fetchedRanges.clear();
        List<PlanNode.ScanColumn> scanColumns = COLUMNS.stream()
                .map(column -> new PlanNode.ScanColumn(column, COLUMNS.indexOf(column), -1))
                .toList();
        RowGroupScanner scanner = new RowGroupScanner(
                new ScanProgram(new PlanNode.TableScan(0, 0, "t", scanColumns, filter, COLUMNS, false), List.of()),
                TestEngine.CONTEXT,
                1,
                1 << 20,
                new ArrayPool());
        ParquetFooter footer = FooterParser.readFooter(new MemoryInput(content));
        scanner.openFile(
                new SplitCursor(new ScanSplit(
                        new DataFile(0, content.length, ROW_COUNT, 0, 0, 0, List.of()),
                        new ColumnMapping(Map.of(0, "id", 1, "code", 2, "hash", 3, "tags")),
                        List.of())),
                new OpenFile(new ColdInput(), footer));
        List<List<Object>> rows = new ArrayList<>();
        for (RowGroup rowGroup : footer.rowGroups()) {
            RowGroupPart part = new RowGroupPart(rowGroup, 0, 0, rowGroup.rowCount());
            while (!part.isFinished()) {
                try {
                    Batch batch = scanner.readBatch(part, true);
                    for (int row = 0; batch != null && row < batch.rowCount(); row++) {
                        rows.add(batch.getRow(TYPES, row));
                    }
                } catch (UncachedRangeException e) {
                    scanner.planReads(part, e.getRange());
                }
            }
        }
        return rows;
    }

    private final class ColdInput implements ParquetInput {
        @Override
        public long getSizeBytes() {
            return content.length;
        }

        @Override
        public void loadWindow(ByteWindow window, long position, int length) {
            if (fetchedRanges.add(List.of(position, (long) length))) {
                throw new UncachedRangeException(ByteRange.ofLength(position, length));
            }
            readByteCount += length;
            System.arraycopy(content, (int) position, window.prepareRange(position, length), 0, length);
        }

        @Override
        public void close() {}
    }
}
