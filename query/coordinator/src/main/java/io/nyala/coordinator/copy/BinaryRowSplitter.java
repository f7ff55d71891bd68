package io.nyala.coordinator.copy;

import io.nyala.coordinator.copy.InputBuffer.IncompleteInputException;
import io.nyala.vector.BytesVectorBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Finds and validates the rows of COPY's binary format. A row is stored without its field count. */
final class BinaryRowSplitter implements RowSplitter {
    static final byte[] SIGNATURE = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', (byte) 0xFF, '\r', '\n', 0};

    private final InputBuffer input;
    private final int columnCount;
    private long rowNumber = 1;
    private long completedRowCount;
    private boolean isHeaderParsed;

    BinaryRowSplitter(InputBuffer input, int columnCount) {
        this.input = input;
        this.columnCount = columnCount;
    }

    /** The FieldParser of this format. */
    static void parseFields(byte[] bytes, int start, int end, BytesVectorBuilder[] fields) {
        ByteBuffer row = ByteBuffer.wrap(bytes, start, end - start);
        for (BytesVectorBuilder field : fields) {
            int length = row.getInt();
            if (length == -1) {
                field.appendNull();
            } else {
                field.appendBytes(bytes, row.position(), length);
                row.position(row.position() + length);
            }
        }
    }

    @Override
    public boolean splitRow(BytesVectorBuilder rows) throws IncompleteInputException {
        if (!isHeaderParsed) {
            parseHeader();
            input.markPosition();
            isHeaderParsed = true;
        }
        rowNumber = completedRowCount + 1;
        if (!input.ensureBytes(1)) {
            return false;
        }
        int fieldCount = peekInteger(0, Short.BYTES);
        input.position += Short.BYTES;
        if (fieldCount == -1) {
            if (input.ensureBytes(1)) {
                throw RowSplitter.createFormatError("received copy data after EOF marker");
            }
            return false;
        } else if (fieldCount != columnCount) {
            throw RowSplitter.createFormatError(
                    "row field count is %d, expected %d".formatted(fieldCount, columnCount));
        }
        int rowBytes = 0;
        for (int index = 0; index < fieldCount; index++) {
            int length = peekInteger(rowBytes, Integer.BYTES);
            rowBytes = requireBytes(rowBytes + Integer.BYTES, length == -1 ? 0 : length);
        }
        rows.appendBytes(input.bytes, input.position, rowBytes);
        input.position += rowBytes;
        input.markPosition();
        completedRowCount++;
        return true;
    }

    @Override
    public long getLineNumber() {
        return rowNumber;
    }

    private void parseHeader() throws IncompleteInputException {
        int length = requireBytes(0, SIGNATURE.length);
        if (!Arrays.equals(input.bytes, input.position, input.position + length, SIGNATURE, 0, length)) {
            throw RowSplitter.createFormatError("COPY file signature not recognized");
        } else if (peekInteger(length, Integer.BYTES) >>> 16 != 0) {
            throw RowSplitter.createFormatError("unrecognized critical flags in COPY file header");
        }
        int headerBytes = requireBytes(length + 2 * Integer.BYTES, peekInteger(length + Integer.BYTES, Integer.BYTES));
        input.position += headerBytes;
    }

    /** @param offset from the input's position */
    private int peekInteger(int offset, int byteCount) throws IncompleteInputException {
        requireBytes(offset, byteCount);
        int start = input.position + offset;
        int value = input.bytes[start];
        for (int index = 1; index < byteCount; index++) {
            value = value << 8 | (input.bytes[start + index] & 0xFF);
        }
        return value;
    }

    /** Reads until the input has byteCount bytes from offset after its position, and returns their end. */
    private int requireBytes(int offset, int byteCount) throws IncompleteInputException {
        if (byteCount < 0) {
            throw RowSplitter.createFormatError("invalid field size " + byteCount);
        } else if (byteCount > MAX_ROW_BYTES - offset) {
            throw RowSplitter.createSizeError();
        } else if (!input.ensureBytes(offset + byteCount)) {
            throw RowSplitter.createFormatError("unexpected EOF in COPY data");
        }
        return offset + byteCount;
    }
}
