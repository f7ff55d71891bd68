package io.nyala.parquet.read;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileColumn.Leaf;
import io.nyala.parquet.footer.FileColumn.Repeated;
import io.nyala.parquet.footer.FileColumn.Struct;
import io.nyala.parquet.footer.FileColumn.Supported;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Selection;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assembles structs, lists and maps from the entries of their leaves, with one pass over the levels per container. A
 * slot is one row of a vector in the result. It reads all rows from the first selected one to the last.
 */
final class NestedChunkReader implements ChunkReader {
    /** Builds the vector of one part of the column from the loaded entries. */
    private interface Assembler {
        FlatVector assembleVector(int slotCount);
    }

    /** An entry starts a slot if its repetition level is at most the first level and its definition level at least the second. */
    private record SlotLevels(int repetitionLevel, int definitionLevel) {
        /** Returns 1 or 0. */
        int countStart(int entryRepetitionLevel, int entryDefinitionLevel) {
            return ~((repetitionLevel - entryRepetitionLevel) | (entryDefinitionLevel - definitionLevel)) >>> 31;
        }
    }

    private static final String LEVEL_MISMATCH = "the levels of a nested column contradict each other";

    private final List<EntryReader> entryReaders = new ArrayList<>();
    private final boolean requiresExactValues;
    private final int leafCount;
    private final ByteWindow sharedWindow = new ByteWindow();
    private final Assembler root;

    /** @param requiresExactValues as in ColumnReader; also has the levels of all fields of a struct compared */
    NestedChunkReader(Supported column, DataType type, boolean requiresExactValues) {
        this.requiresExactValues = requiresExactValues;
        leafCount = type.countLeaves();
        root = createAssembler(column, type, new SlotLevels(0, 0));
    }

    List<LeafReader> listLeaves() {
        return entryReaders.stream().map(reader -> reader.leaf).toList();
    }

    void openRowGroup(ParquetInput input, RowGroup rowGroup, boolean verifiesCrc, boolean seeksPages) {
        sharedWindow.clearRange();
        for (EntryReader reader : entryReaders) {
            reader.leaf.openPages(input, rowGroup, verifiesCrc, seeksPages);
            reader.resetPosition(0);
        }
    }

    @Override
    public void rewindToCheckpoint() {
        entryReaders.forEach(
                reader -> reader.resetPosition(reader.leaf.getPages().rewindToCheckpoint()));
    }

    long getRetainedBytes() {
        return sharedWindow.getCapacity()
                + entryReaders.stream().mapToLong(EntryReader::getRetainedBytes).sum();
    }

    @Override
    public Vector readRows(int firstRow, Selection selection) {
        int[] selectedRows = selection.getRows();
        int selectedCount = selection.getSize();
        int rowCount = selectedRows[selectedCount - 1] - selectedRows[0] + 1;
        for (EntryReader reader : entryReaders) {
            reader.leaf.getPages().setRetryRow(firstRow);
            reader.readRows(firstRow + selectedRows[0], rowCount);
        }
        FlatVector vector = root.assembleVector(rowCount);
        if (selectedCount == rowCount) {
            return vector;
        }
        int[] rows = new int[selectedCount];
        Arrays.setAll(rows, index -> selectedRows[index] - selectedRows[0]);
        return vector.gatherRows(rows, selectedCount);
    }

    private Assembler createAssembler(Supported column, DataType type, SlotLevels slots) {
        int firstReaderIndex = entryReaders.size();
        if (column instanceof Struct struct) {
            List<Assembler> fields = new ArrayList<>();
            for (int index = 0; index < type.children().size(); index++) {
                fields.add(
                        createAssembler(struct.selectField(type.getFieldName(index)), type.getChildType(index), slots));
            }
            List<EntryReader> readers = getLevelSources(column, firstReaderIndex);
            return slotCount -> {
                if (requiresExactValues) {
                    checkEqualShapes(readers, slots.repetitionLevel, struct.presentLevel());
                }
                FlatVector[] vectors = new FlatVector[fields.size()];
                Arrays.setAll(vectors, index -> fields.get(index).assembleVector(slotCount));
                return new StructVector(
                        vectors, findNulls(readers.getFirst(), slots, struct.presentLevel(), slotCount), slotCount);
            };
        } else if (column instanceof Repeated list) {
            SlotLevels elementSlots = new SlotLevels(slots.repetitionLevel + 1, list.presentLevel() + 1);
            Assembler elements = createAssembler(list.element(), type.getElementType(), elementSlots);
            EntryReader reader = getLevelSources(column, firstReaderIndex).getFirst();
            return slotCount -> assembleLists(reader, slots, elementSlots, elements, slotCount);
        } else if (column.isAlwaysNull()) {
            return slotCount -> ConstantVector.of(type, null, slotCount).toFlat();
        } else if (column instanceof FileColumn.Absent absent) {
            EntryReader reader = getLevelSources(column, firstReaderIndex).getFirst();
            return slotCount -> ConstantVector.of(type, absent.value(), slotCount)
                    .toFlat()
                    .withNulls(findNulls(reader, slots, absent.presentLevel(), slotCount));
        }
        EntryReader reader = addReader(new LeafReader((Leaf) column, type, requiresExactValues));
        return slotCount -> assembleScalars(reader, slots, slotCount);
    }

    private EntryReader addReader(LeafReader leaf) {
        leaf.buffers.sharedWindow = leafCount > 1 ? sharedWindow : null;
        entryReaders.add(new EntryReader(leaf, leafCount));
        return entryReaders.getLast();
    }

    /** Returns the readers below container, and adds one for its levels if the type uses none of its leaves. */
    private List<EntryReader> getLevelSources(Supported container, int firstReaderIndex) {
        if (entryReaders.size() == firstReaderIndex) {
            Leaf leaf = container.listLeaves().getFirst();
            addReader(new LeafReader(leaf, leaf.getType(), false));
        }
        return List.copyOf(entryReaders.subList(firstReaderIndex, entryReaders.size()));
    }

    private static FlatVector assembleScalars(EntryReader reader, SlotLevels slots, int slotCount) {
        Vector values = reader.takeValues();
        int valueCount = values.size();
        if (valueCount == slotCount) {
            return values.toFlat();
        } else if (valueCount == 0) {
            return ConstantVector.of(reader.leaf.type, null, slotCount).toFlat();
        }
        boolean[] nulls = findNulls(reader, slots, reader.leaf.column.valueLevel(), slotCount);
        if (nulls == null) {
            throw new ParquetFormatException(LEVEL_MISMATCH);
        }
        int[] valueIndexes = new int[slotCount];
        for (int slot = 0, valueIndex = 0; slot < slotCount; slot++) {
            valueIndexes[slot] = Math.min(valueIndex, valueCount - 1);
            valueIndex += nulls[slot] ? 0 : 1;
        }
        return values.gatherRows(valueIndexes, slotCount).toFlat().withNulls(nulls);
    }

    private static ListVector assembleLists(
            EntryReader reader, SlotLevels slots, SlotLevels elementSlots, Assembler elements, int slotCount) {
        int[] repetitionLevels = reader.repetitionLevels;
        int[] definitionLevels = reader.definitionLevels;
        int[] starts = new int[slotCount + 1];
        int slot = 0;
        int elementCount = 0;
        for (int entry = 0, entryCount = reader.entryCount; entry < entryCount; entry++) {
            starts[Math.min(slot, slotCount)] = elementCount;
            slot += slots.countStart(repetitionLevels[entry], definitionLevels[entry]);
            elementCount += elementSlots.countStart(repetitionLevels[entry], definitionLevels[entry]);
        }
        checkFormat(slot == slotCount, LEVEL_MISMATCH);
        starts[slotCount] = elementCount;
        int[] lengths = new int[slotCount];
        for (int index = 0; index < slotCount; index++) {
            lengths[index] = starts[index + 1] - starts[index];
        }
        boolean[] nulls = findNulls(reader, slots, elementSlots.definitionLevel - 1, slotCount);
        return new ListVector(elements.assembleVector(elementCount), starts, lengths, nulls, slotCount);
    }

    /** Returns a mask of the slots whose definition level is below presentLevel, or null if there is none. */
    private static boolean @Nullable [] findNulls(
            EntryReader reader, SlotLevels slots, int presentLevel, int slotCount) {
        if (Math.max(reader.minDefinitionLevel, slots.definitionLevel) >= presentLevel) {
            return null;
        }
        int[] repetitionLevels = reader.repetitionLevels;
        int[] definitionLevels = reader.definitionLevels;
        int entryCount = reader.entryCount;
        int signs = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            signs |= (definitionLevels[entry] - presentLevel) & ~(definitionLevels[entry] - slots.definitionLevel);
        }
        if (signs >= 0) {
            return null;
        }
        boolean[] nulls = new boolean[slotCount + 1];
        int slot = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            nulls[Math.min(slot, slotCount)] = definitionLevels[entry] < presentLevel;
            slot += slots.countStart(repetitionLevels[entry], definitionLevels[entry]);
        }
        checkFormat(slot == slotCount, LEVEL_MISMATCH);
        return nulls;
    }

    /** A query takes the shape of a struct from whichever field it reads, so all fields must agree on it. */
    private static void checkEqualShapes(List<EntryReader> readers, int repetitionLevel, int presentLevel) {
        EntryReader first = readers.getFirst();
        for (EntryReader other : readers.subList(1, readers.size())) {
            int entry = findOuterEntry(first, 0, repetitionLevel);
            int otherEntry = findOuterEntry(other, 0, repetitionLevel);
            while (entry < first.entryCount && otherEntry < other.entryCount) {
                checkFormat(
                        first.repetitionLevels[entry] == other.repetitionLevels[otherEntry]
                                && Math.min(first.definitionLevels[entry], presentLevel)
                                        == Math.min(other.definitionLevels[otherEntry], presentLevel),
                        LEVEL_MISMATCH);
                entry = findOuterEntry(first, entry + 1, repetitionLevel);
                otherEntry = findOuterEntry(other, otherEntry + 1, repetitionLevel);
            }
            checkFormat(entry == first.entryCount && otherEntry == other.entryCount, LEVEL_MISMATCH);
        }
    }

    /** Skips the entries from firstEntry that continue a list deeper than repetitionLevel. */
    private static int findOuterEntry(EntryReader reader, int firstEntry, int repetitionLevel) {
        int entry = firstEntry;
        while (entry < reader.entryCount && reader.repetitionLevels[entry] > repetitionLevel) {
            entry++;
        }
        return entry;
    }
}
