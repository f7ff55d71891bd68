package io.nyala.function.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

class IntegerSetTest {
    @Test
    void encodingAndUnionEqualThoseOfTheLibrary() throws IOException {
        Random random = new Random(1);
        Roaring64NavigableMap expectedUnion = new Roaring64NavigableMap();
        IntegerSet union = new IntegerSet();
        for (long bound : new long[] {1, 100, 70_000, 10_000_000, 1L << 34, Long.MAX_VALUE}) {
            Roaring64NavigableMap expected = new Roaring64NavigableMap();
            IntegerSet set = new IntegerSet();
            LongStream.concat(random.longs(20_000, -bound, bound), LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE))
                    .forEach(value -> {
                        expected.addLong(value);
                        set.addValue(value);
                    });
            ByteString.Output expectedBytes = ByteString.newOutput();
            expected.serializePortable(new DataOutputStream(expectedBytes));
            assertThat(set.encodeSet().toByteArray())
                    .isEqualTo(expectedBytes.toByteString().toByteArray());

            expectedUnion.or(expected);
            union.addEncodedSet(set.encodeSet().asReadOnlyByteBuffer());
            assertThat(union.getValueCount()).isEqualTo(expectedUnion.getLongCardinality());
        }
    }
}
