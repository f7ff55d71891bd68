package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.BytesVector;
import io.nyala.vector.LittleEndian;
import io.nyala.vector.RowRanges;

/** PLAIN values of BYTE_ARRAY, each of which follows its length, or of a fixed length. Copies no bytes. */
final class PlainBytesDecoder implements ValueDecoder {
    static final int VARIABLE_LENGTH = -1;

    private final ByteCursor input;
    private final int fixedLength;

    PlainBytesDecoder(ByteCursor input, int fixedLength) {
        this.input = input;
        this.fixedLength = fixedLength;
    }

    @Override
    public BytesVector readValues(int count) {
        if (fixedLength != VARIABLE_LENGTH) {
            return readSelectedValues(count, RowRanges.getSequence(count), count);
        }
        int[] starts = new int[count];
        int[] lengths = new int[count];
        byte[] bytes = input.bytes;
        int position = input.position;
        for (int index = 0; index < count; index++) {
            int length = readLength(position);
            starts[index] = position + Integer.BYTES;
            lengths[index] = length;
            position += Integer.BYTES + length;
        }
        input.skipBytes(position - input.position);
        return new BytesVector(bytes, starts, lengths, null, count);
    }

    @Override
    public BytesVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        int[] starts = new int[selectedCount];
        int[] lengths = new int[selectedCount];
        if (fixedLength != VARIABLE_LENGTH) {
            int start = input.skipBytes((long) count * fixedLength);
            for (int index = 0; index < selectedCount; index++) {
                starts[index] = start + indexes[index] * fixedLength;
                lengths[index] = fixedLength;
            }
        } else if (selectedCount > count / 4) {
            return readValues(count).gatherRows(indexes, selectedCount);
        } else {
            int valueIndex = 0;
            for (int index = 0; index < selectedCount; index++) {
                skipValues(indexes[index] - valueIndex);
                valueIndex = indexes[index];
                starts[index] = input.position + Integer.BYTES;
                lengths[index] = readLength(input.position);
            }
            skipValues(count - valueIndex);
        }
        return new BytesVector(input.bytes, starts, lengths, null, selectedCount);
    }

    @Override
    public void skipValues(int count) {
        if (fixedLength != VARIABLE_LENGTH) {
            input.skipBytes((long) count * fixedLength);
            return;
        }
        int position = input.position;
        for (int index = 0; index < count; index++) {
            position += Integer.BYTES + readLength(position);
        }
        input.skipBytes(position - input.position);
    }

    private int readLength(int position) {
        input.produceBytes(position + Integer.BYTES);
        int length = LittleEndian.getInt(input.bytes, position);
        checkFormat(length >= 0 && length <= input.end - position - Integer.BYTES, "a value extends past its page");
        return length;
    }
}
