package io.nyala.parquet.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.nyala.common.SqlState;
import io.nyala.parquet.read.PageDecompressor.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process loads the library only once, so the test starts one of its own. */
class ZstdLoadingTest {
    private static final byte[] PAGE = "a page".getBytes(UTF_8);

    @Test
    void decompressesOnceTheTemporaryDirectoryWorksAgain(@TempDir Path root) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + root.resolve("missing"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Reader.class.getName(),
                        HexFormat.of().formatHex(Zstd.compress(PAGE)))
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    static final class Reader {
        private Reader() {}

        public static void main(String[] arguments) throws IOException {
            byte[] compressed = HexFormat.of().parseHex(arguments[0]);
            assertThatThrownBy(() -> decompressPage(compressed))
                    .hasFieldOrPropertyWithValue("sqlState", SqlState.IO_ERROR);

            Files.createDirectory(Path.of(System.getProperty("java.io.tmpdir")));

            assertThat(decompressPage(compressed)).isEqualTo(PAGE);
        }

        private static byte[] decompressPage(byte[] compressed) {
            byte[] page = new byte[PAGE.length];
            PageDecompressor.decompressPage(
                    CompressionCodec.ZSTD,
                    new Range(compressed, 0, compressed.length),
                    new Range(page, 0, page.length));
            return page;
        }
    }
}
