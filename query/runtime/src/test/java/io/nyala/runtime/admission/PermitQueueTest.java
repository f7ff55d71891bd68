package io.nyala.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PermitQueueTest {
    private static final long CAPACITY_BYTES = 1200 << 20;

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicLong measuredBytes = new AtomicLong();
    private PermitQueue queue = new PermitQueue(CAPACITY_BYTES, 21, nowNanos::get, measuredBytes::get);
    /** The index of each future is its permit id. */
    private final List<CompletableFuture<Void>> grants = new ArrayList<>();

    @Test
    void smallStateAdmitsMoreQueriesThanLargeState() {
        IntStream.range(0, 20).forEach(_ -> acquirePermit(1, 8, 0, Admission.RESERVED));
        assertThat(queue.getGrantedCount()).isEqualTo(9);

        LongStream.range(0, 20).forEach(queue::releasePermit);
        IntStream.range(0, 20).forEach(_ -> acquirePermit(1, 8, Long.MAX_VALUE, Admission.RESERVED));
        assertThat(queue.getGrantedCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"2, 9", "1, 7"})
    void anotherRoleOrSizeClassStartsBesideFiftyQueuedQueries(int roleId, int sizeClass) {
        IntStream.range(0, 50).forEach(_ -> acquirePermit(1, 9, Long.MAX_VALUE, Admission.RESERVED));

        assertThat(acquirePermit(roleId, sizeClass, Long.MAX_VALUE, Admission.RESERVED))
                .isDone();
    }

    @Test
    void onlyMemoryLimitsTheQueriesOfOneShare() {
        queue = new PermitQueue(6L << 30, 4, nowNanos::get, measuredBytes::get);
        IntStream.range(0, 100).forEach(_ -> acquirePermit(1, 8, 32 << 20, Admission.RESERVED));
        assertThat(queue.getGrantedCount()).as("4.5 GiB in permits of 64 MiB").isEqualTo(72);

        IntStream.range(0, 10).forEach(_ -> acquirePermit(2, 8, 0, Admission.RESERVED));
        queue.releasePermit(0);
        assertThat(grants.get(72)).isNotDone();
        assertThat(grants.subList(100, 102)).allMatch(CompletableFuture::isDone);
    }

    @Test
    void laterQueriesLeaveRoomForOneOfManyDeferredPermits() {
        for (int permitId = 0; permitId < 20; permitId++) {
            acquirePermit(1, 8, 0, Admission.RESERVED);
            queue.deferPermit(permitId);
        }
        assertThat(queue.getGrantedCount()).isZero();

        IntStream.range(0, 20).forEach(_ -> acquirePermit(1, 8, 0, Admission.RESERVED));
        assertThat(queue.getGrantedCount()).isEqualTo(8);
        assertThat(queue.requestGrant(1, false)).isNotDone();
        assertThat(queue.requestGrant(0, false)).isDone();
    }

    @Test
    void aDeferredPermitDoesNotDelayAnOwnerWithFewerPermits() {
        acquirePermit(1, 8, 0, Admission.RESERVED);
        acquirePermit(1, 8, 0, Admission.EXCLUSIVE);
        queue.deferPermit(1);

        assertThat(acquirePermit(2, 8, 0, Admission.RESERVED)).isDone();
        assertThat(acquirePermit(1, 8, 0, Admission.RESERVED)).isNotDone();
    }

    @Test
    void theRoomForADeferredPermitLastsLongerWithEachRound() {
        acquirePermit(1, 8, 0, Admission.EXCLUSIVE);
        queue.deferPermit(0);
        assertThat(acquirePermit(1, 8, 0, Admission.RESERVED)).isNotDone();
        passMeasuredAge();
        assertThat(grants.get(1)).isDone();

        queue.releasePermit(1);
        queue.deferPermit(0);
        acquirePermit(1, 8, 0, Admission.RESERVED);
        passMeasuredAge();
        assertThat(grants.get(2)).isNotDone();
        passMeasuredAge();
        assertThat(grants.get(2)).isDone();
    }

    /** Such a coordinator holds permits while it waits, so a deferred permit before its own could cause a deadlock. */
    @Test
    void aRequestWithoutAWaitStartPrecedesDeferredPermits() {
        acquirePermit(1, 8, 0, Admission.EXCLUSIVE);
        queue.deferPermit(0);
        ResourceRequest resources = ResourceRequest.newBuilder()
                .setPermitId(1)
                .setRoleId(1)
                .setAdmission(Admission.RESERVED)
                .build();

        assertThat(queue.acquirePermit(resources, 0, 0, false)).isDone();
    }

    @Test
    void freedPermitsGoToTheRoleWithFewer() {
        IntStream.range(0, 50).forEach(index -> acquirePermit(index < 25 ? 1 : 2, 8, 0, Admission.RESERVED));
        LongStream.range(0, 6).forEach(queue::releasePermit);

        assertThat(grants.subList(6, 25)).filteredOn(CompletableFuture::isDone).hasSize(5);
        assertThat(grants.subList(25, 50)).filteredOn(CompletableFuture::isDone).hasSize(4);
    }

    @Test
    void anExclusivePermitWaitsForAllOthersAndIsNotOvertaken() {
        acquirePermit(1, 8, 0, Admission.RESERVED);
        CompletableFuture<Void> exclusive = acquirePermit(1, 8, 0, Admission.EXCLUSIVE);
        CompletableFuture<Void> later = acquirePermit(1, 8, 0, Admission.RESERVED);
        assertThat(exclusive).isNotDone();

        queue.releasePermit(0);
        assertThat(exclusive).isDone();
        assertThat(later).isNotDone();
        queue.releasePermit(1);
        assertThat(later).isDone();
    }

    @Test
    void aForcedPermitExceedsTheCapacityAndLastsUntilItsLastHolderEnds() {
        acquirePermit(1, 8, 0, Admission.EXCLUSIVE);
        CompletableFuture<Void> waiting = acquirePermit(1, 8, 0, Admission.RESERVED);
        queue.acquirePermit(ResourceRequest.newBuilder().setPermitId(1).build(), 0, Long.MAX_VALUE, true);
        assertThat(waiting).isDone();

        queue.releasePermit(1);
        assertThat(queue.getGrantedCount()).isEqualTo(2);
        queue.releasePermit(1);
        assertThat(queue.getGrantedCount()).isEqualTo(1);
    }

    @Test
    void aFurtherRoleStartsBesideLongQueriesWhileTheirMeasuredMemoryLeavesRoom() {
        IntStream.range(0, 6).forEach(roleId -> acquirePermit(roleId, 8, Long.MAX_VALUE, Admission.RESERVED));
        CompletableFuture<Void> secondQuery = acquirePermit(0, 8, 0, Admission.RESERVED);
        passMeasuredAge();
        assertThat(queue.getGrantedCount()).as("before the queries start").isEqualTo(4);

        LongStream.range(0, 4).forEach(queue::recordStart);
        measuredBytes.set(CAPACITY_BYTES / 2);
        passMeasuredAge();
        assertThat(queue.getGrantedCount()).as("with full memory").isEqualTo(4);

        measuredBytes.set(CAPACITY_BYTES / 4);
        queue.grantDuePermits();
        queue.recordStart(4);
        queue.grantDuePermits();
        assertThat(queue.getGrantedCount()).as("beside a new query").isEqualTo(5);

        passMeasuredAge();
        assertThat(queue.getGrantedCount()).isEqualTo(6);
        assertThat(secondQuery).isNotDone();
    }

    @Test
    void aLongExclusiveQueryStaysAlone() {
        acquirePermit(1, 8, 0, Admission.EXCLUSIVE);
        queue.recordStart(0);
        passMeasuredAge();
        assertThat(acquirePermit(2, 8, 0, Admission.RESERVED)).isNotDone();
    }

    @Test
    void shortQueriesOvertakeOnlyWhileTheNextWaiterNeedsTheEndOfLongOnes() {
        IntStream.range(0, 12).forEach(index -> acquirePermit(1 + index % 2, 8, 0, Admission.RESERVED));
        LongStream.range(0, 9).forEach(queue::recordStart);
        passMeasuredAge();
        IntStream.range(0, 20).forEach(_ -> acquirePermit(1, 0, 0, Admission.NONE));
        assertThat(grants.subList(12, 32)).filteredOn(CompletableFuture::isDone).hasSize(6);

        queue.releasePermit(0);
        queue.releasePermit(12);
        assertThat(grants.get(18)).isNotDone();
    }

    private void passMeasuredAge() {
        nowNanos.addAndGet(PermitQueue.MEASURED_AGE_NANOS);
        queue.grantDuePermits();
    }

    private CompletableFuture<Void> acquirePermit(int roleId, int sizeClass, long stateBytes, Admission admission) {
        ResourceRequest resources = ResourceRequest.newBuilder()
                .setPermitId(grants.size())
                .setRoleId(roleId)
                .setSizeClass(sizeClass)
                .setAdmission(admission)
                .build();
        grants.add(queue.acquirePermit(resources, stateBytes, 1L + grants.size(), false));
        return grants.getLast();
    }
}
