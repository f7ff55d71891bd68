package io.nyala.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.share.ShareOwner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPoolTest {
    private static final long MEBIBYTE = 1 << 20;

    private final MemoryPool pool = new MemoryPool(100 * MEBIBYTE);
    private final List<String> failedQueries = new ArrayList<>();
    private final QueryMemory first = pool.registerQuery(90 * MEBIBYTE, _ -> failedQueries.add("first"));
    private final QueryMemory second = pool.registerQuery(90 * MEBIBYTE, _ -> failedQueries.add("second"));

    @Test
    void refusedReservationKeepsItsSize() {
        MemoryReservation reservation = first.createReservation("Sort");
        reservation.setBytes(10 * MEBIBYTE);
        assertThatThrownBy(() -> reservation.addBytes(81 * MEBIBYTE))
                .hasMessageContainingAll("in Sort", "limit of 90 MiB");
        assertThat(pool.getReservedBytes()).isEqualTo(10 * MEBIBYTE);
        reservation.close();
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void memoryInFlightCountsTowardGrowthUntilAPermitCoversIt() {
        QueryMemory third = pool.registerQuery(MEBIBYTE, _ -> failedQueries.add("third"));
        new InFlightMemory(first).recordBytes(20 * MEBIBYTE);
        first.markGrown();
        try (InFlightMemory released = new InFlightMemory(second)) {
            released.recordBytes(20 * MEBIBYTE);
        }
        new InFlightMemory(second).recordBytes(20 * MEBIBYTE);
        assertThat(second.getGrowthFuture()).isNotDone();

        new InFlightMemory(third).recordBytes(6 * MEBIBYTE);
        assertThat(third.getGrowthFuture()).isDone();
        assertThat(pool.getReservedBytes()).isZero();
        assertThat(failedQueries).isEmpty();
    }

    @Test
    void smallQueryEvictsTheLargestOnce() {
        MemoryReservation largeReservation = first.createReservation("Sort");
        largeReservation.setBytes(85 * MEBIBYTE);
        second.createReservation("Sort").setBytes(20 * MEBIBYTE);
        second.createReservation("Sort").setBytes(5 * MEBIBYTE);
        assertThat(failedQueries).containsExactly("first");
        assertThatThrownBy(() -> largeReservation.addBytes(MEBIBYTE)).hasMessageContaining("this is the largest");
        first.close();
        largeReservation.close();
        assertThat(pool.getReservedBytes()).isEqualTo(25 * MEBIBYTE);
    }

    @Test
    void largestQueryFailsItself() {
        first.createReservation("Sort").setBytes(30 * MEBIBYTE);
        assertThatThrownBy(() -> second.createReservation("Sort").setBytes(80 * MEBIBYTE))
                .hasMessageContaining("this is the largest");
        assertThat(failedQueries).isEmpty();
    }

    @Test
    void revokesTheLargestHolderAndThrottlesWritersUntilItHasSpilled() {
        CompletableFuture<Void> spillFuture = new CompletableFuture<>();
        MemoryReservation large = first.createRevocableReservation("Sort", () -> spillFuture);
        MemoryReservation small = second.createRevocableReservation("Join", () -> {
            throw new AssertionError("revoking the larger reservation is enough");
        });
        large.setBytes(70 * MEBIBYTE);
        small.setBytes(10 * MEBIBYTE);
        assertThat(second.getRevocationFuture()).isDone();

        second.createReservation("Join").setBytes(40 * MEBIBYTE);
        CompletableFuture<Void> throttle = second.getRevocationFuture();
        assertThat(throttle).isNotDone();
        large.setBytes(0);
        spillFuture.complete(null);

        assertThat(throttle).isDone();
        assertThat(failedQueries).isEmpty();
        assertThat(pool.getPinnedBytes()).isEqualTo(40 * MEBIBYTE);
    }

    @Test
    void failedRevocationFailsOnlyItsQuery() {
        first.createRevocableReservation("Sort", () -> CompletableFuture.failedFuture(new IllegalStateException()))
                .setBytes(120 * MEBIBYTE);
        CompletableFuture<Void> throttle = second.getRevocationFuture();

        assertThat(failedQueries).containsExactly("first");
        first.close();
        assertThat(throttle).isDone();
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void grantsWorkingSetsFromTheMemoryThatIsNotPinned() {
        MemoryReservation table = first.createReservation("Join");
        assertThat(table.tryReserve(80 * MEBIBYTE)).isFalse();
        assertThat(table.tryReserve(40 * MEBIBYTE)).isTrue();
        assertThat(second.createReservation("Sort").reserveUpTo(50 * MEBIBYTE)).isEqualTo(20 * MEBIBYTE);

        table.setBytes(10 * MEBIBYTE);
        assertThat(pool.getReservedBytes()).isEqualTo(60 * MEBIBYTE);
        table.releaseUnusedBytes();
        assertThat(pool.getReservedBytes()).isEqualTo(30 * MEBIBYTE);
    }

    @Test
    void admitsWaitersInArrivalOrderAndSkipsCancelledOnes() {
        MemoryReservation holder = first.createReservation("COPY");
        assertThat(holder.reserveWhenAvailable(50 * MEBIBYTE)).isCompleted();
        CompletableFuture<Void> cancelled = second.createReservation("COPY").reserveWhenAvailable(40 * MEBIBYTE);
        CompletableFuture<Void> small = second.createReservation("COPY").reserveWhenAvailable(MEBIBYTE);
        CompletableFuture<Void> large = second.createReservation("COPY").reserveWhenAvailable(80 * MEBIBYTE);
        assertThat(small).isNotDone();

        cancelled.cancel(false);
        assertThat(small).isCompleted();
        assertThat(large).isNotDone();
        holder.close();

        assertThat(large).isCompleted();
        assertThat(pool.getReservedBytes()).isEqualTo(81 * MEBIBYTE);
        assertThat(first.createReservation("COPY").reserveWhenAvailable(91 * MEBIBYTE))
                .isCompletedExceptionally();
    }

    @Test
    void theRoleThatHoldsTheMostSpillsAlthoughItsQueriesAreSmaller() {
        List<String> revokedNames = new ArrayList<>();
        for (String name : List.of("light", "greedy", "greedy", "greedy", "greedy")) {
            pool.registerQuery(ShareOwner.ofRole(name.length()), Long.MAX_VALUE, _ -> {})
                    .createRevocableReservation("Sort", () -> {
                        revokedNames.add(name);
                        return new CompletableFuture<>();
                    })
                    .setBytes((name.equals("light") ? 30 : 20) * MEBIBYTE);
        }

        assertThat(revokedNames).containsOnly("greedy");
    }

    @Test
    void concurrentQueriesStayWithinTheLimitAndReleaseEverything() {
        try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
            IntStream.range(0, 8)
                    .mapToObj(seed -> CompletableFuture.runAsync(() -> runRandomQueries(seed), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }

        assertThat(pool.getReservedBytes()).isZero();
        assertThat(pool.getUnspillableBytes()).isZero();
        assertThat(first.createReservation("Sort").tryReserve(50 * MEBIBYTE)).isTrue();
    }

    private void runRandomQueries(int seed) {
        Random random = new Random(seed);
        for (int queryIndex = 0; queryIndex < 3000; queryIndex++) {
            try (QueryMemory query = pool.registerQuery(ShareOwner.ofRole(seed), 90 * MEBIBYTE, _ -> {})) {
                AtomicReference<MemoryReservation> spillable = new AtomicReference<>();
                spillable.set(query.createRevocableReservation(
                        "Sort", () -> CompletableFuture.runAsync(spillable.get()::close)));
                MemoryReservation pinned = query.createReservation("Join");
                for (int step = 0; step < 5; step++) {
                    spillable.get().setBytes(random.nextLong(30 * MEBIBYTE));
                    new InFlightMemory(query).recordBytes(random.nextLong(MEBIBYTE));
                    pinned.setBytes(random.nextLong(40 * MEBIBYTE));
                    assertThat(pool.getPinnedBytes()).isLessThanOrEqualTo(125 * MEBIBYTE);
                    assertThat(query.getRevocationFuture()).succeedsWithin(Duration.ofSeconds(30));
                }
            } catch (MemoryContentionException error) {
                assertThat(error).hasMessageContaining("this is the largest");
            }
        }
    }

    /** The idle queries prolong each decision of the full pool. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memoryThatAnEvictedQueryIsReleasingEvictsNoOther(boolean closesWholeQuery) {
        for (int index = 0; index < 200; index++) {
            pool.registerQuery(MEBIBYTE, _ -> {}).markGrown();
        }
        MemoryReservation growing = first.createReservation("Join");
        for (int round = 0; round < 2000; round++) {
            growing.close();
            try (QueryMemory evicted = pool.registerQuery(90 * MEBIBYTE, _ -> {})) {
                MemoryReservation largest = evicted.createReservation("Sort");
                largest.setBytes(90 * MEBIBYTE);
                growing.setBytes(20 * MEBIBYTE);

                CompletableFuture<Void> release =
                        CompletableFuture.runAsync(closesWholeQuery ? evicted::close : largest::close);
                while (!release.isDone()) {
                    growing.addBytes(MEBIBYTE);
                    growing.addBytes(-MEBIBYTE);
                }
            }
        }

        assertThat(failedQueries).isEmpty();
    }

    @Test
    void theGroupThatPinsTheMostForItsWeightIsEvicted() {
        pool.registerQuery(new ShareOwner(1, 10, 3), Long.MAX_VALUE, _ -> failedQueries.add("weight 3"))
                .createReservation("Sort")
                .setBytes(60 * MEBIBYTE);
        pool.registerQuery(ShareOwner.ofRole(2), Long.MAX_VALUE, _ -> failedQueries.add("weight 1"))
                .createReservation("Sort")
                .setBytes(35 * MEBIBYTE);
        first.createReservation("Sort").setBytes(10 * MEBIBYTE);

        assertThat(failedQueries).containsExactly("weight 1");
    }
}
