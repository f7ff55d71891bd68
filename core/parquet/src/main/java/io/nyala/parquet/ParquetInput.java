package io.nyala.parquet;

/** Random access to the bytes of one file. Failures are NyalaExceptions. */
public interface ParquetInput extends AutoCloseable {
    long getSizeBytes();

    /** Makes window cover at least length bytes from position, all of which are within the file. */
    void loadWindow(ByteWindow window, long position, int length);

    @Override
    void close();
}
