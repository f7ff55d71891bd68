package io.nyala.execution.aggregate;

import static io.nyala.execution.aggregate.FoldOperand.NO_FIELD;

import io.nyala.function.StateFold;
import io.nyala.vector.Batch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Packs the operands of each row into as few addends as their magnitudes allow, and adds those to WordPlanes. When a
 * value outgrows its field, new planes follow, and the earlier ones keep their rows. Not thread-safe.
 */
final class PlaneWriter {
    /** A field has room for the sum of a word's rows, and a sign. */
    private static final int HEADROOM_BITS = WordPlane.ROW_COUNT_BITS + 1;
    /** Each plane partitions all rows again, whereas a hash table finds a row's group once. */
    private static final int MAX_ACTIVE_PLANE_COUNT = 4;

    private static final int MAX_PLANE_COUNT = 16;

    private final List<FoldOperand> operands;
    private final int slotBits;
    /** For each count and sum, the greatest magnitude so far, and the greatest that its field holds. */
    private final int[] requiredBits;

    private final int[] fieldBits;
    private final List<WordPlane> planes = new ArrayList<>();
    private List<ActivePlane> activePlanes = List.of();
    private long[] addends = new long[0];
    private double maxMagnitude;

    /** @param operands one for each field, except for the row count, which is the last field of a plane of sums */
    private record ActivePlane(WordPlane plane, List<FoldOperand> operands) {}

    PlaneWriter(List<FoldOperand> operands, int slotBits) {
        this.operands = operands;
        this.slotBits = slotBits;
        requiredBits = new int[operands.size()];
        Arrays.fill(requiredBits, NO_FIELD);
        fieldBits = requiredBits.clone();
    }

    List<WordPlane> getPlanes() {
        return planes;
    }

    /** Returns a bound of the magnitude of every count and sum over all rows. */
    double getMaxMagnitude() {
        return maxMagnitude;
    }

    /** Returns false, having added nothing, if a value does not fit or getMaxMagnitude would exceed magnitudeLimit. */
    boolean tryAddRows(Batch batch, int[] codes, double magnitudeLimit) {
        int rowCount = batch.rowCount();
        boolean fitsFields = !activePlanes.isEmpty();
        int batchBits = 0;
        for (int index = 0; index < operands.size(); index++) {
            FoldOperand operand = operands.get(index);
            if (!operand.tryLoad(batch)) {
                return false;
            } else if (!operand.fold.isExtreme()) {
                requiredBits[index] = Math.max(requiredBits[index], operand.magnitudeBits);
                fitsFields &= operand.magnitudeBits <= fieldBits[index];
                batchBits = Math.max(batchBits, operand.magnitudeBits);
            }
        }
        double newMagnitude = maxMagnitude + Math.scalb((double) rowCount, batchBits);
        if (newMagnitude > magnitudeLimit || (!fitsFields && !tryCreatePlanes())) {
            return false;
        }
        maxMagnitude = newMagnitude;
        for (ActivePlane active : activePlanes) {
            active.plane.addRows(codes, packAddends(active, rowCount), rowCount);
        }
        return true;
    }

    private long[] packAddends(ActivePlane active, int rowCount) {
        if (active.operands.size() == 1 && active.operands.getFirst().magnitudeBits != NO_FIELD) {
            return active.operands.getFirst().numbers;
        }
        long[] packed = addends.length < rowCount ? new long[rowCount] : addends;
        addends = packed;
        long commonAddend = 0;
        for (int index = 0; index < active.operands.size(); index++) {
            if (active.operands.get(index).magnitudeBits == NO_FIELD) {
                commonAddend += 1L << active.plane.fields.get(index).shift();
            }
        }
        Arrays.fill(packed, 0, rowCount, commonAddend);
        for (int index = 0; index < active.operands.size(); index++) {
            FoldOperand operand = active.operands.get(index);
            if (operand.magnitudeBits != NO_FIELD) {
                addField(operand.numbers, active.plane.fields.get(index).shift(), rowCount, packed);
            }
        }
        return packed;
    }

    private static void addField(long[] numbers, int shift, int rowCount, long[] packed) {
        for (int row = 0; row < rowCount; row++) {
            packed[row] += numbers[row] << shift;
        }
    }

    /** Replaces activePlanes by planes that hold requiredBits, or returns false if there would be too many. */
    private boolean tryCreatePlanes() {
        List<IntArrayList> sumPlanes = new ArrayList<>(List.of(new IntArrayList()));
        List<FoldOperand> extremes = new ArrayList<>();
        IntArrayList rowCountTotals = new IntArrayList();
        for (int index = 0; index < operands.size(); index++) {
            int width = requiredBits[index] + HEADROOM_BITS;
            if (operands.get(index).fold.isExtreme()) {
                extremes.add(operands.get(index));
            } else if (requiredBits[index] == NO_FIELD) {
                rowCountTotals.addAll(operands.get(index).totalIndexes);
            } else if (width > WordPlane.FIELD_BITS) {
                return false;
            } else {
                if (sumPlanes.stream().noneMatch(plane -> countFreeBits(plane) >= width)) {
                    sumPlanes.add(new IntArrayList());
                }
                sumPlanes.stream()
                        .filter(plane -> countFreeBits(plane) >= width)
                        .findFirst()
                        .orElseThrow()
                        .add(index);
            }
        }
        int planeCount = sumPlanes.size() + extremes.size();
        if (planeCount > MAX_ACTIVE_PLANE_COUNT || planes.size() + planeCount > MAX_PLANE_COUNT) {
            return false;
        }
        activePlanes = new ArrayList<>();
        for (IntArrayList operandIndexes : sumPlanes) {
            activePlanes.add(
                    createSumPlane(operandIndexes, activePlanes.isEmpty() ? rowCountTotals.toIntArray() : new int[0]));
        }
        for (FoldOperand operand : extremes) {
            WordField field =
                    new WordField(operand.fold, 0, Long.SIZE, operand.base, operand.totalIndexes.toIntArray());
            activePlanes.add(new ActivePlane(new WordPlane(List.of(field), false, slotBits), List.of(operand)));
        }
        activePlanes.forEach(active -> planes.add(active.plane));
        return true;
    }

    /** The sums share the free bits, so that greater values rarely need new planes. */
    private ActivePlane createSumPlane(IntArrayList operandIndexes, int[] rowCountTotals) {
        List<FoldOperand> planeOperands =
                operandIndexes.intStream().mapToObj(operands::get).toList();
        long sumCount = planeOperands.stream()
                .filter(operand -> operand.fold == StateFold.SUM)
                .count();
        int spareBits = (int) (countFreeBits(operandIndexes) / Math.max(1, sumCount));
        List<WordField> fields = new ArrayList<>();
        int shift = 0;
        for (int index : operandIndexes.toIntArray()) {
            FoldOperand operand = operands.get(index);
            fieldBits[index] = requiredBits[index] + (operand.fold == StateFold.SUM ? spareBits : 0);
            int width = fieldBits[index] + HEADROOM_BITS;
            fields.add(new WordField(operand.fold, shift, width, 0, operand.totalIndexes.toIntArray()));
            shift += width;
        }
        fields.add(new WordField(StateFold.COUNT, WordPlane.COUNT_SHIFT, HEADROOM_BITS, 0, rowCountTotals));
        return new ActivePlane(new WordPlane(fields, activePlanes.isEmpty(), slotBits), planeOperands);
    }

    private int countFreeBits(IntArrayList operandIndexes) {
        return WordPlane.FIELD_BITS
                - operandIndexes
                        .intStream()
                        .map(index -> requiredBits[index] + HEADROOM_BITS)
                        .sum();
    }
}
