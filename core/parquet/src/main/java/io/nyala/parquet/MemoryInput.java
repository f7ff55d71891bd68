package io.nyala.parquet;

/** A file that has been read completely. */
public record MemoryInput(byte[] content) implements ParquetInput {
    @Override
    public long getSizeBytes() {
        return content.length;
    }

    @Override
    public void loadWindow(ByteWindow window, long position, int length) {
        window.wrapFile(content);
    }

    @Override
    public void close() {}
}
