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
    void aLargePoolRunsFewQueriesOfOneShareAndLetsOtherSharesOvertake() {
        queue = new PermitQueue(15L << 30, 4, nowNanos::get, measuredBytes::get);
        IntStream.range(0, 64).forEach(_ -> acquirePermit(1, 8, 32 << 20, Admission.RESERVED));
        assertThat(queue.getGrantedCount()).isEqualTo(6);

        IntStream.range(0, 10).forEach(_ -> acquirePermit(1, 7, 0, Admission.RESERVED));
        assertThat(queue.getGrantedCount()).isEqualTo(16);
        queue.releasePermit(0);
        assertThat(grants.get(6)).isDone();
        assertThat(grants.get(7)).isNotDone();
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
        queue.acquirePermit(ResourceRequest.newBuilder().setPermitId(1).build(), 0, true);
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
        grants.add(queue.acquirePermit(resources, stateBytes, false));
        return grants.getLast();
    }
}
