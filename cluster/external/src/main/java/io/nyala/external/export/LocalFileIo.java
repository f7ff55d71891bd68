package io.nyala.external.export;

import io.nyala.external.store.ObjectUrl;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.Files;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Gives Iceberg's library access to local files, for which it would otherwise need Hadoop. */
@SuppressWarnings("serial")
public final class LocalFileIo implements FileIO {
    static Path getPath(String location) {
        return Path.of("/", ObjectUrl.parseUrl(location).key());
    }

    @Override
    public InputFile newInputFile(String location) {
        return Files.localInput(getPath(location).toFile());
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return Files.localOutput(getPath(location).toFile());
    }

    @Override
    public void deleteFile(String location) {
        getPath(location).toFile().delete();
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }
}
