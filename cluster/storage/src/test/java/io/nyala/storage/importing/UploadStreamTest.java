package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetInput;
import io.nyala.storage.local.UploadFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadStreamTest {
    private static final UploadStream.Entry ENTRY = new UploadStream.Entry("STDIN", UploadStream.UNTIL_END, List.of());

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 65_536, 65_537, 131_072, 131_073, 300_000})
    void returnsTheBytesOfTheEntryAndLeavesTheRest(int length) throws IOException {
        byte[] content = new byte[length + 1];
        new Random(length).nextBytes(content);
        InputStream source = new ByteArrayInputStream(content);
        try (ParquetInput file =
                UploadStream.spoolFile(source, new UploadStream.Entry("a", length, List.of()), this::spoolUpload)) {
            assertThat(file.getSizeBytes()).isEqualTo(length);
            file.loadWindow(new ByteWindow(), 0, length);
            assertThat(source.available()).isOne();
        }
    }

    /** FileChannel.transferFrom ignores an error of either side once it has copied a byte. */
    @Test
    void reportsAnErrorAfterTheFirstBytes() {
        assertThatThrownBy(() -> UploadStream.spoolFile(createFailingOnce(), ENTRY, this::spoolUpload))
                .hasMessage("Input/output error");
    }

    @SuppressWarnings("InputStreamSlowMultibyteRead") // The stream has 20,000 bytes.
    private static InputStream createFailingOnce() {
        return new InputStream() {
            private int readCount;

            @Override
            public int read() throws IOException {
                if (++readCount > 10_000 && readCount <= 10_002) {
                    throw new IOException("Input/output error");
                }
                return readCount > 20_000 ? -1 : 0;
            }
        };
    }

    private ParquetInput spoolUpload(InputStream source, long maxBytes) throws IOException {
        return UploadFiles.spoolFile(source, maxBytes, directory.resolve("a"));
    }
}
