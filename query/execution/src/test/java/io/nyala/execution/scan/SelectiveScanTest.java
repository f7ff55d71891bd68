package io.nyala.execution.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.TestEngine;
import io.nyala.execution.filter.BitmapFilter;
import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.parquet.MemoryInput;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.plan.PlanNode;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.kernel.KernelSwitch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Compares scans with random filters and deleted rows, over all encodings and shares of NULLs, with a test of each row. */
class SelectiveScanTest {
    private static final int ROW_COUNT = 37_001;
    private static final List<Column> COLUMNS = new ArrayList<>();
    private static final List<List<Object>> ROWS = new ArrayList<>();

    private static final List<Column> KEY_COLUMNS = new ArrayList<>();

    private static byte[] content;

    private final Random random = new Random(2);

    @BeforeAll
    static void writeFile(@TempDir Path directory) throws IOException {
        Random values = new Random(1);
        IntStream.range(0, ROW_COUNT).forEach(_ -> ROWS.add(new ArrayList<>()));
        for (double nullShare : new double[] {0, 0.02, 0.9}) {
            IntPredicate isNull = _ -> values.nextDouble() < nullShare;
            addColumn(DataType.BIGINT, isNull, row -> row + 5L);
            addColumn(DataType.BIGINT, isNull, row -> row / 3L + row / 5000 * 1000L);
            addColumn(DataType.INTEGER, isNull, _ -> values.nextLong(7));
            addColumn(DataType.INTEGER, isNull, _ -> values.nextLong(800));
            addColumn(DataType.INTEGER, isNull, row -> row % 4000 < 2000 ? row / 700L : values.nextLong(50));
            addColumn(DataType.INTEGER, isNull, _ -> values.nextLong(-30_000, 30_000));
            KEY_COLUMNS.addAll(COLUMNS.subList(COLUMNS.size() - 6, COLUMNS.size()));
            addColumn(DataType.INTEGER, isNull, _ -> (long) values.nextInt());
            addColumn(DataType.BIGINT, isNull, _ -> values.nextLong(1L << 40));
            addColumn(DataType.BIGINT, isNull, _ -> values.nextLong());
            addColumn(DataType.DOUBLE, isNull, _ -> values.nextGaussian());
            addColumn(DataType.BOOLEAN, isNull, _ -> values.nextInt(5) == 0);
            addColumn(DataType.TEXT, isNull, _ -> "kind" + values.nextInt(20));
            addColumn(DataType.TEXT, isNull, _ -> "code" + values.nextInt());
        }
        addColumn(DataType.TEXT, row -> row % 7 == 0, _ -> "a compressible prefix of the value " + values.nextInt());
        Path path = directory.resolve("file");
        List<DataType> types = listTypes(COLUMNS);
        try (BatchFileWriter writer =
                new BatchFileWriter(path, COLUMNS.stream().map(Column::name).toList(), types)) {
            writer.writeBatch(Batch.fromRows(types, ROWS));
            writer.finishFile();
        }
        content = Files.readAllBytes(path);
    }

    @AfterEach
    void restoreKernels() {
        KernelSwitch.forceKernels(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsTheRowsThatPass(boolean usesSimd) {
        KernelSwitch.forceKernels(usesSimd);
        for (int trial = 0; trial < 300; trial++) {
            RoaringBitmap deletedRows = new RoaringBitmap();
            double deletedShare = List.of(0.0, 0.0, 0.001, 0.5).get(random.nextInt(4));
            IntStream.range(0, ROW_COUNT)
                    .filter(_ -> random.nextDouble() < deletedShare)
                    .forEach(deletedRows::add);
            List<Condition> conditions = IntStream.range(0, random.nextInt(4))
                    .mapToObj(_ -> createCondition())
                    .toList();
            List<Column> outputs = random.ints(3, 0, COLUMNS.size())
                    .distinct()
                    .mapToObj(COLUMNS::get)
                    .collect(Collectors.toList());
            conditions.stream()
                    .map(Condition::column)
                    .filter(column -> random.nextBoolean() && !outputs.contains(column))
                    .forEach(outputs::add);
            List<List<Object>> expected = IntStream.range(0, ROW_COUNT)
                    .filter(row -> !deletedRows.contains(row)
                            && conditions.stream().allMatch(condition -> condition.test.test(row)))
                    .mapToObj(row -> outputs.stream()
                            .map(column -> getValue(column, row))
                            .toList())
                    .toList();
            assertThat(scanFile(conditions, outputs, deletedRows).equals(expected))
                    .as("trial %d: %s", trial, conditions)
                    .isTrue();
        }
    }

    private record Condition(Column column, Expression expression, List<ColumnFilter> filters, IntPredicate test) {
        Condition(Column column, Expression expression, IntPredicate test) {
            this(column, expression, List.of(), test);
        }
    }

    /** Returns a runtime filter on a column of small integers. It rejects most rows, since the scan may ignore one that does not. */
    private Condition createKeyFilter(Column column) {
        long[] keys = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> (Long) getValue(column, row))
                .filter(key -> key != null && key % 3 == 1)
                .mapToLong(key -> key)
                .toArray();
        LongVector vector = new LongVector(keys, null, keys.length);
        LongRange range = LongRange.of(vector, keys.length);
        MemoryReservation reservation = new MemoryPool(1 << 24)
                .createSharedReservation("bitmap", () -> CompletableFuture.completedFuture(null));
        KeyBitmap bitmap = KeyBitmap.allocateBitmap(List.of(vector), keys.length, range, Long.MAX_VALUE, reservation);
        bitmap.addValues(vector, 0, keys.length, false);
        return new Condition(
                column,
                Literal.TRUE,
                List.of(new ColumnFilter(column, new BitmapFilter(bitmap, range))),
                row -> getValue(column, row) instanceof Long key && key % 3 == 1);
    }

    private Condition createCondition() {
        Column column = COLUMNS.get(random.nextInt(COLUMNS.size()));
        if (KEY_COLUMNS.contains(column) && random.nextInt(4) == 0) {
            return createKeyFilter(column);
        }
        Object constant = getValue(column, random.nextInt(ROW_COUNT));
        if (constant == null || random.nextInt(10) == 0) {
            Expression isNull = new Expression.IsNull(column);
            boolean expectsNull = random.nextBoolean();
            return new Condition(
                    column,
                    expectsNull ? isNull : new Expression.Not(isNull),
                    row -> (getValue(column, row) == null) == expectsNull);
        }
        int choice = random.nextInt(6);
        ComparisonOperator operator = choice == 0
                ? ComparisonOperator.EQUAL
                : choice == 1
                        ? ComparisonOperator.NOT_EQUAL
                        : choice < 4 ? ComparisonOperator.LESS : ComparisonOperator.GREATER_OR_EQUAL;
        return new Condition(column, new Comparison(operator, column, new Literal(constant, column.type())), row -> {
            Object value = getValue(column, row);
            return value != null
                    && switch (operator) {
                        case EQUAL -> value.equals(constant);
                        case NOT_EQUAL -> !value.equals(constant);
                        default -> (compareValues(value, constant) < 0) == (operator == ComparisonOperator.LESS);
                    };
        });
    }

    private List<List<Object>> scanFile(List<Condition> conditions, List<Column> outputs, RoaringBitmap deletedRows) {
        List<PlanNode.ScanColumn> scanColumns = COLUMNS.stream()
                .map(column -> new PlanNode.ScanColumn(column, COLUMNS.indexOf(column), -1))
                .toList();
        Expression filter = Expressions.combineConjuncts(
                conditions.stream().map(Condition::expression).toList());
        ArrayPool pool = new ArrayPool();
        RowGroupScanner scanner = new RowGroupScanner(
                new ScanProgram(
                        new PlanNode.TableScan(0, 0, "t", scanColumns, filter, outputs, false),
                        conditions.stream()
                                .flatMap(condition -> condition.filters.stream())
                                .toList()),
                TestEngine.CONTEXT,
                1,
                1 << 20,
                pool);
        ParquetFooter footer = FooterParser.readFooter(new MemoryInput(content));
        ScanSplit split = new ScanSplit(
                new DataFile(0, content.length, ROW_COUNT, 0, 0, 0, List.of()),
                new ColumnMapping(COLUMNS.stream().collect(Collectors.toMap(COLUMNS::indexOf, Column::name))),
                List.of());
        scanner.openFile(
                new SplitCursor(split, deletedRows.isEmpty() ? null : CompletableFuture.completedFuture(deletedRows)),
                new OpenFile(new MemoryInput(content), footer));
        List<DataType> types = listTypes(outputs);
        List<List<Object>> rows = new ArrayList<>();
        boolean retainsBatches = random.nextBoolean();
        List<Batch> retainedBatches = new ArrayList<>();
        // The second part starts in the middle of a page.
        int middleRow = 1 + random.nextInt(ROW_COUNT - 1);
        for (int[] range : new int[][] {{0, middleRow}, {middleRow, ROW_COUNT}}) {
            RowGroupPart part = new RowGroupPart(footer.rowGroups().getFirst(), 0, range[0], range[1]);
            while (!part.isFinished()) {
                Batch batch = scanner.readBatch(part, true);
                if (batch != null && retainsBatches) {
                    retainedBatches.add(batch);
                    pool.detachArrays();
                } else if (batch != null) {
                    addRows(batch, types, rows);
                }
                pool.recycleArrays();
            }
        }
        scanner.releaseBuffers();
        retainedBatches.forEach(batch -> addRows(batch, types, rows));
        return rows;
    }

    private static void addRows(Batch batch, List<DataType> types, List<List<Object>> rows) {
        IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(batch.getRow(types, row)));
    }

    private static void addColumn(DataType type, IntPredicate isNull, IntFunction<Object> generator) {
        COLUMNS.add(new Column(COLUMNS.size(), "c" + COLUMNS.size(), type));
        for (int row = 0; row < ROW_COUNT; row++) {
            ROWS.get(row).add(isNull.test(row) ? null : generator.apply(row));
        }
    }

    private static Object getValue(Column column, int row) {
        return ROWS.get(row).get(column.id());
    }

    private static List<DataType> listTypes(List<Column> columns) {
        return columns.stream().map(Column::type).toList();
    }

    @SuppressWarnings("unchecked")
    private static int compareValues(Object left, Object right) {
        return ((Comparable<Object>) left).compareTo(right);
    }
}
