package io.nyala.health;

import io.netty.buffer.Unpooled;
import io.nyala.health.proto.Member;
import io.nyala.health.proto.PeerHello;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps connections open to every peer, and knows which peers this worker cannot reach. A peer is sent a PeerHello when
 * it is new and whenever its connection has closed, with backoff, until it answers. An open connection costs no traffic.
 * Confined to the control loop.
 */
final class PeerMonitor {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(10);
    private static final int HELLOS_PER_TICK = 32;
    private static final int MAX_BACKOFF_TICKS = 20;

    /** With fewer peers, the handshakes of a starting worker delay no query. See journal/worker-start.md. */
    private static final int MIN_PACED_PEER_COUNT = 16;

    /** Handshakes share one thread, so hundreds of concurrent ones would time out together on a slow processor. */
    private static final int MAX_OPENING_PEER_COUNT = 32;

    /** How long a silent peer counts toward MAX_OPENING_PEER_COUNT, and delays the start of this worker. */
    private static final Duration OPENING_TIMEOUT = Duration.ofSeconds(3);

    /** The worker on whose behalf the monitor sends PeerHello messages. */
    interface Owner {
        PeerHello createHello(String peerName);

        void acceptHello(PeerHello hello);

        /** Returns whether the health service would announce the return of a dead peer. */
        boolean isServiceConnected();

        void handleReachabilityChange();
    }

    private static final class Peer {
        Member member;
        boolean reachable = true;
        boolean helloInFlight;
        boolean wasContacted;
        boolean isConnecting;

        /** Final for the incarnation, since hellos on two connections may arrive out of order. */
        boolean hasConnected;

        int backoffTicks;
        int waitingTicks;
        Registration closeListener = () -> {};

        Peer(Member member) {
            this.member = member;
        }
    }

    private final RpcTransport transport;
    private final Owner owner;
    private final Map<String, Peer> peers = new HashMap<>();
    private final Set<Peer> pendingPeers = new LinkedHashSet<>();
    private final Set<Peer> openingPeers = new HashSet<>();

    /** The peers that were known at the start of this worker, until their connections have opened or failed. */
    private final Set<Peer> awaitedPeers = new HashSet<>();

    private final CompletableFuture<Void> connected = new CompletableFuture<>();
    private boolean tickScheduled;
    private int nextProbeIndex;

    PeerMonitor(RpcTransport transport, Owner owner) {
        this.transport = transport;
        this.owner = owner;
        nextProbeIndex = transport.getLocalIdentity().name().hashCode();
    }

    boolean isReachable(String name) {
        Peer peer = peers.get(name);
        return peer == null || peer.reachable;
    }

    /** Returns whether the peer has just started, and is still busy with handshakes. */
    boolean isPeerConnecting(String name) {
        Peer peer = peers.get(name);
        return peer != null && peer.isConnecting && !Members.isDead(peer.member);
    }

    boolean isLocalWorkerConnecting() {
        return !awaitedPeers.isEmpty();
    }

    CompletableFuture<Void> getConnectedFuture() {
        return connected;
    }

    /** Call once, after updatePeer of the peers that are known when this worker joins. */
    void startConnecting() {
        if (peers.size() >= MIN_PACED_PEER_COUNT) {
            awaitedPeers.addAll(peers.values());
        } else {
            connected.complete(null);
        }
    }

    /** Call with each hello, after updatePeer of its sender. */
    void recordHello(PeerHello hello) {
        Peer peer = peers.get(hello.getSender().getName());
        if (peer != null && peer.member.getIncarnation() == hello.getSender().getIncarnation() && !peer.hasConnected) {
            peer.hasConnected = !hello.getIsConnecting();
            if (peer.isConnecting != hello.getIsConnecting()) {
                peer.isConnecting = hello.getIsConnecting();
                owner.handleReachabilityChange();
            }
        }
    }

    /** Call with each new record of a peer. A new incarnation counts as reachable until a hello fails. */
    void updatePeer(Member member) {
        transport.getControlLoop().checkInLoop();
        Peer peer = peers.get(member.getName());
        if (peer != null && peer.member.getIncarnation() == member.getIncarnation()) {
            peer.member = member;
            if (Members.isDead(member)) {
                enqueuePeer(peer);
            }
            return;
        }
        if (peer != null) {
            peer.closeListener.close();
            pendingPeers.remove(peer);
        }
        Peer newPeer = new Peer(member);
        newPeer.isConnecting = peer != null && peers.size() >= MIN_PACED_PEER_COUNT;
        peers.put(member.getName(), newPeer);
        enqueuePeer(newPeer);
        if (peer != null) {
            finishOpening(peer);
        }
    }

    /** Sends a PeerHello to every peer again, to tell it the local worker's new record. */
    void probeAllPeers() {
        peers.values().forEach(this::enqueuePeer);
    }

    /** Call when the health service is lost: from then on only a hello tells a worker that it was declared dead. */
    void probeDeadPeers() {
        peers.values().stream().filter(peer -> Members.isDead(peer.member)).forEach(this::enqueuePeer);
    }

    /**
     * Sends a PeerHello to one peer that is not dead, in turn. Without the health service, only the answer tells this worker that
     * it was declared dead, since peers that have the service send a dead worker nothing.
     */
    void probeNextPeer() {
        List<Peer> candidates = peers.values().stream()
                .filter(peer -> !Members.isDead(peer.member))
                .toList();
        if (!candidates.isEmpty()) {
            enqueuePeer(candidates.get(Math.floorMod(nextProbeIndex++, candidates.size())));
        }
    }

    private void enqueuePeer(Peer peer) {
        pendingPeers.add(peer);
        scheduleTick();
    }

    private void scheduleTick() {
        if (!tickScheduled && !pendingPeers.isEmpty()) {
            tickScheduled = true;
            transport.getControlLoop().schedule(TICK_INTERVAL, this::handleTick);
        }
    }

    private void handleTick() {
        tickScheduled = false;
        int helloCount = 0;
        for (Peer peer : List.copyOf(pendingPeers)) {
            if (Members.isDead(peer.member) && owner.isServiceConnected()) {
                pendingPeers.remove(peer);
                finishOpening(peer);
            } else if (!peer.helloInFlight
                    && (peer.wasContacted || openingPeers.size() < MAX_OPENING_PEER_COUNT)
                    && --peer.waitingTicks < 0
                    && helloCount++ < HELLOS_PER_TICK) {
                pendingPeers.remove(peer);
                sendHello(peer);
            }
        }
        scheduleTick();
    }

    private void finishOpening(Peer peer) {
        openingPeers.remove(peer);
        if (awaitedPeers.remove(peer) && awaitedPeers.isEmpty()) {
            probeAllPeers();
            connected.complete(null);
        }
    }

    private void sendHello(Peer peer) {
        if (!peer.wasContacted && awaitedPeers.contains(peer)) {
            openingPeers.add(peer);
            transport.getControlLoop().schedule(OPENING_TIMEOUT, () -> finishOpening(peer));
        }
        peer.wasContacted = true;
        peer.helloInFlight = true;
        peer.closeListener.close();
        Connection connection = transport.getConnection(Members.getAddress(peer.member), Lane.CONTROL);
        connection
                .request(
                        HealthMessageTypes.PEER_HELLO,
                        owner.createHello(peer.member.getName()),
                        PeerHello.parser(),
                        HELLO_TIMEOUT)
                .whenCompleteAsync((answer, _) -> handleAnswer(peer, connection, answer), transport.getControlLoop());
    }

    private void handleAnswer(Peer peer, Connection connection, @Nullable PeerHello answer) {
        peer.helloInFlight = false;
        if (answer != null) {
            owner.acceptHello(answer);
        }
        if (peers.get(peer.member.getName()) != peer) {
            return;
        }
        if (answer == null
                || !answer.getSender().getName().equals(peer.member.getName())
                || Members.isDead(peer.member)) {
            handleFailure(peer);
            return;
        }
        peer.backoffTicks = 0;
        setReachable(peer, true);
        peer.closeListener = connection.addCloseListener(_ -> handleFailure(peer));
        // The first wide shuffle would otherwise wait for hundreds of handshakes on each of its receivers.
        if (peers.size() <= Lane.DATA.getMaxIdleConnectionCount()) {
            Connection dataConnection =
                    transport.getConnection(Members.getAddress(peer.member), peer.member.getIncarnation(), Lane.DATA);
            if (openingPeers.contains(peer)) {
                dataConnection
                        .request(HealthMessageTypes.PING, Unpooled.EMPTY_BUFFER, _ -> true, HELLO_TIMEOUT)
                        .whenCompleteAsync((_, _) -> finishOpening(peer), transport.getControlLoop());
            }
        } else {
            finishOpening(peer);
        }
    }

    private void handleFailure(Peer peer) {
        peer.waitingTicks = peer.backoffTicks;
        peer.backoffTicks = Math.min(MAX_BACKOFF_TICKS, 2 * peer.backoffTicks + 1);
        setReachable(peer, false);
        finishOpening(peer);
        enqueuePeer(peer);
    }

    private void setReachable(Peer peer, boolean reachable) {
        transport.getControlLoop().checkInLoop();
        if (peer.reachable != reachable) {
            peer.reachable = reachable;
            owner.handleReachabilityChange();
        }
    }
}
