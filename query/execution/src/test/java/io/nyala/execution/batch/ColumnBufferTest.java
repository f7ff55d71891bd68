package io.nyala.execution.batch;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.vector.type.DataType;
import org.junit.jupiter.api.Test;

class ColumnBufferTest {
    @Test
    void rejectsAConstantInAColumnThatMayHoldDictionaryIds() {
        ColumnBuffer buffer = new ColumnBuffer(DataType.TEXT, 4, () -> 0);

        assertThatThrownBy(() -> buffer.appendConstant(7, 1)).hasMessageContaining("needs an integer type");
    }
}
