package io.nyala.metadata.manifest;

import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.AttributeColumn;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** An attribute column: packed values, followed by a bitmap of the files that have one unless all do. */
record PackedAttribute(int tag, PackedColumn packed, long range, boolean isComplete, int fileCount)
        implements AttributeColumn {
    /** The header has the tag with the completeness in its lowest bit, the base, the width, and the range unless it is 0. */
    static void writeAttribute(int tag, ManifestColumns.Attribute attribute, BinaryWriter header, ByteBuffer body) {
        long[] values = attribute.values();
        BitSet presentIndexes = attribute.presentIndexes();
        boolean isComplete = presentIndexes.cardinality() == values.length;
        long presentValue = values[presentIndexes.nextSetBit(0)];
        long minimum = presentValue;
        for (int index = 0; index < values.length; index++) {
            values[index] = isComplete || presentIndexes.get(index) ? values[index] : presentValue;
            minimum = Math.min(minimum, values[index]);
        }
        header.writeFields(tag << 1 | (isComplete ? 1 : 0));
        long maximum = PackedColumn.writeColumn(values, header, body);
        if (maximum != minimum) {
            header.writeFields(maximum - minimum);
        }
        if (!isComplete) {
            body.put(Arrays.copyOf(presentIndexes.toByteArray(), Math.ceilDiv(values.length, Byte.SIZE)));
        }
    }

    static PackedAttribute readAttribute(BinaryReader header, ManifestContent content, int offset, int fileCount) {
        int flaggedTag = header.readInt();
        PackedColumn packed = new PackedColumn(content, offset, header.readLong(), header.readInt());
        return new PackedAttribute(
                flaggedTag >>> 1,
                packed,
                packed.width() == 0 ? 0 : header.readLong(),
                (flaggedTag & 1) != 0,
                fileCount);
    }

    @Override
    public long getMinimum() {
        return packed.base();
    }

    @Override
    public long getMaximum() {
        return packed.base() + range;
    }

    @Override
    public long findMinimum(int firstIndex, int endIndex) {
        long minimum = Long.MAX_VALUE;
        for (int index = firstIndex; index < endIndex; index++) {
            minimum = Math.min(minimum, packed.getValue(index));
        }
        return minimum;
    }

    @Override
    public long findMaximum(int firstIndex, int endIndex) {
        long maximum = Long.MIN_VALUE;
        for (int index = firstIndex; index < endIndex; index++) {
            maximum = Math.max(maximum, packed.getValue(index));
        }
        return maximum;
    }

    @Override
    public boolean hasValue(int fileIndex) {
        return isComplete
                || (packed.content().getBuffer().get(getBitmapOffset() + fileIndex / Byte.SIZE)
                                        >> (fileIndex % Byte.SIZE)
                                & 1)
                        != 0;
    }

    @Override
    public long getValue(int fileIndex) {
        return packed.getValue(fileIndex);
    }

    int getEndOffset() {
        return getBitmapOffset() + (isComplete ? 0 : Math.ceilDiv(fileCount, Byte.SIZE));
    }

    ManifestColumns.Attribute selectValues(int[] fileIndexes) {
        BitSet presentIndexes = new BitSet(fileIndexes.length);
        presentIndexes.set(0, fileIndexes.length);
        for (int index = 0; !isComplete && index < fileIndexes.length; index++) {
            presentIndexes.set(index, hasValue(fileIndexes[index]));
        }
        return new ManifestColumns.Attribute(packed.getValues(fileIndexes), presentIndexes);
    }

    private int getBitmapOffset() {
        return packed.offset() + packed.width() * fileCount;
    }
}
