package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.hash.DenseCode;
import io.nyala.execution.hash.DenseCodeEncoder;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.PhysicalType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds a PackedJoinTable from batches: one pass measures them, and one fills the table, or two if the keys are sparse. */
final class PackedJoinBuilder {
    /** The bitmap that KeyBitmap regards as granted, its ranks and a payload, or else four payloads. */
    static final int BYTES_PER_ROW = 28;
    /** The columns of a smaller JoinTable are dictionaries, whose entries later operators evaluate once. */
    static final int MIN_ROW_COUNT = 64 * 1024;

    static final int MAX_ROW_COUNT = 1 << 28;

    private static final int SAMPLE_ROW_COUNT = 1024;

    private final PlanNode.Join join;
    private final List<Batch> batches;
    private final BuildScope scope;
    private final int keyIndex;
    private final List<Column> payloadColumns;
    private final int[] payloadIndexes;
    private final List<List<Batch>> jobs = new ArrayList<>();
    private final MemoryReservation scratchReservation;
    private final List<PayloadDomain> domains;
    private final Queue<DenseCodeEncoder> idleEncoders = new ConcurrentLinkedQueue<>();
    private final AtomicReference<LongRange> keyRange = new AtomicReference<>(LongRange.EMPTY);
    /** The rows whose key is not NULL. */
    private final AtomicInteger keyCount = new AtomicInteger();

    PackedJoinBuilder(PlanNode.Join join, List<Column> columns, List<Batch> batches, BuildScope scope) {
        this.join = join;
        this.batches = batches;
        this.scope = scope;
        keyIndex = Columns.getIndex(columns, join.keys().getFirst().right());
        payloadColumns = listPayloadColumns(join, columns);
        payloadIndexes = Columns.getIndexes(columns, payloadColumns);
        scratchReservation = scope.reservation().createChild();
        domains = payloadColumns.stream()
                .map(column ->
                        new PayloadDomain(column.type(), join.kind().keepsUnmatchedLeftRows(), scratchReservation))
                .toList();
        for (int first = 0, end = 0; first < batches.size(); first = end) {
            for (int rowCount = 0; end < batches.size() && rowCount < BuildScope.ROWS_PER_JOB; end++) {
                rowCount += batches.get(end).rowCount();
            }
            jobs.add(batches.subList(first, end));
        }
    }

    /** Whether the plan allows a PackedJoinTable. The rows may still prevent it. */
    static boolean supportsJoin(PlanNode.Join join, List<Column> columns) {
        return List.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SINGLE, JoinKind.SEMI, JoinKind.ANTI)
                        .contains(join.kind())
                && join.keys().size() == 1
                && join.keys().getFirst().nullMatching() == NullMatching.NEVER
                && join.keys().getFirst().right().type().getPhysicalType() == PhysicalType.LONG
                && !PairFinder.hasCondition(join)
                && listPayloadColumns(join, columns).stream()
                        .allMatch(column -> GroupTable.hasIdenticalKeys(column.type()));
    }

    /** The result is null if the keys are sparse, or repeat in a join that emits them, or if a payload needs over 31 bits. */
    CompletableFuture<@Nullable PackedJoinTable> buildTable() {
        measurePayloads(batches.getFirst());
        if (createPayloadCode() == null || (needsUniqueKeys() && hasEarlyDuplicate())) {
            return CompletableFuture.completedFuture(null);
        }
        return processBatches(this::measureBatch)
                .thenCompose(_ -> fillTable())
                .whenComplete((_, _) -> scratchReservation.close());
    }

    /** A semi or anti join emits no build column. */
    private static List<Column> listPayloadColumns(PlanNode.Join join, List<Column> columns) {
        Column key = join.keys().getFirst().right();
        return columns.stream()
                .filter(column -> join.kind().emitsRightColumns() && !column.equals(key))
                .toList();
    }

    private boolean needsUniqueKeys() {
        return join.kind().emitsRightColumns();
    }

    private boolean hasEarlyDuplicate() {
        LongVector keys = getKeys(batches.getFirst());
        LongSet values = new LongOpenHashSet(SAMPLE_ROW_COUNT);
        for (int row = 0; row < Math.min(keys.size(), SAMPLE_ROW_COUNT); row++) {
            if (!keys.isNull(row) && !values.add(keys.values()[row])) {
                return true;
            }
        }
        return false;
    }

    private void measureBatch(Batch batch) {
        LongVector keys = getKeys(batch);
        keyRange.accumulateAndGet(LongRange.of(keys, keys.size()), LongRange::union);
        int valueCount = keys.size();
        for (int row = 0; keys.nulls() != null && row < keys.size(); row++) {
            valueCount -= keys.isNull(row) ? 1 : 0;
        }
        keyCount.addAndGet(valueCount);
        measurePayloads(batch);
    }

    private void measurePayloads(Batch batch) {
        for (int index = 0; index < payloadIndexes.length; index++) {
            domains.get(index).addValues(batch.getColumn(payloadIndexes[index]));
        }
    }

    private @Nullable DenseCode createPayloadCode() {
        List<DenseCode.Digit> digits = new ArrayList<>();
        int maxSize = Integer.MAX_VALUE;
        for (int column = 0; column < domains.size(); column++) {
            DenseCode.Digit digit = domains.get(column).createDigit(column, maxSize);
            if (digit == null) {
                return null;
            }
            digits.add(digit);
            maxSize /= digit.size();
        }
        return new DenseCode(digits);
    }

    private CompletableFuture<@Nullable PackedJoinTable> fillTable() {
        LongRange range = Objects.requireNonNull(keyRange.get());
        DenseCode code = createPayloadCode();
        KeyBitmap bitmap = code == null || range.isEmpty() || (needsUniqueKeys() && range.getSize() < keyCount.get())
                ? null
                : scope.allocateBitmap(batches.stream().map(this::getKeys).toList(), range);
        if (code == null || bitmap == null) {
            return CompletableFuture.completedFuture(null);
        }
        boolean needsPayloads = needsUniqueKeys() && (join.kind() != JoinKind.INNER || !payloadColumns.isEmpty());
        if (needsPayloads && KeyPositions.usesOffsets(bitmap, keyCount.get())) {
            PackedJoinTable table = allocateTable(range, bitmap, code);
            return processBatches(batch -> addPayloads(batch, table, true))
                    .thenApply(_ -> hasValidKeys(bitmap) ? table : null);
        }
        return processBatches(batch -> bitmap.addValues(getKeys(batch), 0, batch.rowCount(), scope.isConcurrent()))
                .thenCompose(_ -> {
                    if (!hasValidKeys(bitmap)) {
                        return CompletableFuture.completedFuture(null);
                    } else if (!needsPayloads) {
                        return CompletableFuture.completedFuture(
                                new PackedJoinTable(range, bitmap, payloadColumns, code, null, new int[0]));
                    }
                    PackedJoinTable table = allocateTable(range, bitmap, code);
                    return processBatches(batch -> addPayloads(batch, table, false))
                            .thenApply(_ -> table);
                });
    }

    private boolean hasValidKeys(KeyBitmap bitmap) {
        return !needsUniqueKeys() || KeyPositions.countValues(bitmap) == keyCount.get();
    }

    private PackedJoinTable allocateTable(LongRange range, KeyBitmap bitmap, DenseCode code) {
        KeyPositions positions = new KeyPositions(bitmap, keyCount.get(), scope);
        return new PackedJoinTable(
                range, bitmap, payloadColumns, code, positions, scope.allocateInts(positions.getCount()));
    }

    /** Threads that write one position have a repeated key, for which the table is dropped. */
    private void addPayloads(Batch batch, PackedJoinTable table, boolean addsKeys) {
        DenseCodeEncoder encoder = Objects.requireNonNullElseGet(
                idleEncoders.poll(),
                () -> new DenseCodeEncoder(table.payloadCode(), Columns.getTypes(payloadColumns), scratchReservation));
        int[] codes = Objects.requireNonNull(
                encoder.encodeRows(Batches.selectColumns(batch, payloadIndexes), batch.rowCount()),
                "a payload lies outside the domain that was measured");
        table.bitmap().forEachBlock(getKeys(batch), 0, batch.rowCount(), (offsets, firstRow, rowCount) -> {
            if (addsKeys) {
                table.bitmap().addOffsets(offsets, rowCount, scope.isConcurrent());
            }
            Objects.requireNonNull(table.positions()).convertOffsets(offsets, rowCount);
            storeCodes(codes, firstRow, offsets, rowCount, table.payloads());
        });
        idleEncoders.add(encoder);
    }

    private static void storeCodes(int[] codes, int firstRow, int[] positions, int rowCount, int[] payloads) {
        for (int index = 0; index < rowCount; index++) {
            payloads[positions[index]] = codes[firstRow + index] + 1;
        }
        // Rows whose key is NULL have written here.
        if (payloads[payloads.length - 1] != 0) {
            payloads[payloads.length - 1] = 0;
        }
    }

    private LongVector getKeys(Batch batch) {
        return (LongVector) batch.getColumn(keyIndex).toFlat();
    }

    private CompletableFuture<Void> processBatches(Consumer<Batch> consumer) {
        return scope.runJobs(jobs.size(), job -> jobs.get(job).forEach(consumer));
    }
}
