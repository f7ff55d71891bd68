package io.nyala.execution.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.Batch;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import org.junit.jupiter.api.Test;

class InputUseTest {
    @Test
    void reportsCopyOnlyIfNoArrayOfNumbersIsShared() {
        LongVector numbers = new LongVector(new long[] {5, 6}, null, 2);
        Batch flat = new Batch(new Vector[] {numbers}, 2);
        Batch encoded = new Batch(new Vector[] {new DictionaryVector(numbers, new int[] {1, 0}, 2)}, 2);
        assertThat(InputUse.ofKeptRows(flat, flat)).isEqualTo(InputUse.RETAINED);
        assertThat(InputUse.ofKeptRows(flat, flat.sliceRows(0, 1))).isEqualTo(InputUse.COPIED);
        assertThat(InputUse.ofKeptRows(encoded, encoded.sliceRows(0, 1))).isEqualTo(InputUse.RETAINED);
        assertThat(InputUse.ofKeptRows(encoded, encoded.sliceRows(0, 0))).isEqualTo(InputUse.COPIED);
    }
}
