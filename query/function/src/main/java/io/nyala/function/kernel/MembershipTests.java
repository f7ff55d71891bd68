package io.nyala.function.kernel;

import static java.util.Objects.requireNonNull;

import io.nyala.function.text.Utf8;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Values;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Tests values against a set of constants: IN lists, and equality of text. */
public final class MembershipTests {
    /** Integers that span less than this are tested in a table of one byte per value. */
    private static final int MAX_TABLE_SPAN = 1 << 14;

    private static final int MIN_SET_CAPACITY = 256;

    private MembershipTests() {}

    /** constants are boxed values of type, not empty, and not NULL. */
    public static ValueTest createTest(DataType type, List<Object> constants, boolean isNegated) {
        VectorBuilder builder = VectorBuilder.create(type, constants.size());
        constants.forEach(builder::appendValue);
        FlatVector members = builder.build();
        int flip = isNegated ? 1 : 0;
        if (members instanceof BytesVector bytes) {
            return bytes.size() == 1
                    ? new SingleText(bytes.data(), bytes.starts()[0], bytes.lengths()[0], flip)
                    : new BytesSet(bytes, flip);
        }
        if (members instanceof LongVector || members instanceof DoubleVector) {
            long[] keys = Arrays.copyOf(
                    requireNonNull(ComparisonKernels.findSortKeys(
                            members, RowRanges.getSequence(members.size()), members.size())),
                    members.size());
            Arrays.sort(keys);
            return Long.compareUnsigned(keys[keys.length - 1] - keys[0], MAX_TABLE_SPAN) < 0
                    ? new LongTable(keys, flip)
                    : new LongSet(createSparseSet(keys), flip);
        }
        Set<Object> set = new TreeSet<>(Values::compareValues);
        set.addAll(constants);
        return new BoxedSet(type, set, flip);
    }

    /** A sparse table makes the branch on an empty slot predictable. */
    private static LongOpenHashSet createSparseSet(long[] keys) {
        LongOpenHashSet set =
                new LongOpenHashSet(Math.max(keys.length, MIN_SET_CAPACITY), LongOpenHashSet.VERY_FAST_LOAD_FACTOR);
        Arrays.stream(keys).forEach(set::add);
        return set;
    }

    private static final class LongTable implements ValueTest {
        private final long min;
        /** The last entry stands for all values outside the span. */
        private final byte[] increments;

        LongTable(long[] sortedKeys, int flip) {
            min = sortedKeys[0];
            increments = new byte[(int) (sortedKeys[sortedKeys.length - 1] - min) + 2];
            Arrays.fill(increments, (byte) flip);
            for (long key : sortedKeys) {
                increments[(int) (key - min)] = (byte) (flip ^ 1);
            }
        }

        @Override
        public int selectRows(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
            long[] keys = requireNonNull(ComparisonKernels.findSortKeys(values, rows, rowCount));
            long lastIndex = increments.length - 1L;
            int selectedCount = 0;
            for (int index = 0; index < rowCount; index++) {
                int row = rows[index];
                long offset = keys[row] - min;
                long outsideMask = (offset | (lastIndex - offset)) >> 63;
                selectedRows[selectedCount] = row;
                selectedCount += increments[(int) (offset ^ ((offset ^ lastIndex) & outsideMask))];
            }
            return selectedCount;
        }
    }

    private record LongSet(LongOpenHashSet members, int flip) implements ValueTest {
        @Override
        public int selectRows(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
            long[] keys = requireNonNull(ComparisonKernels.findSortKeys(values, rows, rowCount));
            int selectedCount = 0;
            for (int index = 0; index < rowCount; index++) {
                int row = rows[index];
                selectedRows[selectedCount] = row;
                selectedCount += (members.contains(keys[row]) ? 1 : 0) ^ flip;
            }
            return selectedCount;
        }
    }

    private record SingleText(byte[] data, int start, int length, int flip) implements ValueTest {
        @Override
        public int selectRows(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
            BytesVector bytes = (BytesVector) values;
            int selectedCount = 0;
            for (int index = 0; index < rowCount; index++) {
                int row = rows[index];
                int rowLength = bytes.lengths()[row];
                // Comparing the contents first avoids a branch on the length, which is often equal.
                boolean isEqual =
                        Utf8.areEqual(bytes.data(), bytes.starts()[row], data, start, Math.min(length, rowLength))
                                && rowLength == length;
                selectedRows[selectedCount] = row;
                selectedCount += (isEqual ? 1 : 0) ^ flip;
            }
            return selectedCount;
        }
    }

    /** An open-addressing table of member indexes plus one, at most a quarter full. */
    private static final class BytesSet implements ValueTest {
        /** A sparse table makes the branch on an empty slot predictable. */
        private static final int MIN_SLOT_COUNT = 256;

        private final BytesVector members;
        private final int flip;
        private final int[] slots;
        /** Bit n modulo 64 is set if some member has length n. */
        private long lengthMask;

        BytesSet(BytesVector members, int flip) {
            this.members = members;
            this.flip = flip;
            slots = new int[Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(members.size()) * 8)];
            for (int member = 0; member < members.size(); member++) {
                slots[findSlot(members.data(), members.starts()[member], members.lengths()[member])] = member + 1;
                lengthMask |= 1L << members.lengths()[member];
            }
        }

        @Override
        public int selectRows(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
            BytesVector bytes = (BytesVector) values;
            int selectedCount = 0;
            for (int index = 0; index < rowCount; index++) {
                int row = rows[index];
                int length = bytes.lengths()[row];
                boolean isMember = (lengthMask >>> length & 1) != 0
                        && slots[findSlot(bytes.data(), bytes.starts()[row], length)] != 0;
                selectedRows[selectedCount] = row;
                selectedCount += (isMember ? 1 : 0) ^ flip;
            }
            return selectedCount;
        }

        /** Returns the slot of the equal member, or else an empty slot. */
        private int findSlot(byte[] data, int start, int length) {
            int slot = (int) Utf8.hashBytes(data, start, length) & (slots.length - 1);
            while (slots[slot] != 0) {
                int member = slots[slot] - 1;
                if (members.lengths()[member] == length
                        && Utf8.areEqual(data, start, members.data(), members.starts()[member], length)) {
                    break;
                }
                slot = (slot + 1) & (slots.length - 1);
            }
            return slot;
        }
    }

    private record BoxedSet(DataType type, Set<Object> members, int flip) implements ValueTest {
        @Override
        public int selectRows(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
            int selectedCount = 0;
            for (int index = 0; index < rowCount; index++) {
                int row = rows[index];
                selectedRows[selectedCount] = row;
                selectedCount += (members.contains(values.getValue(type, row)) ? 1 : 0) ^ flip;
            }
            return selectedCount;
        }
    }
}
