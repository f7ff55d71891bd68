package io.nyala.health;

import io.nyala.health.proto.Greeting;
import io.nyala.health.proto.Member;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps connections open to every peer, and knows which peers this worker cannot reach. A peer is greeted when
 * it is new and whenever its connection has closed, with backoff, until it answers. An open connection costs no traffic.
 * Confined to the scheduler.
 */
final class PeerMonitor {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final Duration GREETING_TIMEOUT = Duration.ofSeconds(10);
    private static final int GREETINGS_PER_TICK = 32;
    private static final int MAX_BACKOFF_TICKS = 20;

    /** The worker on whose behalf the monitor greets. */
    interface Owner {
        Greeting createGreeting(String peerName);

        void acceptGreeting(Greeting greeting);

        /** Returns whether the health service would announce the return of a dead peer. */
        boolean isServiceConnected();

        void handleReachabilityChange();
    }

    private static final class Peer {
        Member member;
        boolean reachable = true;
        boolean greetingInFlight;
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
    private final Set<Peer> ungreetedPeers = new LinkedHashSet<>();
    private boolean tickScheduled;

    PeerMonitor(RpcTransport transport, Owner owner) {
        this.transport = transport;
        this.owner = owner;
    }

    boolean isReachable(String name) {
        Peer peer = peers.get(name);
        return peer == null || peer.reachable;
    }

    /** Call with each new record of a peer. A new incarnation counts as reachable until a greeting fails. */
    void updatePeer(Member member) {
        transport.getScheduler().checkInLoop();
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
            ungreetedPeers.remove(peer);
        }
        Peer newPeer = new Peer(member);
        peers.put(member.getName(), newPeer);
        enqueuePeer(newPeer);
    }

    /** Greets every peer again, to tell it the local worker's new record. */
    void greetAllPeers() {
        peers.values().forEach(this::enqueuePeer);
    }

    /** Call when the health service is lost: from then on only a greeting tells a worker that it was declared dead. */
    void greetDeadPeers() {
        peers.values().stream().filter(peer -> Members.isDead(peer.member)).forEach(this::enqueuePeer);
    }

    private void enqueuePeer(Peer peer) {
        ungreetedPeers.add(peer);
        scheduleTick();
    }

    private void scheduleTick() {
        if (!tickScheduled && !ungreetedPeers.isEmpty()) {
            tickScheduled = true;
            transport.getScheduler().schedule(TICK_INTERVAL, this::handleTick);
        }
    }

    private void handleTick() {
        tickScheduled = false;
        int greetingCount = 0;
        for (Peer peer : List.copyOf(ungreetedPeers)) {
            if (Members.isDead(peer.member) && owner.isServiceConnected()) {
                ungreetedPeers.remove(peer);
            } else if (!peer.greetingInFlight && --peer.waitingTicks < 0 && greetingCount++ < GREETINGS_PER_TICK) {
                ungreetedPeers.remove(peer);
                greetPeer(peer);
            }
        }
        scheduleTick();
    }

    private void greetPeer(Peer peer) {
        peer.greetingInFlight = true;
        peer.closeListener.close();
        Connection connection = transport.getConnection(Members.getAddress(peer.member), Lane.CONTROL);
        connection
                .request(
                        HealthMessageTypes.GREETING,
                        owner.createGreeting(peer.member.getName()),
                        Greeting.parser(),
                        GREETING_TIMEOUT)
                .whenCompleteAsync((answer, _) -> handleAnswer(peer, connection, answer), transport.getScheduler());
    }

    private void handleAnswer(Peer peer, Connection connection, @Nullable Greeting answer) {
        peer.greetingInFlight = false;
        if (answer != null) {
            owner.acceptGreeting(answer);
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
        transport.getConnection(Members.getAddress(peer.member), peer.member.getIncarnation(), Lane.DATA);
    }

    private void handleFailure(Peer peer) {
        peer.waitingTicks = peer.backoffTicks;
        peer.backoffTicks = Math.min(MAX_BACKOFF_TICKS, 2 * peer.backoffTicks + 1);
        setReachable(peer, false);
        enqueuePeer(peer);
    }

    private void setReachable(Peer peer, boolean reachable) {
        transport.getScheduler().checkInLoop();
        if (peer.reachable != reachable) {
            peer.reachable = reachable;
            owner.handleReachabilityChange();
        }
    }
}
