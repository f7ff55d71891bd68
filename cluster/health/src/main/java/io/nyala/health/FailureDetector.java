package io.nyala.health;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nyala.common.MonotonicClock;
import io.nyala.health.proto.Heartbeat;
import io.nyala.health.proto.Member;
import io.nyala.health.proto.MemberState;
import io.nyala.health.proto.ProbeResult;
import io.nyala.rpc.protocol.RunningTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides the state of each worker from heartbeats and from its peers' probes. It does no I/O and is confined to one
 * thread. An incarnation moves between ALIVE and SUSPECT, and from either to DEAD, which is final.
 */
final class FailureDetector {
    private static final int PROBER_COUNT = 3;
    private static final long PROBER_MAX_SILENCE_NANOS = Duration.ofMillis(1500).toNanos();
    private static final long REACHABLE_RETRY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long UNDECIDED_RETRY_NANOS = Duration.ofMillis(300).toNanos();
    private static final long SLOW_NANOS = Duration.ofSeconds(30).toNanos();
    /** One pause makes several queries report at once. A flag needs two reports this far apart, and within the next. */
    private static final long MIN_SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long SLOW_EVIDENCE_NANOS = Duration.ofSeconds(5).toNanos();
    /** At most one worker in this many is flagged slow: more reports than that mean overload, not slow nodes. */
    private static final int WORKERS_PER_SLOW_FLAG = 10;

    private static final int MIN_SILENT_RACK_COUNT = 3;

    /** Bounds how long a frozen worker keeps its locks and open writes. */
    private static final int MAX_PAUSE_MILLIS = 30_000;

    /** The effects of the detector. No method calls back before it returns. */
    interface Output {
        void publishMember(Member member);

        /** Returns the verdict of the LossDetector. */
        boolean isLossy(String name);

        /** Asks proberName to probe target, and later calls resultListener exactly once. */
        void requestProbe(String proberName, Member target, Consumer<ProbeResult> resultListener);
    }

    private static final class Worker {
        Member member;
        int load;
        int calibrationMicros;
        /** The worker that has reported it silent since its last heartbeat. */
        @Nullable
        String silenceReporterName;
        /** Two workers have done so, or its rack seems to be partitioned. */
        boolean isReportedSilent;

        long silentNanos;
        /** A garbage collection can explain a shorter silence, which therefore proves no death. */
        long toleratedSilenceNanos;

        long slowNanos;
        long slowEvidenceNanos;
        long retryNanos;
        /** Heartbeats arrive on an open connection. */
        boolean connected;
        /** The connection has closed since the last heartbeat, which is a reason to probe before the timeout. */
        boolean disconnected;
        /** A peer has reached it since the last heartbeat. */
        boolean reachableByPeer;

        @Nullable
        ProbeRound round;

        Worker(Member member) {
            this.member = member;
        }
    }

    private static final class ProbeRound {
        int proberCount;
        int resultCount;
        int silentCount;
        int goneCount;
    }

    private final FailureDetectorConfig config;
    private final RandomGenerator random;
    private final Output output;
    private final RunningTime runningTime;
    private final SortedMap<String, Worker> workers = new TreeMap<>();
    private boolean doubting;

    FailureDetector(FailureDetectorConfig config, MonotonicClock clock, RandomGenerator random, Output output) {
        this.config = config;
        this.random = random;
        this.output = output;
        this.runningTime = new RunningTime(clock, config.maxTickStep());
    }

    /** Returns false if the sender's incarnation is dead or superseded; the sender learns that from the topic. */
    boolean recordHeartbeat(Heartbeat heartbeat) {
        Member member = heartbeat.getMember();
        Worker worker = mergeMember(member);
        if (worker.member.getIncarnation() != member.getIncarnation() || Members.isDead(worker.member)) {
            return false;
        }
        worker.load = heartbeat.getLoad();
        worker.calibrationMicros = heartbeat.getCalibrationMicros();
        worker.toleratedSilenceNanos = MembershipClient.HEARTBEAT_INTERVAL
                .plusMillis(Math.min(heartbeat.getMaxPauseMillis(), MAX_PAUSE_MILLIS))
                .toNanos();
        worker.silenceReporterName = null;
        worker.isReportedSilent = false;
        updateSlowFlag(worker);
        worker.silentNanos = 0;
        worker.retryNanos = 0;
        worker.connected = true;
        worker.disconnected = false;
        worker.reachableByPeer = false;
        worker.round = null;
        setState(worker, MemberState.MEMBER_STATE_ALIVE);
        return true;
    }

    /** Takes a record from a worker's view. A member that is new to the detector gets a full timeout. */
    void recordSeed(Member member) {
        mergeMember(member);
    }

    /** Call when the connection that carried the heartbeats of name has closed. */
    void recordDisconnect(String name) {
        Worker worker = workers.get(name);
        if (worker != null) {
            worker.connected = false;
            worker.disconnected = true;
        }
    }

    void recordSlowReport(String name) {
        Worker worker = workers.get(name);
        long slowCount =
                workers.values().stream().filter(other -> other.slowNanos > 0).count();
        if (worker == null || Members.isDead(worker.member)) {
            return;
        }
        if (worker.slowEvidenceNanos <= 0) {
            worker.slowEvidenceNanos = SLOW_EVIDENCE_NANOS;
        }
        boolean isPersistent = SLOW_EVIDENCE_NANOS - worker.slowEvidenceNanos >= MIN_SLOW_NANOS;
        if (worker.slowNanos > 0 || (isPersistent && slowCount < Math.max(1, workers.size() / WORKERS_PER_SLOW_FLAG))) {
            worker.slowNanos = SLOW_NANOS;
            updateSlowFlag(worker);
        }
    }

    /** Flags a worker as slow at its second reporter, and its whole rack if the flagged workers are mostly there. */
    void recordSilenceReport(String name, String reporterName) {
        Worker worker = workers.get(name);
        if (worker == null || worker.isReportedSilent || Members.isDead(worker.member)) {
            return;
        }
        if (worker.silenceReporterName == null || worker.silenceReporterName.equals(reporterName)) {
            worker.silenceReporterName = reporterName;
            return;
        }
        worker.isReportedSilent = true;
        List<Worker> liveWorkers = workers.values().stream()
                .filter(other -> !Members.isDead(other.member))
                .toList();
        List<Worker> rack = liveWorkers.stream()
                .filter(other -> other.member.getRack().equals(worker.member.getRack()))
                .toList();
        long rackSilentCount =
                rack.stream().filter(other -> other.isReportedSilent).count();
        long silentCount =
                liveWorkers.stream().filter(other -> other.isReportedSilent).count();
        if (rackSilentCount >= MIN_SILENT_RACK_COUNT
                && 3 * rackSilentCount > 2 * silentCount
                && 2 * rack.size() < liveWorkers.size()) {
            rack.forEach(other -> other.isReportedSilent = true);
        }
        rack.forEach(this::updateSlowFlag);
    }

    /** Call every TICK_INTERVAL, and deliver waiting heartbeats between calls. */
    void handleTick() {
        long stepNanos = runningTime.takeStepNanos();
        List<Worker> liveWorkers = new ArrayList<>(workers.size());
        int silentCount = 0;
        for (Worker worker : workers.values()) {
            if (!Members.isDead(worker.member)) {
                liveWorkers.add(worker);
                advanceTimers(worker, stepNanos);
                silentCount += isSilent(worker) ? 1 : 0;
            }
        }
        doubting = silentCount > config.doubtFraction() * liveWorkers.size();
        List<Worker> probers = null;
        for (Worker worker : liveWorkers) {
            if (isSilent(worker) && !worker.reachableByPeer && !doubting) {
                setState(worker, MemberState.MEMBER_STATE_SUSPECT);
            }
            if ((isSilent(worker) || worker.disconnected) && worker.round == null && worker.retryNanos <= 0) {
                probers = probers == null ? findProbers(liveWorkers) : probers;
                startRound(worker, probers);
            }
        }
    }

    boolean isDoubting() {
        return doubting;
    }

    /** Returns the members in name order. */
    List<Member> getMembers() {
        return workers.values().stream().map(worker -> worker.member).toList();
    }

    void clearLoads() {
        workers.values().forEach(worker -> worker.load = 0);
    }

    /** Returns the load codes in name order. */
    ByteString getLoadCodes() {
        return encodeFigures(worker -> worker.load);
    }

    /** Returns the codes of the workers' ProcessorMeter figures in name order. */
    ByteString getCalibrationCodes() {
        return encodeFigures(worker -> worker.calibrationMicros);
    }

    private ByteString encodeFigures(ToIntFunction<Worker> figure) {
        byte[] codes = new byte[workers.size()];
        int index = 0;
        for (Worker worker : workers.values()) {
            codes[index++] = Members.encodeLoad(figure.applyAsInt(worker));
        }
        return UnsafeByteOperations.unsafeWrap(codes);
    }

    private Worker mergeMember(Member member) {
        Worker worker = workers.get(member.getName());
        if (worker == null || Members.supersedes(member, worker.member)) {
            worker = new Worker(Members.clearServiceFlags(member));
            workers.put(member.getName(), worker);
            output.publishMember(worker.member);
        }
        return worker;
    }

    private void advanceTimers(Worker worker, long stepNanos) {
        worker.silentNanos += stepNanos;
        worker.retryNanos -= stepNanos;
        worker.slowNanos -= stepNanos;
        worker.slowEvidenceNanos -= stepNanos;
        updateSlowFlag(worker);
    }

    private void updateSlowFlag(Worker worker) {
        boolean isSlow = worker.slowNanos > 0 || worker.isReportedSilent || output.isLossy(worker.member.getName());
        if (isSlow != worker.member.getSlow()) {
            setMember(worker, worker.member.toBuilder().setSlow(isSlow).build());
        }
    }

    private boolean isSilent(Worker worker) {
        return worker.silentNanos >= config.suspectTimeout().toNanos();
    }

    private static List<Worker> findProbers(List<Worker> liveWorkers) {
        return liveWorkers.stream()
                .filter(worker -> worker.connected && worker.silentNanos < PROBER_MAX_SILENCE_NANOS)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private void startRound(Worker target, List<Worker> probers) {
        ProbeRound round = new ProbeRound();
        round.proberCount = Math.min(PROBER_COUNT, probers.size());
        target.round = round.proberCount == 0 ? null : round;
        for (int index = 0; index < round.proberCount; index++) {
            Collections.swap(probers, index, random.nextInt(index, probers.size()));
            output.requestProbe(
                    probers.get(index).member.getName(),
                    target.member,
                    result -> recordProbeResult(target, round, result));
        }
    }

    private void recordProbeResult(Worker target, ProbeRound round, ProbeResult result) {
        if (target.round != round || workers.get(target.member.getName()) != target) {
            return;
        }
        round.resultCount++;
        round.silentCount += result == ProbeResult.PROBE_RESULT_SILENT ? 1 : 0;
        round.goneCount += result == ProbeResult.PROBE_RESULT_GONE ? 1 : 0;
        boolean isSilenceProof = isSilent(target) && !doubting && target.silentNanos >= target.toleratedSilenceNanos;
        int failureCount = round.goneCount + (isSilenceProof ? round.silentCount : 0);
        if (failureCount >= Math.min(config.confirmationCount(), round.proberCount)) {
            target.round = null;
            setState(target, MemberState.MEMBER_STATE_DEAD);
        } else if (result == ProbeResult.PROBE_RESULT_REACHABLE) {
            target.round = null;
            target.reachableByPeer = true;
            target.retryNanos = REACHABLE_RETRY_NANOS;
            setState(target, MemberState.MEMBER_STATE_ALIVE);
        } else if (round.resultCount == round.proberCount) {
            target.round = null;
            target.reachableByPeer = false;
            target.retryNanos = UNDECIDED_RETRY_NANOS;
        }
    }

    private void setState(Worker worker, MemberState state) {
        if (worker.member.getState() != state) {
            setMember(worker, worker.member.toBuilder().setState(state).build());
        }
    }

    private void setMember(Worker worker, Member member) {
        if (!member.equals(worker.member)) {
            worker.member = member;
            output.publishMember(member);
        }
    }
}
