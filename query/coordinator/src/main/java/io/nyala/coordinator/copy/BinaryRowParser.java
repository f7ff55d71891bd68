package io.nyala.coordinator.copy;

import io.nyala.vector.BytesVectorBuilder;
import java.io.IOException;
import java.util.Arrays;

/** Parses COPY's binary format. */
final class BinaryRowParser implements RowParser {
    static final byte[] SIGNATURE = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', (byte) 0xFF, '\r', '\n', 0};

    private final InputBuffer input;
    private long rowNumber;

    BinaryRowParser(InputBuffer input) {
        this.input = input;
    }

    @Override
    public boolean parseRow(BytesVectorBuilder[] fields) throws IOException {
        if (rowNumber++ == 0) {
            parseHeader();
        }
        if (!input.ensureBytes(1)) {
            return false;
        }
        int fieldCount = readInteger(2);
        if (fieldCount == -1) {
            if (input.ensureBytes(1)) {
                throw RowParser.createFormatError("received copy data after EOF marker");
            }
            return false;
        }
        if (fieldCount != fields.length) {
            throw RowParser.createFormatError(
                    "row field count is %d, expected %d".formatted(fieldCount, fields.length));
        }
        long rowBytes = 0;
        for (BytesVectorBuilder field : fields) {
            int length = readInteger(4);
            rowBytes += length;
            if (rowBytes > MAX_ROW_BYTES) {
                throw RowParser.createSizeError();
            }
            if (length == -1) {
                field.appendNull();
            } else {
                int start = consumeBytes(length);
                field.appendBytes(input.bytes, start, length);
            }
        }
        return true;
    }

    @Override
    public long getLineNumber() {
        return rowNumber;
    }

    private void parseHeader() throws IOException {
        int start = consumeBytes(SIGNATURE.length);
        if (!Arrays.equals(input.bytes, start, start + SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
            throw RowParser.createFormatError("COPY file signature not recognized");
        }
        if (readInteger(4) >>> 16 != 0) {
            throw RowParser.createFormatError("unrecognized critical flags in COPY file header");
        }
        consumeBytes(readInteger(4));
    }

    private int readInteger(int byteCount) throws IOException {
        int start = consumeBytes(byteCount);
        int value = input.bytes[start];
        for (int index = 1; index < byteCount; index++) {
            value = value << 8 | (input.bytes[start + index] & 0xFF);
        }
        return value;
    }

    /** Returns the offset of the consumed bytes in the input's array. */
    private int consumeBytes(int byteCount) throws IOException {
        if (byteCount < 0) {
            throw RowParser.createFormatError("invalid field size " + byteCount);
        }
        if (!input.ensureBytes(byteCount)) {
            throw RowParser.createFormatError("unexpected EOF in COPY data");
        }
        input.position += byteCount;
        return input.position - byteCount;
    }
}
