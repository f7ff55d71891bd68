package io.nyala.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.ScanFile;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanFileCodecTest {
    private static final List<ScanFile> FILES = List.of(
            new DataFile(-1, 1L << 40, 1L << 33, -7, 5, 6, Arrays.asList(7L, null)),
            new DataFile(2, 3, 0, 4, 0, 0, List.of()));

    @Test
    void roundTripsFiles() {
        assertThat(ScanFileCodec.decodeFiles(ScanFileCodec.encodeFiles(FILES))).isEqualTo(FILES);
    }

    @Test
    void roundTripsFilePart() {
        List<ScanFile> parts = List.of(new FilePart(FILES.getFirst().getDataFile(), 1L << 32, 1L << 33));

        assertThat(ScanFileCodec.decodeFiles(ScanFileCodec.encodeFiles(parts))).isEqualTo(parts);
    }

    @Test
    void rejectsUnknownTag() {
        ByteString bytes = ScanFileCodec.encodeFiles(FILES).concat(ByteString.copyFrom(new byte[] {99}));
        assertThatThrownBy(() -> ScanFileCodec.decodeFiles(bytes)).hasMessageContaining("unknown scan file tag 99");
    }

    @Test
    void rejectsTruncatedList() {
        ByteString bytes = ScanFileCodec.encodeFiles(FILES).substring(0, 5);
        assertThatThrownBy(() -> ScanFileCodec.decodeFiles(bytes)).hasMessageContaining("malformed file list");
    }
}
