package io.nyala.function.aggregate;

import static io.nyala.function.aggregate.EntryAccumulator.getEntry;
import static java.util.Objects.requireNonNull;

import io.nyala.function.AggregateFunction;
import io.nyala.function.StateFold;
import io.nyala.function.column.DictionaryCache;
import io.nyala.function.column.Vectors;
import io.nyala.function.kernel.DecimalKernels;
import io.nyala.function.number.DecimalDivision;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * sum and avg of integers and fixed-scale numerics. Rows are added to one word per group, so that many groups fit the
 * processor's cache. What exceeds that word moves to MultiwordSums. See journal/aggregation-tables.md.
 */
public final class ExactSumAccumulator extends StrictAccumulator implements EntryAccumulator {
    /** Between calls, the magnitude of each narrow sum has at most this many bits. */
    private static final int NARROW_SUM_BITS = 60;

    private static final int CHUNK_BITS = 8;
    private static final int CHUNK_ROW_COUNT = 1 << CHUNK_BITS;

    /** Unconstrained numeric if the sum is wide: it may then exceed 38 digits. */
    private final DataType sumType;

    private final int scale;
    /** Null unless this is an average. */
    private final @Nullable CountAccumulator valueCounts;

    /** For each group, twice its narrow sum, plus 1 if it has a value. Its whole sum includes its entry of wideSums. */
    private long[] words = new long[0];

    private @Nullable MultiwordSums wideSums;
    /** The values of one chunk of rows, encoded like words. */
    private long[] addends = new long[0];

    /** A bound of the magnitude of every narrow sum. While it is small, loops need no overflow check. */
    private double maxMagnitude;

    private final DictionaryCache<EncodedEntries> entryCache =
            new DictionaryCache<>(ExactSumAccumulator::encodeEntries);

    /** The entries of a dictionary, encoded like words. They are valid only if magnitudeBits is at most NARROW_SUM_BITS. */
    @SuppressWarnings("ArrayRecordComponent")
    private record EncodedEntries(long[] addends, int magnitudeBits) {}

    private ExactSumAccumulator(DataType sumType, int scale, boolean isAverage) {
        this.scale = scale;
        this.sumType = sumType;
        valueCounts = isAverage ? new CountAccumulator() : null;
    }

    public static AggregateFunction createSum(DataType inputType) {
        boolean isNarrow = inputType.kind() == TypeKind.SMALLINT || inputType.kind() == TypeKind.INTEGER;
        DataType sumType = isNarrow ? DataType.BIGINT : DataType.ofNumeric(DataType.MAX_PRECISION, inputType.scale());
        return SimpleAggregate.ofResultState(sumType, _ -> new ExactSumAccumulator(sumType, inputType.scale(), false));
    }

    public static AggregateFunction createAverage(DataType inputType) {
        DataType sumType = DataType.ofNumeric(DataType.MAX_PRECISION, inputType.scale());
        return new SimpleAggregate(
                DataType.NUMERIC,
                List.of(sumType, DataType.BIGINT),
                _ -> new ExactSumAccumulator(sumType, inputType.scale(), true));
    }

    /**
     * Returns a sum or avg that cannot overflow. Its state is the three words of the sum, and the row count, of which a sum
     * keeps only whether it is 0.
     */
    public static AggregateFunction createWideFunction(DataType inputType, boolean isAverage) {
        return new SimpleAggregate(
                DataType.NUMERIC,
                Collections.nCopies(4, DataType.BIGINT),
                _ -> new ExactSumAccumulator(DataType.NUMERIC, inputType.scale(), isAverage));
    }

    @Override
    public boolean tryAddRepeatedValues(FlatVector values, int[] counts) {
        long[] longs = Vectors.findLongs(values);
        if (longs == null) {
            return false;
        }
        reserveGroups(1);
        for (int entry = 0; entry < counts.length; entry++) {
            if (counts[entry] > 0 && !values.isNull(entry)) {
                addValue(0, Math.multiplyHigh(longs[entry], counts[entry]), longs[entry] * counts[entry]);
            }
        }
        return valueCounts == null || valueCounts.tryAddRepeatedValues(values, counts);
    }

    @Override
    public Vector[] convertToStates(Vector[] arguments, int rowCount) {
        if (isWide() || !readsEntries(Vectors.getEntries(arguments[0]))) {
            return super.convertToStates(arguments, rowCount);
        }
        FlatVector values = arguments[0].toFlat();
        Vector sums = Vectors.wrapLongs(sumType, requireNonNull(Vectors.findLongs(values)), values.nulls(), rowCount);
        return valueCounts == null
                ? new Vector[] {sums}
                : new Vector[] {sums, valueCounts.convertToStates(new Vector[] {sums}, rowCount)[0]};
    }

    @Override
    public List<StateFold> getStateFolds() {
        return isWide()
                ? List.of()
                : valueCounts == null ? List.of(StateFold.SUM) : List.of(StateFold.SUM, StateFold.COUNT);
    }

    @Override
    public long getRetainedBytes() {
        return (long) Long.BYTES * words.length
                + (wideSums == null ? 0 : wideSums.getRetainedBytes())
                + (valueCounts == null ? 0 : valueCounts.getRetainedBytes());
    }

    @Override
    void resizeState(int newCapacity) {
        words = Arrays.copyOf(words, newCapacity);
        if (wideSums != null) {
            wideSums.resizeState(newCapacity);
        }
        if (valueCounts != null) {
            valueCounts.reserveGroups(newCapacity);
        }
    }

    @Override
    public boolean readsEntries(FlatVector entries) {
        return Vectors.findLongs(entries) != null;
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        if (readsEntries(arguments[0])) {
            addEntries(groupIds, arguments[0], rowCount);
            return;
        }
        addWideValues(groupIds, (Int128Vector) arguments[0], rowCount);
        if (valueCounts != null) {
            valueCounts.addEntries(groupIds, arguments[0], rowCount);
        }
    }

    @Override
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        if (isWide()) {
            mergeWideStates(groupIds, states, rowCount);
        } else if (valueCounts == null) {
            addValues(groupIds, states, rowCount);
        } else {
            addWideValues(groupIds, (Int128Vector) states[0], rowCount);
        }
        if (valueCounts != null) {
            valueCounts.mergeStates(groupIds, words.length, new Vector[] {states[states.length - 1]}, rowCount);
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        if (!isWide()) {
            FlatVector sums = buildSums(firstGroup, groupCount);
            return valueCounts == null
                    ? new Vector[] {sums}
                    : new Vector[] {sums, valueCounts.getResults(firstGroup, groupCount)};
        }
        consolidateSums(firstGroup, groupCount);
        Vector[] states = new Vector[MultiwordSums.WORD_COUNT + 1];
        for (int column = 0; column < states.length; column++) {
            long[] values = new long[groupCount];
            for (int index = 0; index < groupCount; index++) {
                values[index] = column < MultiwordSums.WORD_COUNT
                        ? getSumWord(firstGroup + index, column)
                        : getValueCount(firstGroup + index);
            }
            states[column] = new LongVector(values, null, groupCount);
        }
        return states;
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        if (!isWide()) {
            // An average also fails if its sum exceeds sumType, as its partial state would.
            FlatVector sums = buildSums(firstGroup, groupCount);
            if (valueCounts == null) {
                return sums;
            }
        }
        consolidateSums(firstGroup, groupCount);
        Object[] results = new Object[groupCount];
        Arrays.setAll(results, index -> isEmpty(firstGroup + index) ? null : computeResult(firstGroup + index));
        return new ObjectVector(results, findEmptyGroups(firstGroup, groupCount, this::isEmpty), groupCount);
    }

    @Override
    public void scatterRows(int[] groupIds, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        if (valueCounts != null) {
            valueCounts.scatterRows(groupIds, entries, ids, firstRow, endRow);
        }
        if (tryScatterUnchecked(groupIds, entries, ids, firstRow, endRow)) {
            return;
        }
        addends = addends.length == 0 ? new long[CHUNK_ROW_COUNT] : addends;
        for (int row = firstRow; row < endRow; row += CHUNK_ROW_COUNT) {
            scatterChunk(groupIds, entries, ids, row, Math.min(CHUNK_ROW_COUNT, endRow - row));
        }
    }

    /** Sums the two halves of the values separately, which cannot overflow and compiles to SIMD instructions. */
    @Override
    public void addRun(int group, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        long[] values = requireNonNull(Vectors.findLongs(entries));
        boolean[] nulls = entries.nulls();
        long upperSum = 0;
        long lowerSum = 0;
        long valueCount = 0;
        if (ids == null && nulls == null) {
            for (int row = firstRow; row < endRow; row++) {
                upperSum += values[row] >> 32;
                lowerSum += values[row] & 0xFFFF_FFFFL;
            }
            valueCount = (long) endRow - firstRow;
        } else {
            for (int row = firstRow; row < endRow; row++) {
                int entry = getEntry(ids, row);
                long mask = getValueMask(nulls, entry);
                long value = values[entry] & mask;
                upperSum += value >> 32;
                lowerSum += value & 0xFFFF_FFFFL;
                valueCount -= mask;
            }
        }
        if (valueCount > 0) {
            addValue(group, upperSum >> 32, upperSum << 32);
            addValue(group, 0, lowerSum);
        }
        if (valueCounts != null) {
            valueCounts.addCount(group, valueCount);
        }
    }

    /** Returns false, having added nothing, if a sum might stop being narrow or the values need the general loops. */
    private boolean tryScatterUnchecked(
            int[] groupIds, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        long[] state = words;
        if (ids == null) {
            long[] values = requireNonNull(Vectors.findLongs(entries));
            if (entries.nulls() != null
                    || !extendMagnitude(Vectors.countMagnitudeBits(values, endRow), endRow - firstRow)) {
                return false;
            }
            for (int row = firstRow; row < endRow; row++) {
                int group = groupIds[row];
                state[group] = (state[group] + (values[row] << 1)) | 1;
            }
            return true;
        }
        EncodedEntries encoded = entryCache.findResult(entries, (endRow - firstRow) / 2);
        if (encoded == null || !extendMagnitude(encoded.magnitudeBits, endRow - firstRow)) {
            return false;
        }
        long[] entryAddends = encoded.addends;
        for (int row = firstRow; row < endRow; row++) {
            int group = groupIds[row];
            long addend = entryAddends[ids[row]];
            state[group] = (state[group] & ~(addend & 1)) + addend;
        }
        return true;
    }

    private static EncodedEntries encodeEntries(FlatVector entries) {
        long[] values = requireNonNull(Vectors.findLongs(entries));
        long[] entryAddends = new long[entries.size()];
        for (int entry = 0; entry < entryAddends.length; entry++) {
            entryAddends[entry] = (values[entry] << 1 | 1) & getValueMask(entries.nulls(), entry);
        }
        return new EncodedEntries(entryAddends, Vectors.countMagnitudeBits(values, entries.size()));
    }

    /** Accounts for valueCount values in maxMagnitude, and returns whether all sums remain narrow, with a bit spare for rounding. */
    private boolean extendMagnitude(int magnitudeBits, int valueCount) {
        maxMagnitude += Math.scalb((double) valueCount, magnitudeBits);
        return maxMagnitude < (double) (1L << (NARROW_SUM_BITS - 1));
    }

    private void scatterChunk(int[] groupIds, FlatVector entries, int @Nullable [] ids, int firstRow, int rowCount) {
        long[] values = requireNonNull(Vectors.findLongs(entries));
        if (!tryEncodeAddends(values, entries.nulls(), ids, firstRow, rowCount)) {
            for (int row = firstRow; row < firstRow + rowCount; row++) {
                int entry = getEntry(ids, row);
                if (!entries.isNull(entry)) {
                    addWideWord(groupIds[row], 0, values[entry]);
                }
            }
        } else if (!scatterAddends(groupIds, firstRow, rowCount)) {
            for (int row = firstRow; row < firstRow + rowCount; row++) {
                widenSum(groupIds[row]);
            }
        }
    }

    /** Fills addends, or returns false if a chunk of such values could overflow a word. */
    private boolean tryEncodeAddends(
            long[] values, boolean @Nullable [] nulls, int @Nullable [] ids, int firstRow, int rowCount) {
        long[] chunk = addends;
        if (ids == null) {
            System.arraycopy(values, firstRow, chunk, 0, rowCount);
        } else {
            for (int index = 0; index < rowCount; index++) {
                chunk[index] = values[ids[firstRow + index]];
            }
        }
        int magnitudeBits = Vectors.countMagnitudeBits(chunk, rowCount);
        extendMagnitude(magnitudeBits, rowCount);
        if (magnitudeBits > NARROW_SUM_BITS - CHUNK_BITS) {
            return false;
        }
        for (int index = 0; index < rowCount; index++) {
            chunk[index] = chunk[index] << 1 | 1;
        }
        if (nulls != null) {
            for (int index = 0; index < rowCount; index++) {
                chunk[index] &= getValueMask(nulls, getEntry(ids, firstRow + index));
            }
        }
        return true;
    }

    /** Returns whether all sums are still narrow. The loop has no branch or call, so its cache misses overlap. */
    private boolean scatterAddends(int[] groupIds, int firstRow, int rowCount) {
        long[] chunk = addends;
        long[] state = words;
        long offsetBits = 0;
        for (int index = 0; index < rowCount; index++) {
            int group = groupIds[firstRow + index];
            long word = (state[group] + (chunk[index] & ~1L)) | (chunk[index] & 1);
            state[group] = word;
            offsetBits |= word + (2L << NARROW_SUM_BITS);
        }
        return offsetBits >>> (NARROW_SUM_BITS + 2) == 0;
    }

    private void addWideValues(int @Nullable [] groupIds, Int128Vector values, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            addValue(getGroup(groupIds, row), values.getHigh(row), values.low()[row]);
        }
    }

    /** Adds a 128-bit value in two's complement. */
    private void addValue(int group, long high, long low) {
        long narrowSum = (words[group] >> 1) + low;
        // A sum that has wrapped around is not narrow either.
        if (high == low >> 63 && (narrowSum ^ (narrowSum >> 63)) >>> NARROW_SUM_BITS == 0) {
            words[group] = narrowSum << 1 | 1;
            maxMagnitude += Math.abs((double) low);
        } else {
            addWideWord(group, 0, low);
            addWideWord(group, 1, high - (low >> 63));
        }
    }

    private void addWideWord(int group, int wordIndex, long value) {
        if (wideSums == null) {
            wideSums = new MultiwordSums();
            wideSums.resizeState(words.length);
        }
        wideSums.addWord(group, wordIndex, value);
        words[group] |= 1;
    }

    /** Moves the narrow sum of group to wideSums. */
    private void widenSum(int group) {
        if (!isEmpty(group)) {
            addWideWord(group, 0, words[group] >> 1);
            words[group] = 1;
        }
    }

    /** Afterwards the sums of these groups are entirely in wideSums if it exists, and otherwise in words. */
    private void consolidateSums(int firstGroup, int groupCount) {
        for (int index = 0; wideSums != null && index < groupCount; index++) {
            widenSum(firstGroup + index);
        }
    }

    /** Returns a word of a consolidated sum, as MultiwordSums defines it. */
    private long getSumWord(int group, int wordIndex) {
        return wideSums != null ? wideSums.getWord(group, wordIndex) : wordIndex == 0 ? words[group] >> 1 : 0;
    }

    /** Returns at most 1 unless this is an average. */
    private long getValueCount(int group) {
        return valueCounts == null ? words[group] & 1 : valueCounts.getCount(group);
    }

    private boolean isEmpty(int group) {
        return (words[group] & 1) == 0;
    }

    private boolean isWide() {
        return !Decimals.isFixedPoint(sumType);
    }

    private void mergeWideStates(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        long[] counts = Vectors.getLongs(states[MultiwordSums.WORD_COUNT]);
        for (int wordIndex = 0; wordIndex < MultiwordSums.WORD_COUNT; wordIndex++) {
            long[] values = Vectors.getLongs(states[wordIndex]);
            for (int row = 0; row < rowCount; row++) {
                if (wordIndex == 0 && counts[row] > 0) {
                    addValue(getGroup(groupIds, row), values[row] >> 63, values[row]);
                } else if (values[row] != 0) {
                    addWideWord(getGroup(groupIds, row), wordIndex, values[row]);
                }
            }
        }
    }

    /** Returns the boxed result of a group that has a value and a consolidated sum. */
    private BigDecimal computeResult(int group) {
        if (wideSums == null || wideSums.fitsLong(group)) {
            return valueCounts == null
                    ? BigDecimal.valueOf(getSumWord(group, 0), scale)
                    : DecimalDivision.divideUnscaled(getSumWord(group, 0), scale, getValueCount(group), 0);
        }
        BigDecimal sum = new BigDecimal(wideSums.getSum(group), scale);
        return valueCounts == null ? sum : DecimalDivision.divideValues(sum, BigDecimal.valueOf(getValueCount(group)));
    }

    private FlatVector buildSums(int firstGroup, int groupCount) {
        long[] low = new long[groupCount];
        long commonBits = 1;
        for (int index = 0; index < groupCount; index++) {
            low[index] = words[firstGroup + index] >> 1;
            commonBits &= words[firstGroup + index];
        }
        boolean[] nulls = commonBits == 1 ? null : findEmptyGroups(firstGroup, groupCount, this::isEmpty);
        if (wideSums == null) {
            return Vectors.wrapLongs(sumType, low, nulls, groupCount);
        }
        consolidateSums(firstGroup, groupCount);
        long[] high = new long[groupCount];
        boolean fitsLongs = true;
        for (int index = 0; index < groupCount; index++) {
            int group = firstGroup + index;
            low[index] = wideSums.getWord(group, 0);
            high[index] = wideSums.getWord(group, 1) + (low[index] >> 63);
            fitsLongs &= wideSums.fitsLong(group);
            if (!fitsLongs && sumType.kind() == TypeKind.BIGINT) {
                throw Integers.createRangeError(TypeKind.BIGINT);
            }
            if (wideSums.getWord(group, 2) != 0 || !DecimalKernels.isWithinMaxPrecision(high[index])) {
                Decimals.fitValue(new BigDecimal(wideSums.getSum(group), scale), sumType);
            }
        }
        return fitsLongs
                ? Vectors.wrapLongs(sumType, low, nulls, groupCount)
                : new Int128Vector(low, high, nulls, groupCount);
    }
}
