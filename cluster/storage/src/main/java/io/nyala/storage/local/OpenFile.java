package io.nyala.storage.local;

import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.ParquetFooter;

/** A data file whose input returns only bytes that match the file's checksum. */
public record OpenFile(ParquetInput input, ParquetFooter footer) implements AutoCloseable {
    @Override
    public void close() {
        input.close();
    }
}
