package io.nyala.external.iceberg;

import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.parquet.ByteRange;
import java.util.Map;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Gives Iceberg's library read access to metadata files, so external-locations also limits the paths inside them. */
@SuppressWarnings("serial")
record StoreFileIo(ObjectStores stores) implements FileIO {
    private static final int MAX_FILE_BYTES = 256 << 20;

    private record LazyFile(ObjectStores stores, String location) implements InputFile {
        @Override
        public long getLength() {
            return stores.getObject(ObjectUrl.parseUrl(location)).sizeBytes();
        }

        @Override
        public SeekableInputStream newStream() {
            return new InMemoryInputFile(location, readFile(stores, ObjectUrl.parseUrl(location))).newStream();
        }

        @Override
        public boolean exists() {
            return stores.findObject(ObjectUrl.parseUrl(location)).isPresent();
        }
    }

    static byte[] readFile(ObjectStores stores, ObjectUrl url) {
        ObjectInfo object = stores.getObject(url);
        if (object.sizeBytes() > Math.min(MAX_FILE_BYTES, HeapBudget.EXTERNAL_REFRESH.getLimitBytes() / 4)) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "Iceberg metadata file \"%s\" is too large, with %d bytes".formatted(url, object.sizeBytes()));
        }
        return stores.readBytes(object, new ByteRange(0, object.sizeBytes()));
    }

    @Override
    public InputFile newInputFile(String path) {
        return new LazyFile(stores, path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        throw new UnsupportedOperationException("external tables are read-only");
    }

    @Override
    public void deleteFile(String path) {
        throw new UnsupportedOperationException("external tables are read-only");
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }
}
