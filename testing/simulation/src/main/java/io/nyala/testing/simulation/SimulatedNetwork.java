package io.nyala.testing.simulation;

import io.nyala.rpc.Connection;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Machines, each named like its process, and the links between them. It behaves like TCP over a faulty network: loss and
 * partitions delay the messages of a connection, but never reorder or drop them while the connection is open.
 */
public final class SimulatedNetwork {
    private static final int PORT = 7400;
    private static final long MIN_DELAY_NANOS = 100_000;
    private static final long RETRANSMISSION_NANOS = 200_000_000;

    private final Simulator simulator;
    private final Map<String, SimulatedTransport> processes = new HashMap<>();
    private final List<BiPredicate<String, String>> partitions = new ArrayList<>();
    private List<Runnable> healListeners = new ArrayList<>();
    private Duration maxDelay = Duration.ofMillis(2);
    private double lossProbability;
    private Set<String> lossyReceiverNames = Set.of();
    private double inboundLossProbability;
    private MessageDelays messageDelays = (_, _) -> Duration.ZERO;

    /** Holds single messages back, as a socket buffer or a queue of the receiver does. */
    public interface MessageDelays {
        /** @param connection the receiver's end, which may be closed before the message is handled */
        Duration chooseDelay(int messageType, Connection connection);
    }

    public SimulatedNetwork(Simulator simulator) {
        this.simulator = simulator;
    }

    public Simulator getSimulator() {
        return simulator;
    }

    public static NodeAddress getAddress(String name) {
        return new NodeAddress(name, PORT);
    }

    /** Kills the machine's previous process, if any, and starts one whose incarnation is the virtual time. */
    public SimulatedTransport startProcess(String name) {
        SimulatedTransport previous = processes.get(name);
        long incarnation = 1 + simulator.getNanos() / 1_000_000;
        if (previous != null) {
            previous.killProcess();
            incarnation = Math.max(incarnation, previous.getLocalIdentity().incarnation() + 1);
        }
        SimulatedTransport process = new SimulatedTransport(this, new NodeIdentity(name, incarnation));
        processes.put(name, process);
        return process;
    }

    /** Returns the machine's latest process, which may have been killed. */
    public SimulatedTransport getProcess(String name) {
        return Objects.requireNonNull(processes.get(name), name);
    }

    /** Each packet takes up to newMaxDelay. A lost one is sent again after 200 ms, with exponential backoff. */
    public void setConditions(Duration newMaxDelay, double newLossProbability) {
        maxDelay = newMaxDelay;
        lossProbability = newLossProbability;
    }

    /** Replaces the loss probability of setConditions for the packets that are sent to receiverNames. */
    public void setInboundLoss(Set<String> receiverNames, double probability) {
        lossyReceiverNames = receiverNames;
        inboundLossProbability = probability;
    }

    /** Applies to requests and to their responses. */
    public void setMessageDelays(MessageDelays delays) {
        messageDelays = delays;
    }

    /** Runs handler on receiver after the delay of setMessageDelays. */
    void deliverMessage(SimulatedTransport receiver, int messageType, Connection connection, Runnable handler) {
        Duration delay = messageDelays.chooseDelay(messageType, connection);
        if (delay.isZero()) {
            handler.run();
        } else {
            simulator.schedule(delay, () -> receiver.runTask(handler));
        }
    }

    /** Blocks the traffic from each sender to each receiver for which isBlocked holds, until the result is closed. */
    public Registration addPartition(BiPredicate<String, String> isBlocked) {
        partitions.add(isBlocked);
        return () -> {
            partitions.remove(isBlocked);
            List<Runnable> listeners = healListeners;
            healListeners = new ArrayList<>();
            listeners.forEach(Runnable::run);
        };
    }

    /** Blocks the traffic in both directions between names and all other machines. */
    public Registration isolateMachines(Set<String> names) {
        return addPartition((sender, receiver) -> names.contains(sender) != names.contains(receiver));
    }

    /** Runs delivery on receiver after a delay, unless a partition or another cluster id is in between. */
    public void sendPacket(SimulatedTransport sender, SimulatedTransport receiver, Runnable delivery) {
        String senderName = sender.getLocalIdentity().name();
        String receiverName = receiver.getLocalIdentity().name();
        if (partitions.stream().noneMatch(partition -> partition.test(senderName, receiverName))
                && sender.getClusterIdentity()
                                .checkPeer(
                                        receiverName,
                                        receiver.getClusterIdentity().getId())
                        == null) {
            simulator.schedule(
                    simulator.chooseDuration(maxDelay).plusNanos(MIN_DELAY_NANOS), () -> receiver.runTask(delivery));
        }
    }

    @Nullable
    SimulatedTransport findRunningProcess(String name) {
        SimulatedTransport process = processes.get(name);
        return process == null || process.isKilled() || process.isDisconnected() ? null : process;
    }

    /** One direction of a connection. */
    final class Link {
        private final String sender;
        private final String receiver;
        private final Queue<Runnable> heldDeliveries = new ArrayDeque<>(0);
        private long lastArrivalNanos;

        Link(String sender, String receiver) {
            this.sender = sender;
            this.receiver = receiver;
        }

        /** Runs delivery when the packet has reached the receiving machine. */
        void transmit(Runnable delivery) {
            heldDeliveries.add(delivery);
            if (heldDeliveries.size() == 1) {
                releaseDeliveries();
            }
        }

        private void releaseDeliveries() {
            for (BiPredicate<String, String> partition : partitions) {
                if (partition.test(sender, receiver)) {
                    healListeners.add(this::releaseDeliveries);
                    return;
                }
            }
            double probability = lossyReceiverNames.contains(receiver) ? inboundLossProbability : lossProbability;
            while (!heldDeliveries.isEmpty()) {
                long delayNanos = MIN_DELAY_NANOS + simulator.getRandom().nextLong(maxDelay.toNanos());
                for (int lossCount = 0; simulator.getRandom().nextDouble() < probability; lossCount++) {
                    delayNanos += RETRANSMISSION_NANOS << Math.min(lossCount, 8);
                }
                lastArrivalNanos = Math.max(lastArrivalNanos, simulator.getNanos() + delayNanos);
                simulator.scheduleAt(lastArrivalNanos, heldDeliveries.remove());
            }
        }
    }
}
