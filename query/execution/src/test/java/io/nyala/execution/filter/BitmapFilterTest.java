package io.nyala.execution.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BitmapFilterTest {
    private static final int CLUSTER_SIZE = 10_000;
    private static final int PROBE_ROW_COUNT = 50;

    /** The keys form three clusters, and a batch of probes lies inside one, at its edge, or in several. */
    @ParameterizedTest
    @CsvSource({"0, 10000", "-5000, 1000000", "-9223372036854775808, 1000000", "9223372036852765807, 1000000"})
    void selectsExactlyTheKeys(long minimum, long clusterDistance) {
        SplittableRandom random = new SplittableRandom(1);
        long[] keys = random.longs(3000, 0, CLUSTER_SIZE)
                .map(offset -> minimum + offset % 3 * clusterDistance + offset)
                .toArray();
        LongVector keyVector = new LongVector(keys, null, keys.length);
        LongRange range = LongRange.of(keyVector, keys.length);
        KeyBitmap bitmap =
                KeyBitmap.allocateBitmap(List.of(keyVector), keys.length, range, Long.MAX_VALUE, createReservation());
        bitmap.addValues(keyVector, 0, keys.length, false);
        LongSet keySet = new LongOpenHashSet(keys);
        for (long center : keys) {
            long radius = 1L << random.nextInt(22);
            long[] probes = random.longs(PROBE_ROW_COUNT, -radius, radius)
                    .map(offset -> center + offset)
                    .toArray();
            probes[0] = center;
            probes[PROBE_ROW_COUNT - 1] = random.nextBoolean() ? center : keys[random.nextInt(keys.length)];
            assertSelectsKeys(new BitmapFilter(bitmap, range), keySet, probes);
            Arrays.sort(probes);
            assertSelectsKeys(new BitmapFilter(bitmap, range), keySet, probes);
            long[] serialProbes = LongStream.range(0, 1 + random.nextInt(3000))
                    .map(offset -> center - 100 + offset)
                    .toArray();
            serialProbes[serialProbes.length / 2] += random.nextInt(2);
            assertSelectsKeys(new BitmapFilter(bitmap, range), keySet, serialProbes);
        }
    }

    @Test
    void limitsASparseBitmapToTheSpareBytes() {
        long[] keys = LongStream.range(0, 1000).map(index -> index * 8000).toArray();
        LongVector keyVector = new LongVector(keys, null, keys.length);
        LongRange range = LongRange.of(keyVector, keys.length);
        MemoryReservation reservation = createReservation();

        assertThat(KeyBitmap.allocateBitmap(List.of(keyVector), keys.length, range, 500_000, reservation))
                .isNull();
        assertThat(reservation.getBytes()).isZero();
        assertThat(KeyBitmap.allocateBitmap(List.of(keyVector), keys.length, range, 1_000_000, reservation))
                .isNotNull();
        assertThat(reservation.getBytes()).isEqualTo(range.getSize() / Byte.SIZE);
    }

    private static MemoryReservation createReservation() {
        return new MemoryPool(1 << 24).createSharedReservation("bitmap", () -> CompletableFuture.completedFuture(null));
    }

    private static void assertSelectsKeys(BitmapFilter filter, LongSet keySet, long[] probes) {
        int[] rows = RowRanges.getRange(0, probes.length);
        int selectedCount = filter.filterRows(new LongVector(probes, null, probes.length), rows, probes.length, rows);
        assertThat(Arrays.copyOf(rows, selectedCount))
                .isEqualTo(IntStream.range(0, probes.length)
                        .filter(row -> keySet.contains(probes[row]))
                        .toArray());
    }
}
