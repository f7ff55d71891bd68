package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.external.cache.ExternalFiles;
import io.nyala.external.store.ConnectionsFile;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.OpenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Downloads into the cache of a worker with two disks, before any probe has found their faults. */
class ExternalCacheDiskTest {
    private static final int FILE_COUNT = 6;

    private Path directory;
    private ExternalFiles files;

    @BeforeEach
    void openCache(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        DiskSet disks =
                DiskSet.openDisks("worker-1", List.of(directory.resolve("disk1"), directory.resolve("disk2")), 0);
        ObjectStores stores = new ObjectStores(ObjectUrl.parseUrls("file://" + directory), new ConnectionsFile(null));
        files = new ExternalFiles(stores, disks, 1 << 20);
    }

    @Test
    void downloadMovesToAnotherDiskAfterAWriteError() throws Exception {
        makeCacheUnwritable("disk1");
        for (int rowCount = 1; rowCount <= FILE_COUNT; rowCount++) {
            assertThat(downloadRowCount(rowCount)).isEqualTo(rowCount);
        }
    }

    @Test
    void downloadFailsIfNoDiskIsWritable() throws Exception {
        makeCacheUnwritable("disk1");
        makeCacheUnwritable("disk2");
        assertThatThrownBy(() -> downloadRowCount(1))
                .isInstanceOf(NyalaException.class)
                .hasMessageContaining("could not write to the cache of external files");
    }

    /** No directory can be created below a dangling symbolic link, even by root. */
    private void makeCacheUnwritable(String diskName) throws IOException {
        Files.createSymbolicLink(directory.resolve(diskName).resolve("external-cache"), directory.resolve("missing"));
    }

    /** Creates an external file of rowCount rows, and returns the count in its cached footer. */
    private long downloadRowCount(int rowCount) throws Exception {
        Path path = LakeTestBase.writeParquet(
                directory.resolve("lake/" + rowCount + ".parquet"), "SELECT * FROM range(" + rowCount + ")");
        try (OpenFile file = files.openObject(files.getStores().getObject(ObjectUrl.parseUrl("file://" + path)))) {
            return file.footer().getRowCount();
        }
    }
}
