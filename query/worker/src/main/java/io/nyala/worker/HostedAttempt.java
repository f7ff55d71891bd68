package io.nyala.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.ExecutionStatistics;
import io.nyala.execution.ExecutionStatistics.FragmentStatistics;
import io.nyala.execution.ExecutionStatistics.OperatorStatistics;
import io.nyala.execution.QueryHandle;
import io.nyala.execution.cache.AggregateCache;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.execution.write.WriteContext;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.rpc.Registration;
import io.nyala.worker.NodeAssignment.FragmentWork;
import io.nyala.worker.exchange.Endpoint;
import io.nyala.worker.exchange.FileTally;
import io.nyala.worker.exchange.Outbox;
import io.nyala.worker.exchange.StreamListener;
import io.nyala.worker.exchange.StreamSource;
import io.nyala.worker.proto.Failure;
import io.nyala.worker.proto.FragmentProfile;
import io.nyala.worker.proto.Frame;
import io.nyala.worker.proto.NodeReport;
import io.nyala.worker.proto.NodeStatistics;
import io.nyala.worker.proto.ResourceRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's fragments of one attempt, from the start message until all their output has been delivered. */
final class HostedAttempt implements StreamListener {
    private final HostServices host;
    private final long attemptId;
    /** 0 unless this is a backup scan, which has no inboxes. */
    private final int backupId;

    private final String queryId;
    private final int nodeIndex;
    private final String coordinatorName;
    private final Consumer<NodeReport> reporter;
    private final long arrivalNanos;
    private final CompletableFuture<Void> endFuture = new CompletableFuture<>();

    @GuardedBy("this")
    private final List<Outbox> outboxes = new ArrayList<>();

    @GuardedBy("this")
    private final List<Frame> inlineFrames = new ArrayList<>();

    @GuardedBy("this")
    private final BitSet scanningFragmentIds = new BitSet();

    @GuardedBy("this")
    private int unfinishedOutputCount;

    @GuardedBy("this")
    private int undeliveredScanCount;

    @GuardedBy("this")
    private long setupNanos;

    @GuardedBy("this")
    private long meteredNanos;

    @GuardedBy("this")
    private boolean isProfiled;

    @GuardedBy("this")
    private ResourceRequest resources = ResourceRequest.getDefaultInstance();

    /** Written under the lock. */
    private volatile boolean isEnded;

    private volatile boolean areStatisticsRequested;

    @GuardedBy("this")
    private @Nullable QueryHandle handle;

    HostedAttempt(
            HostServices host,
            long attemptId,
            int backupId,
            String queryId,
            int nodeIndex,
            String coordinatorName,
            Consumer<NodeReport> reporter) {
        this.host = host;
        this.arrivalNanos = host.getNanos();
        this.queryId = queryId;
        this.attemptId = attemptId;
        this.backupId = backupId;
        this.nodeIndex = nodeIndex;
        this.coordinatorName = coordinatorName;
        this.reporter = reporter;
    }

    /** Completes when this node holds nothing more for the attempt. */
    CompletableFuture<Void> getEndFuture() {
        return endFuture;
    }

    void closeAtEnd(Registration registration) {
        endFuture.thenRun(registration::close);
    }

    /** Reports error, which was raised on this worker, without waiting for the execution to stop. */
    void failAttempt(Throwable error) {
        failAttempt(Failures.classifyError(error, host.getLocalName(), queryId));
    }

    /** @param resultSink the output of the root fragment, on the coordinator */
    void startFragments(Supplier<NodeAssignment> assignmentSource, @Nullable ExchangeSink resultSink) {
        try {
            if (backupId == 0 && !host.exchange().startAttempt(attemptId)) {
                throw new NyalaException(
                        SqlState.CONNECTION_FAILURE, "the start message arrived after its attempt had ended");
            }
            NodeAssignment assignment = assignmentSource.get();
            WriteContext writeContext = assignment.createWriteContext();
            List<FragmentAssignment> fragments = assignment.fragments().stream()
                    .map(work -> connectFragment(assignment, work, writeContext, resultSink))
                    .toList();
            synchronized (this) {
                isProfiled = assignment.isProfiled();
                resources = assignment.resources();
                unfinishedOutputCount = fragments.size();
                setupNanos = host.getNanos() - arrivalNanos;
            }
            QueryHandle startedHandle = host.executor().startFragments(fragments, assignment);
            boolean wasEnded;
            synchronized (this) {
                handle = startedHandle;
                wasEnded = isEnded;
            }
            if (wasEnded) {
                releaseResources();
            }
            startedHandle.getCompletionFuture().whenComplete((_, error) -> finishExecution(error));
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
            finishExecution(e);
        }
    }

    /** Makes an execution that cancelAttempt stops report its statistics. */
    void requestStatistics() {
        areStatisticsRequested = true;
    }

    /** Stops without a report, unless requestStatistics was called. */
    void cancelAttempt() {
        // The last report wakes the coordinator's thread, which calls this while the reporter still holds the lock.
        if (!isEnded && markEnded()) {
            releaseResources();
        }
    }

    /** Adds the processor demand since the last call to the worker's load. */
    synchronized void meterLoad() {
        if (handle != null) {
            meterLoad(handle.getStatistics());
        }
    }

    synchronized NodeStatistics getStatistics() {
        NodeStatistics.Builder result = NodeStatistics.newBuilder().setElapsedNanos(host.getNanos() - arrivalNanos);
        if (handle == null) {
            return result.setStarvedNanos(result.getElapsedNanos()).build();
        }
        ExecutionStatistics statistics = handle.getStatistics();
        meterLoad(statistics);
        result.setCpuNanos(statistics.cpuNanos())
                .setStarvedNanos(statistics.starvedNanos())
                .setPeakMemoryBytes(statistics.peakMemoryBytes())
                .setCachedFileCount(statistics.sumCounter(AggregateCache.CACHED_FILES_COUNTER))
                .setRejectedFileCount(statistics.sumCounter(AggregateCache.REJECTED_FILES_COUNTER))
                .setScannedByteCount(statistics.sumCounter(OperatorContext.READ_BYTES_COUNTER))
                .setScannedRowCount(statistics.scannedRowCount());
        for (Outbox outbox : outboxes) {
            result.setSilentLinkNanos(Math.max(result.getSilentLinkNanos(), outbox.getMaxSilentNanos()));
        }
        // The coordinator sums the spilled bytes from the counters of the operators.
        boolean includesCounters = isProfiled || statistics.getSpilledBytes() > 0;
        double cpuShare = computeCpuShare(statistics);
        int finishedScanCount = 0;
        for (FragmentStatistics fragment : statistics.fragments()) {
            result.setInstanceCount(result.getInstanceCount() + fragment.instanceCount());
            result.setLastStartNanos(Math.max(result.getLastStartNanos(), setupNanos + fragment.startNanos()));
            if (scanningFragmentIds.get(fragment.fragmentId()) && fragment.endNanos() > 0) {
                finishedScanCount++;
                result.setScanEndNanos(Math.max(result.getScanEndNanos(), setupNanos + fragment.endNanos()));
            }
            result.addFragments(createProfile(fragment, includesCounters, cpuShare));
        }
        return result.setAreScansFinished(finishedScanCount == scanningFragmentIds.cardinality())
                .build();
    }

    @Override
    public boolean isCoordinator(Endpoint receiver) {
        return receiver.name().equals(coordinatorName);
    }

    @Override
    public synchronized void addInlineFrame(Frame frame) {
        inlineFrames.add(frame);
    }

    /** The last fragment's frames wait for the completion report. Others cannot: this node may depend on them. */
    @Override
    public synchronized void finishFragmentOutput(boolean isReplaceable) {
        boolean areScansDelivered = isReplaceable && --undeliveredScanCount == 0 && backupId == 0;
        if (--unfinishedOutputCount > 0 && (areScansDelivered || !inlineFrames.isEmpty()) && !isEnded) {
            reporter.accept(
                    takeInlineFrames().setAreScansDelivered(areScansDelivered).build());
        }
    }

    @Override
    public void failLink(Endpoint receiver, NyalaException cause) {
        failAttempt(Failures.createFailure(Failure.Kind.LINK, receiver.name(), cause));
    }

    private FragmentAssignment connectFragment(
            NodeAssignment assignment,
            FragmentWork work,
            @Nullable WriteContext writeContext,
            @Nullable ExchangeSink resultSink) {
        Fragment fragment = work.fragment();
        Map<Integer, ExchangeSource> sources = new HashMap<>();
        Map<Integer, List<ScanSplit>> splits = new HashMap<>();
        PlanTraversal.visitNodes(fragment.root(), node -> {
            if (node instanceof RemoteSource source && backupId == 0) {
                NodeRoutes.Input input = new NodeRoutes(assignment).getInput(source.fragmentId());
                sources.put(
                        source.fragmentId(),
                        host.exchange().openSource(attemptId, source.fragmentId(), input.senderCount(), input.files()));
            } else if (node instanceof TableScan scan) {
                splits.put(scan.scanId(), assignment.splitsByScanId().getOrDefault(scan.scanId(), List.of()));
            }
        });
        ExchangeSink sink = fragment.output() == Fragment.Output.RESULT
                ? Objects.requireNonNull(resultSink)
                : openOutbox(assignment, work);
        return new FragmentAssignment(fragment, splits, sources, sink, assignment.instancesPerNode(), writeContext)
                .withRowLimits(RowLimitCodec.readLimits(assignment.resources()));
    }

    private Outbox openOutbox(NodeAssignment assignment, FragmentWork work) {
        int fragmentId = work.fragment().id();
        FileTally files = FileTally.EMPTY;
        for (TableScan scan : PlanTraversal.findNodes(work.fragment().root(), TableScan.class)) {
            if (!scan.isReplicated()) {
                for (ScanSplit split : assignment.splitsByScanId().getOrDefault(scan.scanId(), List.of())) {
                    files = files.add(FileTally.of(scan.scanId(), split.file()));
                }
            }
        }
        NodeRoutes.Output output = new NodeRoutes(assignment).getOutput(work);
        StreamSource source = new StreamSource(
                attemptId,
                fragmentId,
                nodeIndex,
                output.maxSenderCount(),
                files,
                work.isReplaceable(),
                assignment.backup(),
                assignment.routes().getRelayGroupsMap().get(fragmentId));
        Outbox outbox = host.exchange().openOutbox(source, output.receivers(), output.keyRoutes(), this);
        synchronized (this) {
            outboxes.add(outbox);
            undeliveredScanCount += work.isReplaceable() ? 1 : 0;
            scanningFragmentIds.set(fragmentId, work.fragment().placement() == Fragment.Placement.SOURCE);
        }
        return outbox;
    }

    private void finishExecution(@Nullable Throwable error) {
        if (error != null) {
            failAttempt(error);
        }
        CompletableFuture<Void> delivery;
        synchronized (this) {
            if (isEnded) {
                if (areStatisticsRequested) {
                    reporter.accept(
                            createReport().setStatistics(getStatistics()).build());
                }
                return;
            }
            delivery = CompletableFuture.allOf(
                    outboxes.stream().map(Outbox::getDeliveryFuture).toArray(CompletableFuture<?>[]::new));
            isEnded = delivery.isDone();
            reporter.accept(takeInlineFrames()
                    .setStatistics(getStatistics())
                    .setIsComplete(isEnded)
                    .build());
        }
        delivery.thenRun(() -> {
            if (markEnded()) {
                reporter.accept(createReport().setIsComplete(true).build());
            }
            releaseResources();
        });
    }

    private void failAttempt(Failure failure) {
        if (markEnded()) {
            reporter.accept(createReport().setFailure(failure).build());
            // Only after the failure, since statistics alone report success. Those of a backup scan always do.
            if (backupId == 0) {
                requestStatistics();
            }
        }
        releaseResources();
    }

    private synchronized boolean markEnded() {
        boolean wasRunning = !isEnded;
        isEnded = true;
        return wasRunning;
    }

    private void releaseResources() {
        QueryHandle startedHandle;
        List<Outbox> openedOutboxes;
        synchronized (this) {
            startedHandle = handle;
            openedOutboxes = List.copyOf(outboxes);
        }
        // Outputs go first: once they are aborted, nothing that the stopping fragments do can reach a receiver.
        openedOutboxes.forEach(Outbox::abortOutput);
        if (startedHandle != null && !startedHandle.getCompletionFuture().isDone()) {
            startedHandle.cancelQuery(new NyalaException(SqlState.QUERY_CANCELED, "the query attempt has ended"));
        }
        if (backupId == 0) {
            host.exchange().endAttempt(attemptId);
        }
        endFuture.complete(null);
    }

    @GuardedBy("this")
    private void meterLoad(ExecutionStatistics statistics) {
        long demandNanos = statistics.cpuNanos() + statistics.queuedNanos();
        host.demandListener().recordDemand(resources, demandNanos - meteredNanos, statistics.cpuNanos());
        meteredNanos = demandNanos;
    }

    @GuardedBy("this")
    private NodeReport.Builder takeInlineFrames() {
        NodeReport.Builder report = createReport().addAllFrames(inlineFrames);
        inlineFrames.clear();
        return report;
    }

    private NodeReport.Builder createReport() {
        return NodeReport.newBuilder()
                .setAttemptId(attemptId)
                .setNodeIndex(nodeIndex)
                .setBackupId(backupId);
    }

    /** Operators measure elapsed time, which includes the time in which their thread was preempted or paused. */
    private static double computeCpuShare(ExecutionStatistics statistics) {
        long elapsedNanos = 0;
        for (FragmentStatistics fragment : statistics.fragments()) {
            for (OperatorStatistics operator : fragment.operators()) {
                elapsedNanos += operator.cpuNanos();
            }
        }
        return elapsedNanos <= statistics.cpuNanos() ? 1 : (double) statistics.cpuNanos() / elapsedNanos;
    }

    @GuardedBy("this")
    private FragmentProfile createProfile(FragmentStatistics fragment, boolean includesCounters, double cpuShare) {
        FragmentProfile.Builder profile = FragmentProfile.newBuilder()
                .setFragmentId(fragment.fragmentId())
                .setInstanceCount(fragment.instanceCount())
                // All fragments start with the execution. fragment.startNanos is the start of its last task.
                .setStartNanos(setupNanos)
                .setEndNanos(fragment.endNanos() == 0 ? 0 : setupNanos + fragment.endNanos());
        fragment.operators()
                .forEach(operator -> profile.addOperatorsBuilder()
                        .setRowCount(operator.outputRowCount())
                        .setByteCount(operator.outputBytes())
                        .setCpuNanos((long) ((double) operator.cpuNanos() * cpuShare))
                        .putAllCounters(includesCounters ? operator.counters() : Map.of()));
        return profile.build();
    }
}
