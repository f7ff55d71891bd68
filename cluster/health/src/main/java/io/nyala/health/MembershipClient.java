package io.nyala.health;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.proto.Heartbeat;
import io.nyala.health.proto.Member;
import io.nyala.health.proto.MemberList;
import io.nyala.health.proto.PeerHello;
import io.nyala.health.proto.SlowNodeReport;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.Topic;
import io.nyala.topic.TopicSubscriber;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of the health protocol: it announces the local worker to the service and to the peers, and publishes the view
 * of its MemberRecords. State is confined to the control loop; public methods are thread-safe.
 */
public final class MembershipClient implements MembershipService, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipClient.class);
    static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FIRST_SNAPSHOT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SAVE_DELAY = Duration.ofMillis(500);
    /** Changes from peers within this delay share one new view. */
    private static final Duration PEER_CHANGE_DELAY = Duration.ofMillis(5);

    private final RpcTransport transport;
    private final ControlLoop controlLoop;
    private final MembershipConfig config;
    private final ViewStore store;
    private final String localName;
    private final MemberRecords records;
    private final HealthLink link;
    private final TopicSubscriber subscriber;
    private final PeerMonitor peerMonitor;
    private final SilenceReporter silenceReporter;
    private final NameGuard nameGuard;
    private final WorkerFigures figures;
    private final CompletableFuture<Boolean> firstSnapshot = new CompletableFuture<>();
    private final List<Consumer<MembershipView>> listeners = new CopyOnWriteArrayList<>();

    private Registration heartbeatTimer = () -> {};
    private Registration loadTimer = () -> {};
    private boolean joined;
    private boolean draining;
    private boolean viewUpdateScheduled;
    private boolean saveScheduled;
    private volatile IntSupplier loadSupplier = () -> 0;
    private volatile IntSupplier calibrationSupplier = () -> 0;
    private volatile IntSupplier pauseSupplier = () -> 0;
    private volatile MembershipView view;

    /** Loads the stored view. Call it before anything uses transport, since it may raise the incarnation. */
    public MembershipClient(RpcTransport transport, MembershipConfig config, ViewStore store) {
        this.transport = transport;
        this.silenceReporter =
                new SilenceReporter(transport, name -> sendReport(HealthMessageTypes.SILENCE_REPORT, name));
        this.nameGuard = new NameGuard(transport);
        this.controlLoop = transport.getControlLoop();
        this.figures = new WorkerFigures(controlLoop, this::updateFigures);
        this.config = config;
        this.store = store;
        this.localName = transport.getLocalIdentity().name();
        this.subscriber = new TopicSubscriber(
                transport,
                Topic.MEMBERSHIP,
                () -> List.of(config.serviceAddress()),
                new MembershipSink(this::applySnapshot, this::applyDeltas),
                controlLoop);
        this.peerMonitor = new PeerMonitor(transport, new MonitorOwner());
        this.link = new HealthLink(transport, config.serviceAddress(), new LinkListener());
        List<Member> storedMembers = store.loadMembers();
        this.records = new MemberRecords(localName, storedMembers, this::monitorPeer);
        for (Member member : storedMembers) {
            if (member.getName().equals(localName)
                    && member.getIncarnation() >= transport.getLocalIdentity().incarnation()) {
                transport.setIncarnation(member.getIncarnation() + 1);
            }
        }
        this.view = buildView();
    }

    /** Starts to follow the membership topic. Other nodes do not see this worker before joinCluster. */
    public void start() {
        transport.registerHandler(HealthMessageTypes.PEER_HELLO, this::handleHello);
        Prober.registerHandlers(transport);
        subscriber.start();
        controlLoop.execute(
                () -> heartbeatTimer = controlLoop.scheduleRepeating(HEARTBEAT_INTERVAL, this::sendHeartbeat));
    }

    /** Blocks briefly, and throws if the health service knows of another running process with this worker's name. */
    public void checkNameIsFree() {
        link.getConnection().addCloseListener(_ -> firstSnapshot.complete(false));
        Futures.awaitResult(firstSnapshot
                .completeOnTimeout(false, FIRST_SNAPSHOT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenComposeAsync(_ -> nameGuard.checkRecord(records.findPublishedLocalMember()), controlLoop));
        if (nameGuard.conflict.isDone()) {
            throw new NyalaException(SqlState.CONFIG_FILE_ERROR, nameGuard.conflict.join());
        }
    }

    /** Completes with the reason if a later process has taken this worker's name. This one must then halt. */
    public CompletableFuture<String> getNameConflict() {
        return nameGuard.conflict;
    }

    /** Announces the local worker to the service and to the known peers. Call when it is ready to run fragments. */
    public void joinCluster() {
        controlLoop.execute(() -> {
            joined = true;
            records.getPeers().forEach(this::monitorPeer);
            peerMonitor.startConnecting();
            announceLocalMember();
        });
    }

    /** Completes after joinCluster, once this worker has opened its connections. Until then its peers avoid it. */
    public CompletableFuture<Void> getConnectedFuture() {
        return peerMonitor.getConnectedFuture();
    }

    /** Tells the other nodes to give this worker no new work. */
    public void startDraining() {
        controlLoop.execute(() -> {
            draining = true;
            announceLocalMember();
        });
    }

    @Override
    public boolean isServiceConnected() {
        return link.isConnected();
    }

    @Override
    public boolean isRegistered() {
        return records.findPublishedLocalMember() != null;
    }

    @Override
    public MembershipView getView() {
        return view;
    }

    @Override
    public WorkerInfo getLocalWorker() {
        WorkerInfo worker = view.findWorker(localName);
        if (worker == null) {
            throw new IllegalStateException("node " + localName + " is not a worker");
        }
        return worker;
    }

    @Override
    public Registration addListener(Consumer<MembershipView> listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    @Override
    public void setLoadSupplier(IntSupplier supplier) {
        loadSupplier = supplier;
    }

    @Override
    public void reportSlowNode(String workerName) {
        sendReport(HealthMessageTypes.SLOW_NODE_REPORT, workerName);
    }

    @Override
    public void checkLatePeer(WorkerInfo peer) {
        transport.getControlLoop().execute(() -> silenceReporter.pingPeer(peer));
    }

    /** Sets the source of this worker's ProcessorMeter figure, which is read once a second on the control loop. */
    public void setCalibrationSupplier(IntSupplier supplier) {
        calibrationSupplier = supplier;
    }

    /** Sets the source of this worker's PauseEstimator figure, which is read with each heartbeat on the control loop. */
    public void setPauseSupplier(IntSupplier supplier) {
        pauseSupplier = supplier;
    }

    private void sendReport(int messageType, String workerName) {
        link.sendIfConnected(
                messageType, SlowNodeReport.newBuilder().setName(workerName).build());
    }

    @Override
    public void close() {
        subscriber.close();
        getConnectedFuture().complete(null);
        controlLoop.execute(() -> heartbeatTimer.close());
    }

    private Member getLocalMember() {
        return Member.newBuilder()
                .setName(localName)
                .setIncarnation(transport.getLocalIdentity().incarnation())
                .setHost(transport.getLocalAddress().host())
                .setPort(transport.getLocalAddress().port())
                .setRack(Objects.requireNonNull(config.rack()))
                .setDraining(draining)
                .build();
    }

    private void announceLocalMember() {
        controlLoop.checkInLoop();
        updateView();
        sendHeartbeat();
        peerMonitor.probeAllPeers();
    }

    /** The subscriber watches this connection, so heartbeats are not queued without bound for a silent service. */
    private void sendHeartbeat() {
        Connection connection = link.checkConnection();
        if (joined) {
            sendLoad(
                    connection,
                    Heartbeat.newBuilder()
                            .setMember(getLocalMember())
                            .setCalibrationMicros(calibrationSupplier.getAsInt())
                            .setMaxPauseMillis(pauseSupplier.getAsInt()),
                    HEARTBEAT_INTERVAL.dividedBy(WorkerFigures.URGENT_LOAD_INTERVAL) - 1);
            if (!link.isConnected()) {
                peerMonitor.probeNextPeer();
            }
        }
        seedService();
    }

    /** Sends heartbeat with the current load, and repeats that up to repeatCount times while the load is urgent. */
    private void sendLoad(Connection connection, Heartbeat.Builder heartbeat, long repeatCount) {
        connection.send(
                HealthMessageTypes.HEARTBEAT,
                heartbeat.setLoad(loadSupplier.getAsInt()).build());
        loadTimer.close();
        if (repeatCount > 0
                && WorkerFigures.isUrgentLoad(
                        heartbeat.getLoad(), view.getWorkers().size())) {
            loadTimer = controlLoop.schedule(
                    WorkerFigures.URGENT_LOAD_INTERVAL, () -> sendLoad(connection, heartbeat, repeatCount - 1));
        }
    }

    private void seedService() {
        List<Member> members = link.isConnected() ? records.takeUnpublishedRecords() : List.of();
        if (!members.isEmpty()) {
            link.sendIfConnected(
                    HealthMessageTypes.SEED,
                    MemberList.newBuilder().addAllMembers(members).build());
        }
    }

    private void handleHello(InboundMessage message) {
        if (!joined) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "node " + localName + " has not joined the cluster");
        }
        PeerHello hello = message.parsePayload(PeerHello.parser());
        acceptHello(hello);
        message.respond(createHello(hello.getSender().getName()));
    }

    private PeerHello createHello(String peerName) {
        return PeerHello.newBuilder()
                .setSender(getLocalMember())
                .setReceiver(records.getPeer(peerName))
                .setIsConnecting(peerMonitor.isLocalWorkerConnecting())
                .build();
    }

    private void acceptHello(PeerHello hello) {
        if (records.acceptFromPeer(hello.getSender())) {
            scheduleViewUpdate();
        }
        peerMonitor.recordHello(hello);
        if (hello.getReceiver().getName().equals(localName)) {
            rejoinIfDead(hello.getReceiver());
        }
    }

    private boolean isSupersededBy(Member ownRecord) {
        long incarnation = transport.getLocalIdentity().incarnation();
        return ownRecord.getIncarnation() > incarnation
                || (ownRecord.getIncarnation() == incarnation && Members.isDead(ownRecord));
    }

    private void rejoinIfDead(Member ownRecord) {
        if (isSupersededBy(ownRecord)) {
            nameGuard.checkRecord(ownRecord).thenRun(() -> rejoinUnlessDuplicate(ownRecord));
        }
    }

    private void rejoinUnlessDuplicate(Member ownRecord) {
        if (isSupersededBy(ownRecord) && !nameGuard.conflict.isDone()) {
            LOG.warn(
                    "Worker {} was declared dead or superseded; rejoining as incarnation {}",
                    transport.getLocalIdentity(),
                    ownRecord.getIncarnation() + 1);
            transport.setIncarnation(ownRecord.getIncarnation() + 1);
            announceLocalMember();
        }
    }

    private void monitorPeer(Member member) {
        controlLoop.checkInLoop();
        if (joined && config.connectToPeers()) {
            peerMonitor.updatePeer(member);
        }
    }

    private void scheduleViewUpdate() {
        if (!viewUpdateScheduled) {
            viewUpdateScheduled = true;
            controlLoop.schedule(PEER_CHANGE_DELAY, () -> {
                viewUpdateScheduled = false;
                updateView();
            });
        }
    }

    private void updateView() {
        view = buildView();
        for (Consumer<MembershipView> listener : listeners) {
            try {
                listener.accept(view);
            } catch (RuntimeException e) {
                LOG.error("A membership listener failed", e);
            }
        }
        if (!saveScheduled) {
            saveScheduled = true;
            controlLoop.schedule(SAVE_DELAY, this::saveView);
        }
    }

    private void saveView() {
        saveScheduled = false;
        Stream<Member> localMember = config.rack() == null ? Stream.empty() : Stream.of(getLocalMember());
        store.saveMembers(Stream.concat(records.getPeers().stream(), localMember)
                .map(Members::clearServiceFlags)
                .toList());
    }

    private MembershipView buildView() {
        MembershipView baseView = records.buildView(config.rack() == null ? null : getLocalMember(), peerMonitor);
        // The last digest before an outage may show congestion, for which queries would be refused until it ends.
        figures.setBaseView(baseView, link.isConnected() ? records.getPublishedNames() : List.of());
        return figures.getView();
    }

    private void applySnapshot(MemberList list) {
        records.clearPublished();
        applyMemberList(list);
        firstSnapshot.complete(true);
        updateView();
        sendHeartbeat();
    }

    private void applyDeltas(List<MemberList> lists) {
        lists.forEach(this::applyMemberList);
        if (lists.stream().anyMatch(list -> list.getMembersCount() > 0)) {
            updateView();
        } else {
            updateFigures();
        }
    }

    private void updateFigures() {
        view = figures.getView();
    }

    private void applyMemberList(MemberList list) {
        for (Member member : list.getMembersList()) {
            boolean isLocal = member.getName().equals(localName) && config.rack() != null;
            records.acceptPublished(member, isLocal);
            if (isLocal) {
                rejoinIfDead(member);
            }
        }
        figures.applyMemberList(list);
    }

    private final class MonitorOwner implements PeerMonitor.Owner {
        @Override
        public PeerHello createHello(String peerName) {
            return MembershipClient.this.createHello(peerName);
        }

        @Override
        public void acceptHello(PeerHello hello) {
            MembershipClient.this.acceptHello(hello);
        }

        @Override
        public boolean isServiceConnected() {
            return link.isConnected();
        }

        @Override
        public void handleReachabilityChange() {
            scheduleViewUpdate();
        }
    }

    private final class LinkListener implements HealthLink.Listener {
        @Override
        public void handleConnect() {
            view = buildView();
            seedService();
        }

        @Override
        public void handleDisconnect(boolean wasConnected) {
            if (wasConnected) {
                view = buildView();
            }
            peerMonitor.probeDeadPeers();
        }
    }
}
