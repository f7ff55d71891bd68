package io.nyala.health;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.nyala.health.proto.Heartbeat;
import io.nyala.health.proto.Member;
import io.nyala.health.proto.MemberList;
import io.nyala.health.proto.ProbeRequest;
import io.nyala.health.proto.ProbeResponse;
import io.nyala.health.proto.ProbeResult;
import io.nyala.health.proto.SlowNodeReport;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.Topic;
import io.nyala.topic.TopicLog;
import io.nyala.topic.TopicPublisher;
import io.nyala.topic.TopicSnapshot;
import io.nyala.topic.TopicSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The health service: feeds heartbeats to the failure detector, and publishes its decisions and a load digest as the
 * membership topic. It keeps nothing on disk; each start is a new epoch, which the workers seed from their views. State
 * is confined to the control loop.
 */
public final class HealthServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HealthServer.class);
    private static final Duration DIGEST_INTERVAL = Duration.ofSeconds(1);
    /** Changes within this delay share a delta, so that 250 workers that join together cost a few messages each. */
    private static final Duration PUBLISH_DELAY = Duration.ofMillis(20);

    private static final Duration PROBE_RESPONSE_MARGIN = Duration.ofSeconds(1);
    private static final long RETAINED_LOG_BYTES = 64 << 10;

    private final RpcTransport transport;
    private final FailureDetectorConfig config;
    private final FailureDetector detector;
    private final LossDetector lossDetector;
    private final TopicLog log = new TopicLog(0, RETAINED_LOG_BYTES);
    private final TopicPublisher publisher;
    private final Map<String, Connection> heartbeatConnections = new HashMap<>();
    private final Map<String, Member> changedMembers = new LinkedHashMap<>();
    private final List<Registration> timers = new ArrayList<>();
    private ByteString publishedLoadCodes = ByteString.EMPTY;
    private long lastLoadReadNanos;
    private boolean isUrgentDigestScheduled;
    private ByteString publishedCalibrationCodes = ByteString.EMPTY;
    private volatile MembershipView view = new MembershipView(List.of());

    /** Starts to serve at once. */
    public HealthServer(RpcTransport transport, FailureDetectorConfig config, RandomGenerator random) {
        this.transport = transport;
        this.config = config;
        ControlLoop controlLoop = transport.getControlLoop();
        this.lastLoadReadNanos = controlLoop.getNanos();
        this.lossDetector = new LossDetector(controlLoop);
        this.detector = new FailureDetector(config, controlLoop, random, new DetectorOutput());
        this.publisher =
                new TopicPublisher(transport, Topic.MEMBERSHIP, new Source(random.nextLong(1, Long.MAX_VALUE)));
        transport.registerHandler(HealthMessageTypes.PING, message -> message.respond(Unpooled.EMPTY_BUFFER));
        transport.registerHandler(HealthMessageTypes.HEARTBEAT, this::handleHeartbeat);
        transport.registerHandler(
                HealthMessageTypes.SEED,
                message -> message.parsePayload(MemberList.parser())
                        .getMembersList()
                        .forEach(detector::recordSeed));
        transport.registerHandler(
                HealthMessageTypes.SLOW_NODE_REPORT, message -> handleReport(message, detector::recordSlowReport));
        transport.registerHandler(
                HealthMessageTypes.SILENCE_REPORT,
                message -> handleReport(message, name -> {
                    lossDetector.startPinging();
                    detector.recordSilenceReport(name, message.getSender().name());
                }));
        timers.add(controlLoop.scheduleRepeating(
                LossDetector.PING_INTERVAL, () -> lossDetector.runRound(heartbeatConnections)));
        timers.add(controlLoop.scheduleRepeating(FailureDetectorConfig.TICK_INTERVAL, this::handleTick));
        timers.add(controlLoop.scheduleRepeating(DIGEST_INTERVAL, this::publishDigest));
    }

    /** Returns the published members. Thread-safe. */
    public MembershipView getView() {
        return view;
    }

    @Override
    public void close() {
        timers.forEach(Registration::close);
    }

    private void handleTick() {
        boolean wasDoubting = detector.isDoubting();
        detector.handleTick();
        if (detector.isDoubting() && !wasDoubting) {
            LOG.warn("Most workers are silent, so this node may be cut off: silence marks no worker dead for now");
        }
    }

    /** Every peer seems late to a worker that loses packets, so its reports are ignored. */
    private void handleReport(InboundMessage message, Consumer<String> nameConsumer) {
        if (!lossDetector.isLossy(message.getSender().name())) {
            nameConsumer.accept(message.parsePayload(SlowNodeReport.parser()).getName());
        }
    }

    private void handleHeartbeat(InboundMessage message) {
        Heartbeat heartbeat = message.parsePayload(Heartbeat.parser());
        String name = heartbeat.getMember().getName();
        Connection connection = message.getConnection();
        if (detector.recordHeartbeat(heartbeat) && heartbeatConnections.put(name, connection) != connection) {
            connection.addCloseListener(_ -> {
                if (heartbeatConnections.remove(name, connection)) {
                    detector.recordDisconnect(name);
                }
            });
        }
        if (!isUrgentDigestScheduled && WorkerFigures.isUrgentLoad(heartbeat.getLoad(), heartbeatConnections.size())) {
            isUrgentDigestScheduled = true;
            transport.getControlLoop().schedule(WorkerFigures.URGENT_LOAD_INTERVAL, () -> {
                isUrgentDigestScheduled = false;
                publishDigest();
            });
        }
    }

    /** Subscribers let loads expire, so unchanged ones are repeated unless all are 0. */
    private void publishDigest() {
        if (hasLoad(publishedLoadCodes)) {
            publishedLoadCodes = ByteString.EMPTY;
        }
        if (changedMembers.isEmpty()) {
            publishDelta();
        }
    }

    /** The loads from before a pause of this process are outdated, and must not be published again. */
    private ByteString readLoadCodes() {
        long nowNanos = transport.getControlLoop().getNanos();
        if (nowNanos - lastLoadReadNanos > WorkerFigures.LOAD_LIFETIME.toNanos()) {
            detector.clearLoads();
        }
        lastLoadReadNanos = nowNanos;
        return detector.getLoadCodes();
    }

    private static boolean hasLoad(ByteString loadCodes) {
        return IntStream.range(0, loadCodes.size()).anyMatch(index -> loadCodes.byteAt(index) != 0);
    }

    private void publishDelta() {
        transport.getControlLoop().checkInLoop();
        MemberList.Builder delta = MemberList.newBuilder().addAllMembers(changedMembers.values());
        ByteString loadCodes = readLoadCodes();
        if (!loadCodes.equals(publishedLoadCodes)) {
            publishedLoadCodes = loadCodes;
            delta.setLoadCodes(loadCodes);
        }
        ByteString calibrationCodes = detector.getCalibrationCodes();
        if (!calibrationCodes.equals(publishedCalibrationCodes)) {
            publishedCalibrationCodes = calibrationCodes;
            delta.setCalibrationCodes(calibrationCodes);
        }
        if (delta.build().getSerializedSize() == 0) {
            return;
        }
        changedMembers.clear();
        log.appendDelta(delta.build().toByteString());
        publisher.publishChanges();
        List<Member> members = detector.getMembers();
        view = new MembershipView(IntStream.range(0, members.size())
                .mapToObj(index ->
                        WorkerInfo.createFrom(members.get(index), Members.decodeLoad(loadCodes.byteAt(index)), true))
                .toList());
    }

    private final class DetectorOutput implements FailureDetector.Output {
        @Override
        public void publishMember(Member member) {
            LOG.info(
                    "Worker {}#{} is {}{}{}",
                    member.getName(),
                    member.getIncarnation(),
                    WorkerInfo.createFrom(member, 0, true).state(),
                    member.getDraining() ? ", draining" : "",
                    member.getSlow() ? ", slow" : "");
            if (changedMembers.isEmpty()) {
                transport.getControlLoop().schedule(PUBLISH_DELAY, HealthServer.this::publishDelta);
            }
            changedMembers.put(member.getName(), member);
        }

        @Override
        public boolean isLossy(String name) {
            return lossDetector.isLossy(name);
        }

        @Override
        public void requestProbe(String proberName, Member target, Consumer<ProbeResult> resultListener) {
            ProbeRequest request = ProbeRequest.newBuilder()
                    .setTarget(target)
                    .setTimeoutMillis((int) config.probeTimeout().toMillis())
                    .build();
            Objects.requireNonNull(heartbeatConnections.get(proberName))
                    .request(
                            HealthMessageTypes.PROBE,
                            request,
                            ProbeResponse.parser(),
                            config.probeTimeout().plus(PROBE_RESPONSE_MARGIN))
                    .exceptionally(_ -> ProbeResponse.getDefaultInstance())
                    .thenAcceptAsync(
                            response -> resultListener.accept(response.getResult()), transport.getControlLoop());
        }
    }

    /** The snapshot may include changes that the next delta repeats, which is harmless: a delta holds whole records. */
    private final class Source implements TopicSource {
        private final long epoch;

        Source(long epoch) {
            this.epoch = epoch;
        }

        @Override
        public long getEpoch() {
            return epoch;
        }

        @Override
        public TopicLog getLog() {
            return log;
        }

        @Override
        public TopicSnapshot getSnapshot() {
            MemberList members = MemberList.newBuilder()
                    .addAllMembers(detector.getMembers())
                    .setLoadCodes(readLoadCodes())
                    .setCalibrationCodes(detector.getCalibrationCodes())
                    .build();
            return new TopicSnapshot(log.getLastVersion(), members.toByteString());
        }
    }
}
