package io.nyala.coordinator.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinaryNumericTest {
    @ParameterizedTest
    @CsvSource({
        "0.00, 0000000000000002",
        "10000, 00010001000000000001",
        "-0.05, 0001ffff4000000201f4",
        "12345.678, 0003000100000003000109291a7c",
        "0.00000001, 0001fffe000000080001"
    })
    void matchesTheEncodingOfPostgresql(BigDecimal value, String expectedHex) {
        OutputBuffer output = new OutputBuffer();

        BinaryNumeric.writeNumeric(value, output);

        assertThat(HexFormat.of().formatHex(output.getArray(), 0, output.getLength()))
                .isEqualTo(expectedHex);
        assertThat(BinaryNumeric.readNumeric(ByteBuffer.wrap(output.getArray())))
                .isEqualTo(value);
    }
}
