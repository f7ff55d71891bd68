package io.nyala.coordinator.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogCallsTest {
    private final List<Long> timeoutMillis = new ArrayList<>();
    private final CatalogCalls calls = new CatalogCalls(createSlowCatalog(), () -> true, () -> {}, this::getNanos);
    private long nowNanos;
    private long outageNanos;

    @Test
    void callsOfOneStatementShareOneTimeoutWithTheFence() {
        calls.recordWait(Duration.ofSeconds(1).toNanos());
        calls.allocateObjectId();
        calls.beginWrite();
        calls.commitChanges(List.of(), List.of(), true);
        assertThat(timeoutMillis).containsExactly(11_000L, 6000L, 2500L);
    }

    @Test
    void commitOfALockCountsTowardsTheTimeoutOfItsStatement() {
        calls.commitChanges(List.of(), List.of(), false);
        calls.commitChanges(List.of(), List.of(), true);
        assertThat(timeoutMillis).containsExactly(12_000L, 8500L);
    }

    @Test
    void commitKeepsTimeWhenTheEarlierCallsHaveUsedAllOfTheirs() {
        calls.recordWait(Duration.ofSeconds(13).toNanos());
        calls.commitChanges(List.of(), List.of(), true);
        assertThat(timeoutMillis).containsExactly(1500L);
    }

    @Test
    void executionAndEarlierStatementsDoNotCount() {
        calls.beginWrite();
        calls.beginStatement();
        nowNanos += Duration.ofHours(1).toNanos();
        calls.commitChanges(List.of(), List.of(), true);
        assertThat(timeoutMillis).containsExactly(12_000L, 12_000L);
    }

    @ParameterizedTest
    @CsvSource({"0, 60, 12000", "7, 60, 6500", "3600, 4, 9500", "14, 14, 1000"})
    void timeThatOverlapsAnOutageOfTheWitnessesCounts(int statementSeconds, int outageSeconds, long expectedMillis) {
        outageNanos = Duration.ofSeconds(outageSeconds).toNanos();
        for (Runnable call :
                List.<Runnable>of(calls::beginWrite, () -> calls.commitChanges(List.of(), List.of(), true))) {
            calls.beginStatement();
            nowNanos += Duration.ofSeconds(statementSeconds).toNanos();
            calls.resetWait();
            call.run();
        }

        assertThat(timeoutMillis).containsExactly(expectedMillis, expectedMillis);
    }

    @Test
    void retryWaitsLessThanTheFirstAttempt() {
        LongSupplier opener = calls.createWriteOpener(() -> false);
        assertThat(LongStream.generate(opener).limit(3)).containsOnly(1L);
        assertThat(timeoutMillis).containsExactly(12_000L, 5000L, 2000L);
    }

    @Test
    @Timeout(60)
    void cancellationEndsTheWaitForAWriteAndAbortsItOnceItIsOpen() throws Exception {
        CompletableFuture<Long> openedWriteId = new CompletableFuture<>();
        CompletableFuture<Object> abortedWriteId = new CompletableFuture<>();
        MetadataService catalog = (MetadataService) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {MetadataService.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "beginWrite" -> openedWriteId.get();
                    case "getCommitOutageNanos" -> 0L;
                    default -> abortedWriteId.complete(arguments[0]);
                });
        NyalaException cancellation = new NyalaException(SqlState.QUERY_CANCELED, "canceled");
        CatalogCalls cancelledCalls = new CatalogCalls(
                catalog,
                () -> true,
                () -> {
                    throw cancellation;
                },
                this::getNanos);

        assertThatThrownBy(cancelledCalls::beginWrite).isSameAs(cancellation);
        openedWriteId.complete(7L);

        assertThat(abortedWriteId.get()).isEqualTo(7L);
    }

    @Test
    void fenceAfterEarlierCallsGetsOnlyTheRemainingTime() {
        CompletableFuture<Long> fence = new CompletableFuture<>();
        assertThat(calls.limitFence(fence)).isSameAs(fence);

        calls.recordWait(MetadataService.TIMEOUT.minusMillis(1).toNanos());

        assertThatThrownBy(() -> Futures.awaitResult(calls.limitFence(fence).orTimeout(11, TimeUnit.SECONDS)))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
        assertThat(fence).isNotDone();
    }

    @Test
    void fenceOfARestartGetsOnlyTheRestOfAnOutage() {
        nowNanos = outageNanos = Duration.ofSeconds(13).toNanos();
        calls.resetWait();

        assertThatThrownBy(() -> Futures.awaitResult(
                        calls.limitLaterFence(new CompletableFuture<Long>()).orTimeout(11, TimeUnit.SECONDS)))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
    }

    private long getNanos() {
        return nowNanos;
    }

    /** Every call records its timeout and takes 5 s. */
    private MetadataService createSlowCatalog() {
        return (MetadataService) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {MetadataService.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getCommitOutageNanos")) {
                        return outageNanos;
                    }
                    timeoutMillis.add(((Duration) arguments[arguments.length - 1]).toMillis());
                    nowNanos += Duration.ofSeconds(5).toNanos();
                    return switch (method.getName()) {
                        case "allocateObjectId" -> 1;
                        case "beginWrite" -> 1L;
                        default -> new CommitResult(1, false);
                    };
                });
    }
}
