package io.nyala.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.ExecutionStatistics;
import io.nyala.execution.QueryHandle;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import io.nyala.worker.exchange.Endpoint;
import io.nyala.worker.exchange.ExchangeService;
import io.nyala.worker.exchange.FileTally;
import io.nyala.worker.proto.Failure;
import io.nyala.worker.proto.NodeReport;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.RouteSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The reports and the cleanup of one fragment, whose execution the test completes, on a simulated network. */
class HostedAttemptTest {
    private static final long ATTEMPT_ID = 1;

    private final Simulator simulator = new Simulator(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulator);
    private final SimulatedTransport transport = network.startProcess("host");
    private final ExchangeService exchange = new ExchangeService(transport);
    private final CompletableFuture<Void> execution = new CompletableFuture<>();
    private final List<FragmentAssignment> startedFragments = new ArrayList<>();
    private final List<NodeReport> reports = new ArrayList<>();
    private final List<Long> demandNanos = new ArrayList<>();
    private final HostedAttempt attempt = new HostedAttempt(
            new HostServices(
                    transport,
                    this::startExecution,
                    exchange,
                    (_, nanos, _) -> demandNanos.add(nanos),
                    Runnable::run,
                    null),
            ATTEMPT_ID,
            0,
            "query",
            0,
            "coordinator",
            reports::add);
    private long cpuNanos;

    @AfterEach
    void checkThatNothingIsRetained() {
        assertThat(attempt.getEndFuture()).isDone();
        assertThat(exchange.getOpenStreamCount()).isZero();
    }

    @Test
    void smallOutputToTheCoordinatorIsPartOfTheOnlyReport() {
        startAttempt("coordinator", () -> {});
        finishExecution();

        assertThat(reports)
                .singleElement()
                .matches(report -> report.getIsComplete() && report.getFramesCount() == 1 && report.hasStatistics());
    }

    @Test
    void attemptIsCompleteOnlyOnceItsOutputIsDelivered() {
        ExchangeSource inbox = startAttempt("peer", () -> {});
        finishExecution();
        assertThat(reports).extracting(NodeReport::getIsComplete).containsExactly(false);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(reports).extracting(NodeReport::getIsComplete).containsExactly(false, true);
        assertThat(inbox.isFinished()).isTrue();
    }

    @Test
    void undeliveredOutputIsALinkFailure() {
        startAttempt("peer", () -> network.isolateMachines(Set.of("peer")));
        finishExecution();
        simulator.runFor(Duration.ofSeconds(10));

        assertThat(reports).noneMatch(NodeReport::getIsComplete);
        assertThat(reports.getLast().getFailure().getKind()).isEqualTo(Failure.Kind.LINK);
    }

    @Test
    void failedExecutionIsReportedOnceAndEndsNoStream() {
        ExchangeSource inbox = startAttempt("peer", () -> {});
        execution.completeExceptionally(new NyalaException(SqlState.DIVISION_BY_ZERO, "division by zero"));
        finishExecution();
        simulator.runFor(Duration.ofSeconds(1));

        assertFailureThenStatistics();
        assertThat(inbox.isFinished()).isFalse();
    }

    @Test
    void cancellationDuringDecodingStopsTheFragmentsWithoutAReport() {
        startAttempt("peer", attempt::cancelAttempt);

        assertThat(execution).isCompletedExceptionally();
        assertThat(startedFragments.getFirst().sink().isAbandoned()).isTrue();
        assertThat(reports).isEmpty();
    }

    @Test
    void cancellationAfterASuccessReportsTheStatistics() {
        startAttempt("peer", () -> {});
        cpuNanos = 30;
        attempt.requestStatistics();
        attempt.cancelAttempt();
        assertThat(reports)
                .singleElement()
                .matches(
                        report -> !report.hasFailure() && report.getStatistics().getCpuNanos() == 30);
    }

    @Test
    void startMessageAfterTheEndStartsNothing() {
        exchange.endAttempt(ATTEMPT_ID);
        startAttempt("peer", () -> {});

        assertThat(startedFragments).isEmpty();
        assertFailureThenStatistics();
    }

    @Test
    void processorTimeIsMeteredOnce() {
        startAttempt("coordinator", () -> {});
        cpuNanos = 30;
        attempt.meterLoad();
        cpuNanos = 100;
        finishExecution();

        assertThat(demandNanos).containsExactly(30L, 70L);
    }

    /** Runs duringDecoding while the start message is decoded, and returns the inbox on receiverName. */
    private ExchangeSource startAttempt(String receiverName, Runnable duringDecoding) {
        SimulatedTransport receiver = network.startProcess(receiverName);
        Fragment fragment = new Fragment(
                0,
                new PlanNode.Values(List.of(), List.of()),
                Fragment.Placement.SOURCE,
                Fragment.Output.BROADCAST,
                List.of(),
                0,
                0);
        Endpoint endpoint =
                new Endpoint(receiverName, receiver.getLocalIdentity().incarnation(), receiver.getLocalAddress());
        attempt.startFragments(
                () -> {
                    duringDecoding.run();
                    return new NodeAssignment(
                            ATTEMPT_ID,
                            "query",
                            0,
                            1,
                            null,
                            1,
                            0,
                            false,
                            false,
                            ResourceRequest.getDefaultInstance(),
                            List.of(1),
                            List.of(FileTally.EMPTY),
                            RouteSpec.getDefaultInstance(),
                            null,
                            List.of(new NodeAssignment.FragmentWork(fragment, List.of(endpoint), false)),
                            Map.of(),
                            Map.of());
                },
                null);
        return new ExchangeService(receiver).openSource(ATTEMPT_ID, fragment.id(), 1, FileTally.EMPTY);
    }

    private QueryHandle startExecution(List<FragmentAssignment> fragments, NodeAssignment assignment) {
        startedFragments.addAll(fragments);
        return new QueryHandle() {
            @Override
            public CompletableFuture<Void> getCompletionFuture() {
                return execution;
            }

            @Override
            public void cancelQuery(NyalaException cause) {
                execution.completeExceptionally(cause);
            }

            @Override
            public ExecutionStatistics getStatistics() {
                return new ExecutionStatistics(cpuNanos, 0, 0, 0, 0, List.of());
            }
        };
    }

    /** Statistics that came first would report a success. */
    private void assertFailureThenStatistics() {
        assertThat(reports)
                .satisfiesExactly(
                        report -> assertThat(report).matches(first -> first.hasFailure() && !first.hasStatistics()),
                        report -> assertThat(
                                        report.toBuilder().clearStatistics().build())
                                .isNotEqualTo(report)
                                .isEqualTo(reports.getFirst().toBuilder()
                                        .clearFailure()
                                        .build()));
    }

    private void finishExecution() {
        startedFragments.getFirst().sink().finishOutput();
        execution.complete(null);
    }
}
