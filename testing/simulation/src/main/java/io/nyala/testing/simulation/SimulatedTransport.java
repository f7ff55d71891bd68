package io.nyala.testing.simulation;

import io.nyala.rpc.ClusterIdentity;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Lane;
import io.nyala.rpc.MessageHandler;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.protocol.ConnectionPool;
import io.nyala.rpc.protocol.MessageRouter;
import io.nyala.rpc.protocol.RunningTime;
import io.nyala.rpc.protocol.SilenceTimer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One simulated process: its transport and its scheduler. It can be paused and killed. */
public final class SimulatedTransport implements RpcTransport, ControlLoop {
    private static final Duration TICK_INTERVAL = SilenceTimer.getTickInterval(TransportConfig.DEFAULT_SILENCE_TIMEOUT);

    final SimulatedNetwork network;
    final MessageRouter router = new MessageRouter();
    final ConnectionPool pool = new ConnectionPool(target -> SimulatedConnection.open(this, target));
    final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    final Set<SimulatedConnection> watchedConnections = new LinkedHashSet<>();
    long sentBytes;
    long receivedBytes;

    private final Simulator simulator;
    private final Queue<Runnable> deferredTimers = new ArrayDeque<>();
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private NodeIdentity identity;
    private final ClusterIdentity clusterIdentity = new ClusterIdentity();
    private boolean disconnected;
    private boolean paused;
    private boolean killed;

    /** The time that the process's clock has missed. */
    private long suspendedNanos;

    SimulatedTransport(SimulatedNetwork network, NodeIdentity identity) {
        this.network = network;
        this.simulator = network.getSimulator();
        this.identity = identity;
        clusterIdentity.addListener(() -> List.copyOf(connections).forEach(SimulatedConnection::checkCluster));
        scheduleRepeating(ConnectionPool.SWEEP_INTERVAL, pool::closeIdleConnections);
        RunningTime runningTime = new RunningTime(simulator, TICK_INTERVAL.multipliedBy(2));
        scheduleRepeating(TICK_INTERVAL, () -> {
            long stepNanos = runningTime.takeStepNanos();
            List.copyOf(watchedConnections).forEach(connection -> connection.handleTick(stepNanos));
        });
    }

    /** Like SIGSTOP: the process runs nothing, and its connections stay open. */
    public void pauseProcess() {
        paused = true;
    }

    /** Like pauseProcess for duration, during which the clock stops too, as in some suspensions of a virtual machine. */
    public void suspendMachine(Duration duration) {
        pauseProcess();
        simulator.schedule(duration, () -> {
            suspendedNanos += duration.toNanos();
            resumeProcess();
        });
    }

    /** Overdue timers run before the waiting messages, which is the worst order for a timeout. */
    public void resumeProcess() {
        paused = false;
        for (Queue<Runnable> tasks : List.of(deferredTimers, deferredTasks)) {
            while (!tasks.isEmpty() && isRunning()) {
                tasks.remove().run();
            }
        }
    }

    /** Like SIGKILL: the process runs nothing more, and the machine closes its connections. */
    public void killProcess() {
        killed = true;
        closeConnections("the process was killed");
    }

    public boolean isKilled() {
        return killed;
    }

    public boolean isRunning() {
        return !paused && !killed;
    }

    /** Includes frame headers and pings, but not TCP and IP headers. */
    public long getSentBytes() {
        return sentBytes;
    }

    /** Counts as getSentBytes does. */
    public long getReceivedBytes() {
        return receivedBytes;
    }

    @Override
    public NodeIdentity getLocalIdentity() {
        return identity;
    }

    @Override
    public NodeAddress getLocalAddress() {
        return SimulatedNetwork.getAddress(identity.name());
    }

    @Override
    public ClusterIdentity getClusterIdentity() {
        return clusterIdentity;
    }

    @Override
    public void disconnect(String reason) {
        disconnected = true;
        closeConnections(reason);
    }

    public boolean isDisconnected() {
        return disconnected;
    }

    @Override
    public void setIncarnation(long incarnation) {
        identity = new NodeIdentity(identity.name(), incarnation);
        closeConnections("the process has a new incarnation");
    }

    @Override
    public void registerHandler(int messageType, MessageHandler handler) {
        router.registerHandler(messageType, handler);
    }

    @Override
    public Connection getConnection(NodeAddress address, long incarnation, Lane lane) {
        return pool.getConnection(new ConnectionPool.Target(address, incarnation, lane));
    }

    @Override
    public boolean hasConnection(NodeAddress address, long incarnation, Lane lane) {
        return pool.hasConnection(new ConnectionPool.Target(address, incarnation, lane));
    }

    @Override
    public ControlLoop getControlLoop() {
        return this;
    }

    @Override
    public long getReceivedBytes(int messageType) {
        return router.getReceivedBytes(messageType);
    }

    @Override
    public long getNanos() {
        return simulator.getNanos() - suspendedNanos;
    }

    /** A simulation runs on one thread. */
    @Override
    public boolean isInLoop() {
        return true;
    }

    @Override
    public void execute(Runnable task) {
        simulator.schedule(Duration.ZERO, () -> runTask(task));
    }

    @Override
    public Registration schedule(Duration delay, Runnable task) {
        return startTimer(delay, task, false);
    }

    @Override
    public Registration scheduleRepeating(Duration interval, Runnable task) {
        return startTimer(interval, task, true);
    }

    /** Runs task now, or when the process resumes. */
    void runTask(Runnable task) {
        runOrDefer(task, deferredTasks);
    }

    private void runOrDefer(Runnable task, Queue<Runnable> deferred) {
        if (isRunning()) {
            task.run();
        } else if (!killed) {
            deferred.add(task);
        }
    }

    private Registration startTimer(Duration delay, Runnable task, boolean repeating) {
        // A cancelled timer stays in the simulator's queue, and must not retain its task.
        AtomicReference<@Nullable Runnable> pendingTask = new AtomicReference<>(task);
        armTimer(delay, pendingTask, repeating);
        return () -> pendingTask.set(null);
    }

    private void armTimer(Duration delay, AtomicReference<@Nullable Runnable> pendingTask, boolean repeating) {
        Runnable expiry = () -> {
            Runnable task = pendingTask.get();
            if (task != null) {
                task.run();
                if (repeating) {
                    armTimer(delay, pendingTask, true);
                }
            }
        };
        simulator.schedule(delay, () -> runOrDefer(expiry, deferredTimers));
    }

    private void closeConnections(String reason) {
        List.copyOf(connections).forEach(connection -> connection.close(reason));
    }
}
