package io.nyala.health;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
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
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.Topic;
import io.nyala.topic.TopicSink;
import io.nyala.topic.TopicSnapshot;
import io.nyala.topic.TopicSubscriber;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of the health protocol. Its records merge three sources: the membership topic, the stored view and the
 * PeerHello messages of peers. A record is replaced only by Members.supersedes or by the service's record of the same
 * incarnation, so a restarted service that knows nobody changes nothing. State is confined to the control loop; public
 * methods are thread-safe.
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
    private final TopicSubscriber subscriber;
    private final PeerMonitor peerMonitor;
    private final SilenceReporter silenceReporter;
    private final NameGuard nameGuard;
    private final WorkerFigures figures;
    private final CompletableFuture<Boolean> firstSnapshot = new CompletableFuture<>();
    private final List<Consumer<MembershipView>> listeners = new CopyOnWriteArrayList<>();
    /** The records of all workers other than the local one. */
    private final SortedMap<String, Member> members = new TreeMap<>();
    /** The service's list, which the load codes follow. */
    private final SortedMap<String, Member> publishedMembers = new TreeMap<>();

    private @Nullable Connection serviceConnection;
    private Registration heartbeatTimer = () -> {};
    private boolean joined;
    private boolean draining;
    private boolean seedNeeded;
    private boolean viewUpdateScheduled;
    private boolean saveScheduled;
    private volatile boolean serviceConnected;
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
        this.figures = new WorkerFigures(controlLoop, () -> view = buildView());
        this.config = config;
        this.store = store;
        this.localName = transport.getLocalIdentity().name();
        this.subscriber = new TopicSubscriber(
                transport, Topic.MEMBERSHIP, () -> List.of(config.serviceAddress()), new Sink(), controlLoop);
        this.peerMonitor = new PeerMonitor(transport, new MonitorOwner());
        for (Member member : store.loadMembers()) {
            if (!member.getName().equals(localName)) {
                members.put(member.getName(), member);
            } else if (member.getIncarnation() >= transport.getLocalIdentity().incarnation()) {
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
        transport
                .getConnection(config.serviceAddress(), Lane.CONTROL)
                .addCloseListener(_ -> firstSnapshot.complete(false));
        Futures.awaitResult(firstSnapshot
                .completeOnTimeout(false, FIRST_SNAPSHOT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenComposeAsync(_ -> nameGuard.checkRecord(publishedMembers.get(localName)), controlLoop));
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
            members.values().forEach(this::monitorPeer);
            announceLocalMember();
        });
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
        return serviceConnected;
    }

    @Override
    public boolean isRegistered() {
        return publishedMembers.containsKey(localName);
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
        if (serviceConnected) {
            transport
                    .getConnection(config.serviceAddress(), Lane.CONTROL)
                    .send(
                            messageType,
                            SlowNodeReport.newBuilder().setName(workerName).build());
        }
    }

    @Override
    public void close() {
        subscriber.close();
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
        Connection connection = transport.getConnection(config.serviceAddress(), Lane.CONTROL);
        if (connection != serviceConnection) {
            serviceConnection = connection;
            setServiceConnected(false);
            connection.addCloseListener(_ -> {
                if (serviceConnection == connection) {
                    setServiceConnected(false);
                    peerMonitor.probeDeadPeers();
                }
            });
            connection
                    .request(HealthMessageTypes.PING, Unpooled.EMPTY_BUFFER, _ -> true, Duration.ofMinutes(1))
                    .thenRunAsync(
                            () -> {
                                setServiceConnected(connection.isOpen());
                                seedService(connection);
                            },
                            controlLoop);
        }
        if (joined) {
            connection.send(
                    HealthMessageTypes.HEARTBEAT,
                    Heartbeat.newBuilder()
                            .setMember(getLocalMember())
                            .setLoad(loadSupplier.getAsInt())
                            .setCalibrationMicros(calibrationSupplier.getAsInt())
                            .setMaxPauseMillis(pauseSupplier.getAsInt())
                            .build());
            if (!serviceConnected) {
                peerMonitor.probeNextPeer();
            }
        }
        seedService(connection);
    }

    private void setServiceConnected(boolean isConnected) {
        if (serviceConnected != isConnected) {
            serviceConnected = isConnected;
            view = buildView();
        }
    }

    /** Sends the records that the service lacks, for example those of workers that died while it was down. */
    private void seedService(Connection connection) {
        if (seedNeeded && serviceConnected) {
            seedNeeded = false;
            List<Member> unknownMembers = members.values().stream()
                    .filter(member -> Members.supersedes(member, publishedMembers.get(member.getName())))
                    .toList();
            if (!unknownMembers.isEmpty()) {
                connection.send(
                        HealthMessageTypes.SEED,
                        MemberList.newBuilder().addAllMembers(unknownMembers).build());
            }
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
                .setReceiver(members.getOrDefault(peerName, Member.getDefaultInstance()))
                .build();
    }

    private void acceptHello(PeerHello hello) {
        Member sender = hello.getSender();
        if (!sender.getName().equals(localName) && Members.supersedes(sender, members.get(sender.getName()))) {
            putMember(sender);
            seedNeeded = true;
            scheduleViewUpdate();
        }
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

    private void putMember(Member member) {
        controlLoop.checkInLoop();
        members.put(member.getName(), member);
        monitorPeer(member);
    }

    private void monitorPeer(Member member) {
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
        store.saveMembers(Stream.concat(members.values().stream(), localMember)
                .map(Members::clearServiceFlags)
                .toList());
    }

    private MembershipView buildView() {
        // The last digest before an outage may show congestion, for which queries would be refused until it ends.
        Set<String> publishedNames = serviceConnected ? publishedMembers.keySet() : Set.of();
        Map<String, Integer> loads = figures.decodeLoads(publishedNames);
        List<WorkerInfo> workers = new ArrayList<>(members.size() + 1);
        for (Member member : members.values()) {
            String name = member.getName();
            workers.add(WorkerInfo.createFrom(member, loads.getOrDefault(name, 0), peerMonitor.isReachable(name)));
        }
        if (config.rack() != null) {
            boolean slow = publishedMembers
                    .getOrDefault(localName, Member.getDefaultInstance())
                    .getSlow();
            Member localMember = getLocalMember().toBuilder().setSlow(slow).build();
            workers.add(WorkerInfo.createFrom(localMember, loads.getOrDefault(localName, 0), true));
        }
        return new MembershipView(workers, figures.decodeCalibrations(publishedNames));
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
            return serviceConnected;
        }

        @Override
        public void handleReachabilityChange() {
            scheduleViewUpdate();
        }
    }

    private final class Sink implements TopicSink {
        private long epoch;
        private long version;

        @Override
        public long getEpoch() {
            return epoch;
        }

        @Override
        public long getVersion() {
            return version;
        }

        @Override
        public void applyDeltas(List<ByteString> deltas) {
            boolean membersChanged = false;
            for (ByteString delta : deltas) {
                membersChanged |= applyMemberList(delta);
                version++;
            }
            if (membersChanged) {
                updateView();
            } else {
                view = buildView();
            }
        }

        @Override
        public void applySnapshot(long newEpoch, TopicSnapshot snapshot, NodeAddress sourceAddress) {
            epoch = newEpoch;
            version = snapshot.version();
            publishedMembers.clear();
            seedNeeded = true;
            applyMemberList(snapshot.payload());
            firstSnapshot.complete(true);
            updateView();
            sendHeartbeat();
        }

        /** Returns whether the list has any member. */
        private boolean applyMemberList(ByteString payload) {
            MemberList list = Payloads.parse(MemberList.parser(), Payloads.wrap(payload));
            for (Member member : list.getMembersList()) {
                publishedMembers.put(member.getName(), member);
                Member known = members.get(member.getName());
                if (member.getName().equals(localName) && config.rack() != null) {
                    rejoinIfDead(member);
                } else if (known != null && Members.supersedes(known, member)) {
                    seedNeeded = true;
                } else {
                    putMember(member);
                }
            }
            figures.applyMemberList(list);
            return list.getMembersCount() > 0;
        }
    }
}
