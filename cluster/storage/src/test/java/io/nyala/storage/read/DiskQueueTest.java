package io.nyala.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.share.ShareOwner;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskQueueTest {
    private final Queue<Runnable> startedReads = new ArrayDeque<>();
    private final DiskQueue queue = new DiskQueue(startedReads::add);
    private final List<String> servedNames = new ArrayList<>();

    @Test
    void servesShortQueriesFirstLongOnesInTurnAndMaintenanceLast() {
        occupyAllSlots();
        submitReads("maintenance", ReadAccount.MAINTENANCE, 1);
        submitReads("first scan", createLongAccount(), 2);
        submitReads("second scan", createLongAccount(), 2);
        submitReads("lookup", createAccount(), 2);
        runReads();
        assertThat(servedNames)
                .endsWith("lookup", "lookup", "first scan", "second scan", "first scan", "second scan", "maintenance");
    }

    @Test
    void aRoleWithOneQueryGetsAsManyTurnsAsARoleWithFifty() {
        ReadOrder<String> order = new ReadOrder<>();
        ReadAccount lightAccount = new ReadAccount(ShareOwner.ofRole(1), _ -> true, _ -> {});
        for (int index = 0; index < 50; index++) {
            order.addRequest("greedy", createAccount(), 0);
        }
        order.addRequest("light", lightAccount, 0);
        order.addRequest("light", lightAccount, 0);
        assertThat(Stream.generate(order::pollRequest).limit(5))
                .containsExactly("greedy", "light", "greedy", "light", "greedy");
    }

    @Test
    void aQueryThatTurnsOutLongTakesItsWaitingReadsOutOfTheShortLane() {
        ReadOrder<String> order = new ReadOrder<>();
        ReadAccount scanAccount = createAccount();
        for (String name : List.of("scan 1", "scan 2", "scan 3")) {
            order.addRequest(name, scanAccount, ReadOrder.MAX_SHORT_COST_BYTES / 3);
        }
        ReadAccount lookupAccount = createAccount();
        order.addRequest("lookup", lookupAccount, 0);
        order.addRequest("lookup", lookupAccount, 0);
        assertThat(Stream.generate(order::pollRequest).limit(5))
                .containsExactly("lookup", "lookup", "scan 1", "scan 2", "scan 3");
    }

    @Test
    void starvesNoLane() {
        ReadOrder<String> order = new ReadOrder<>();
        for (int index = 0; index < 200; index++) {
            order.addRequest("short", createAccount(), 0);
            order.addRequest("long", createLongAccount(), 0);
            order.addRequest("maintenance", ReadAccount.MAINTENANCE, 0);
        }
        List<String> names = Stream.generate(order::pollRequest).limit(160).toList();
        assertThat(Collections.frequency(names, "long")).isBetween(18, 20);
        assertThat(Collections.frequency(names, "maintenance")).isEqualTo(10);
    }

    @Test
    void reportsTheQueriesBehindTheFirstAsBacklogOnlyWhileReadsComplete() {
        submitReads("first scan", createLongAccount(), 200);
        startedReads.remove().run();
        assertThat(queue.sampleBacklog()).isZero();

        submitReads("second scan", createLongAccount(), 200);
        submitReads("maintenance", ReadAccount.MAINTENANCE, 200);
        startedReads.remove().run();
        assertThat(queue.sampleBacklog()).isOne();
        assertThat(queue.sampleBacklog()).as("without a completed read").isZero();
    }

    @Test
    void theBacklogCountsAllSmallScansButOnlyThreeLargeOnes() {
        occupyAllSlots();
        for (int index = 0; index < 20; index++) {
            ReadAccount largeAccount = createAccount();
            largeAccount.chargeRead(ReadAccount.LARGE_COST_BYTES);
            submitReads("large", largeAccount, 2);
            submitReads("small", createLongAccount(), 2);
        }
        startedReads.remove().run();

        assertThat(queue.sampleBacklog()).isEqualTo(20 + 3 - 1);
    }

    @Test
    void dropsCancelledReads() {
        occupyAllSlots();
        submitReads("cancelled", createAccount(), 3).forEach(future -> future.cancel(false));
        submitReads("kept", createAccount(), 1);
        runReads();
        assertThat(servedNames).contains("kept").doesNotContain("cancelled");
    }

    @Test
    void failsRunningAndWaitingReadsOfAHungDiskAndServesLaterOnes() {
        List<CompletableFuture<Boolean>> futures = submitReads("hung", createAccount(), 100);
        IOException error = new IOException("the disk hangs");
        queue.failPendingReads(error);
        assertThat(futures).allMatch(future -> future.exceptionNow() == error);
        submitReads("later", createAccount(), 1);
        runReads();
        assertThat(servedNames).hasSizeLessThan(100).endsWith("later");
    }

    /** A read takes serviceMicros on an idle device, and longer once more than diskCount are in progress. */
    @ParameterizedTest
    @CsvSource({"1, 14000, 2, 6", "12, 14000, 36, 64", "4, 500, 64, 64", "1, 500000, 2, 2"})
    void adaptsTheDepthToTheDevice(int diskCount, long serviceMicros, int minDepth, int maxDepth) {
        DepthLimit limit = new DepthLimit(false);
        for (int index = 0; index < 1000; index++) {
            int depth = limit.getDepth();
            limit.recordRead(1000 * serviceMicros * Math.max(depth, diskCount) / diskCount, depth);
        }
        assertThat(limit.getDepth()).isBetween(minDepth, maxDepth);
    }

    @Test
    void aSecondScanLowersTheDepthBeforeAnySlowReadHasEnded() {
        submitReads("first scan", createLongAccount(), 100);
        int initialDepth = startedReads.size();

        submitReads("second scan", createLongAccount(), 100);
        startedReads.remove().run();

        assertThat(startedReads).hasSize(initialDepth - 1);
    }

    private void occupyAllSlots() {
        submitReads("running", createAccount(), new DepthLimit(false).getDepth());
    }

    private List<CompletableFuture<Boolean>> submitReads(String name, ReadAccount account, int readCount) {
        return IntStream.range(0, readCount)
                .mapToObj(_ -> queue.submitRead(account, 0, () -> servedNames.add(name)))
                .toList();
    }

    private void runReads() {
        while (!startedReads.isEmpty()) {
            startedReads.remove().run();
        }
    }

    private static ReadAccount createAccount() {
        return new ReadAccount(ShareOwner.ofRole(0), _ -> true, _ -> {});
    }

    private static ReadAccount createLongAccount() {
        ReadAccount account = createAccount();
        account.chargeRead(ReadOrder.MAX_SHORT_COST_BYTES);
        return account;
    }
}
