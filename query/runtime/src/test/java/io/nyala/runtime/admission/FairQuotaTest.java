package io.nyala.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.runtime.admission.FairQuota.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairQuotaTest {
    private static final long LIMIT_BYTES = 1000;

    private final MemoryPool pool = new MemoryPool(1 << 20);
    private final FairQuota quota = new FairQuota(new MemoryQuota(pool, "statements", LIMIT_BYTES));

    @Test
    void backlogsLeaveRoomForAnotherGroupAndForAnUrgentRequest() {
        for (int groupId = 1; groupId <= 3; groupId++) {
            for (int index = 0; index < 200; index++) {
                var _ = quota.openAccount().growTo(10, groupId, false);
            }
        }

        assertThat(quota.openAccount().growTo(10, 1, false)).isNotDone();
        assertThat(quota.openAccount().growTo(50, 4, false)).isDone();
        assertThat(quota.openAccount().growTo(10, 1, true)).isDone();
        assertThat(pool.getReservedBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
    }

    /** The holders may wait for a lock, or for a client that has stopped reading. */
    @ParameterizedTest
    @ValueSource(longs = {15, 50, 280})
    void aBacklogLeavesRoomForMuchSmallerRequestsOfItsOwnGroup(long backlogBytes) {
        List<CompletableFuture<Void>> backlog = Stream.generate(
                        () -> quota.openAccount().growTo(backlogBytes, 1, false))
                .limit(200)
                .toList();

        assertThat(backlog.getLast()).isNotDone();
        assertThat(quota.openAccount().growTo(3, 1, false)).isDone();
        assertThat(quota.openAccount().growTo(LIMIT_BYTES / 4, 2, false)).isDone();
    }

    /** Each statement is planned in steps, and then keeps its memory while it waits for a slot of its resource group. */
    @Test
    void aBacklogThatGrowsInStepsLeavesRoomForAnotherGroup() {
        List<Account> holders = new ArrayList<>();
        Account next = quota.openAccount();
        while (next.growTo(10, 1, false).isDone()) {
            holders.add(next);
            next = quota.openAccount();
        }
        for (Account holder : holders) {
            CompletableFuture<Void> grant = holder.growTo(12, 1, false);
            for (long totalBytes : List.of(20L, 30L, 40L, 50L)) {
                grant = grant.thenCompose(_ -> holder.growTo(totalBytes, 1, false));
            }
        }

        assertThat(quota.openAccount().growTo(50, 2, false)).isDone();
    }

    @Test
    void oneAccountAtATimeExceedsTheLimit() {
        Account first = quota.openAccount();
        assertThat(first.growTo(2 * LIMIT_BYTES, 1, false)).isDone();
        CompletableFuture<Void> second = quota.openAccount().growTo(2 * LIMIT_BYTES, 2, false);

        assertThat(first.growTo(3 * LIMIT_BYTES, 1, false)).isDone();
        assertThat(second).isNotDone();
        first.shrinkTo(0);
        assertThat(second).isDone();
    }

    /** Each session takes its memory in steps, waits at each one, and ends after the last. */
    @Test
    void accountsThatGrowInStepsAllFinishWithinTheLimitAndOneAccount() {
        class Session {
            final Account account = quota.openAccount();
            CompletableFuture<Void> grant = CompletableFuture.completedFuture(null);
            int stepCount;
        }
        Random random = new Random(1);
        List<Session> sessions =
                new ArrayList<>(Stream.generate(Session::new).limit(300).toList());
        while (!sessions.isEmpty()) {
            List<Session> runnable =
                    sessions.stream().filter(session -> session.grant.isDone()).toList();
            assertThat(runnable).as("the sessions that do not wait").isNotEmpty();
            Session session = runnable.get(random.nextInt(runnable.size()));
            if (++session.stepCount > 4) {
                session.account.shrinkTo(0);
                sessions.remove(session);
            } else {
                session.grant =
                        session.account.growTo(20L * session.stepCount * session.stepCount, random.nextInt(20), false);
            }
            assertThat(pool.getReservedBytes()).isLessThanOrEqualTo(LIMIT_BYTES + 320);
        }
        assertThat(pool.getReservedBytes()).isZero();
    }
}
