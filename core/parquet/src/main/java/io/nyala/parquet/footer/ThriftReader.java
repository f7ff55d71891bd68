package io.nyala.parquet.footer;

import io.nyala.parquet.ParquetFormatException;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/** Parses Thrift structures from an array. No string or list may claim to be longer than the input. */
public final class ThriftReader extends TTransport {
    private final byte[] bytes;
    private final int end;
    private int position;

    private ThriftReader(byte[] bytes, int start, int length) {
        this.bytes = bytes;
        this.position = start;
        this.end = start + length;
    }

    /** Fills structure from the start of the range, and returns how many bytes it occupies. */
    public static int parseStructure(TBase<?, ?> structure, byte[] bytes, int start, int length) {
        ThriftReader reader = new ThriftReader(bytes, start, length);
        try {
            structure.read(new TCompactProtocol(reader, length, length));
        } catch (TException | RuntimeException | StackOverflowError e) {
            throw new ParquetFormatException("malformed " + structure.getClass().getSimpleName() + " structure", e);
        }
        return reader.position - start;
    }

    @Override
    public int read(byte[] target, int targetStart, int length) throws TTransportException {
        checkReadBytesAvailable(length);
        System.arraycopy(bytes, position, target, targetStart, length);
        position += length;
        return length;
    }

    @Override
    public void checkReadBytesAvailable(long byteCount) throws TTransportException {
        if (byteCount > end - position) {
            throw new TTransportException(TTransportException.END_OF_FILE);
        }
    }

    @Override
    public byte[] getBuffer() {
        return bytes;
    }

    @Override
    public int getBufferPosition() {
        return position;
    }

    @Override
    public int getBytesRemainingInBuffer() {
        return end - position;
    }

    @Override
    public void consumeBuffer(int length) {
        position += length;
    }

    @Override
    public TConfiguration getConfiguration() {
        return TConfiguration.DEFAULT;
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void write(byte[] source, int start, int length) throws TTransportException {
        throw new TTransportException("this transport is read-only");
    }

    @Override
    public void open() {}

    @Override
    public void close() {}

    @Override
    public void updateKnownMessageSize(long size) {}

    @Override
    public void resetMessageSizeAndConsumedBytes(long size) {}
}
