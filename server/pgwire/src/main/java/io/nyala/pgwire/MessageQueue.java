package io.nyala.pgwire;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's messages, for one consumer at a time. A consumer that polls reads the socket itself, which saves a thread
 * switch per request. Otherwise a virtual thread reads ahead, up to a bounded size: while the connection is idle, during
 * COPY, and during a long statement, so that a disconnect cancels it. While it may not read on, it probes the client.
 */
final class MessageQueue {
    private static final int MAX_QUEUED_BYTES = 512 << 10;
    private static final int MESSAGE_OVERHEAD_BYTES = 128;
    static final Duration READ_AHEAD_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration FIRST_COPY_PROBE_INTERVAL = Duration.ofSeconds(5);

    /**
     * A client may read nothing until its COPY ends, so the probes must fit in its socket, and psql prints them. Each interval is longer by this
     * fraction, which makes about 40 probes of 80 bytes in an hour of waiting, and 115 in a year.
     */
    private static final int COPY_PROBE_GROWTH_DIVISOR = 8;

    /** Which thread may read the socket. */
    private enum Owner {
        READER,
        /** The reader, which passes the socket to the waiting consumer after its next message. */
        READER_UNTIL_MESSAGE,
        CONSUMER,
        NOBODY
    }

    private final MessageReceiver receiver;
    private final SharedTimer readAheadTimer;
    private final Runnable prober;
    private final Runnable copyProber;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition consumerCondition = lock.newCondition();
    private final Condition readerCondition = lock.newCondition();
    private final Deque<MessageReceiver.Arrival> arrivals = new ArrayDeque<>();
    private final WaitTimer waitTimer = new WaitTimer();
    private Owner owner = Owner.READER;
    private long queuedBytes;
    private long copyProbeIntervalNanos = FIRST_COPY_PROBE_INTERVAL.toNanos();

    /** Whether the consumer has read the socket since the last run of readAheadTimer. */
    private boolean hasRecentRead;

    private boolean isConsumerWaiting;

    private @Nullable ConnectionException failure;
    private volatile long requestNanos;
    private volatile long earliestSendNanos;

    /**
     * @param readAheadTimer has the interval READ_AHEAD_DELAY
     * @param prober writes to the client, and throws a ConnectionException if that fails
     * @param copyProber replaces prober while COPY data is unread
     */
    MessageQueue(MessageReceiver receiver, SharedTimer readAheadTimer, Runnable prober, Runnable copyProber) {
        this.copyProber = copyProber;
        this.prober = prober;
        this.readAheadTimer = readAheadTimer;
        this.receiver = receiver;
    }

    /** Starts the reading thread, which passes a lost connection to failureListener. */
    void startReading(Consumer<NyalaException> failureListener) {
        Thread.ofVirtual().name("pgwire-reader").start(() -> {
            try {
                readAhead();
                failQueue(ConnectionException.ofLostConnection());
            } catch (ConnectionException e) {
                if (e.hasKind(ErrorKind.UNREACHABLE_PEER)) {
                    failureListener.accept(e);
                }
                failQueue(e);
            }
        });
    }

    /** Returns a System.nanoTime value at which the last message taken had been received. */
    long getRequestNanos() {
        return requestNanos;
    }

    /** Returns a System.nanoTime value at which the last message taken had not arrived yet. */
    long getEarliestSendNanos() {
        return earliestSendNanos;
    }

    /**
     * Waits for a message. After the connection has failed, throws once the earlier messages have been taken.
     *
     * @param isStopRequested checked whenever the queue changes or wakeConsumer is called
     * @return null if isStopRequested is true while the queue is empty
     */
    @Nullable
    FrontendMessage takeMessage(BooleanSupplier isStopRequested) {
        waitTimer.beginWait();
        lock.lock();
        try {
            while (isWaitNeeded()) {
                if (isStopRequested.getAsBoolean()) {
                    return null;
                }
                owner = Owner.READER;
                isConsumerWaiting = true;
                readerCondition.signal();
                consumerCondition.awaitUninterruptibly();
            }
            return removeFirst();
        } finally {
            isConsumerWaiting = false;
            lock.unlock();
        }
    }

    /** Like takeMessage, but returns null if no message begins within timeout. */
    @Nullable
    FrontendMessage pollMessage(Duration timeout) {
        waitTimer.beginWait();
        lock.lock();
        try {
            for (long nanos = timeout.toNanos();
                    isWaitNeeded() && owner != Owner.NOBODY;
                    nanos = consumerCondition.awaitNanos(nanos)) {
                if (nanos <= 0) {
                    return null;
                }
                owner = Owner.READER_UNTIL_MESSAGE;
                isConsumerWaiting = true;
                readerCondition.signal();
            }
            if (!arrivals.isEmpty()) {
                return removeFirst();
            }
            owner = Owner.CONSUMER;
        } catch (InterruptedException e) {
            throw ConnectionException.ofLostConnection();
        } finally {
            isConsumerWaiting = false;
            lock.unlock();
        }
        return readDirectly(timeout);
    }

    /** Whether the client has sent anything, or its close, after the last message taken. Blocks for up to 1 ms. */
    boolean hasFurtherInput() {
        lock.lock();
        try {
            boolean hasInput = !arrivals.isEmpty()
                    || failure != null
                    || receiver.hasUnreadBytes()
                    || receiver.hasInputEnded()
                    || receiver.hasReceivedTerminate();
            if (hasInput || owner != Owner.NOBODY) {
                return hasInput;
            }
            return receiver.awaitInput(Duration.ofMillis(1));
        } finally {
            lock.unlock();
        }
    }

    /** Returns for how long the consumer has been waiting for its next message, or 0. For any thread. */
    long getWaitNanos() {
        return waitTimer.getElapsedNanos();
    }

    void wakeConsumer() {
        runLocked(consumerCondition::signal);
    }

    /** Wakes both threads. The first error is the one reported. */
    void failQueue(ConnectionException error) {
        runLocked(() -> {
            failure = failure == null ? error : failure;
            consumerCondition.signal();
            readerCondition.signal();
        });
    }

    private boolean isWaitNeeded() {
        if (arrivals.isEmpty() && failure != null) {
            throw failure;
        }
        return arrivals.isEmpty();
    }

    private FrontendMessage removeFirst() {
        waitTimer.finishWait();
        MessageReceiver.Arrival arrival = arrivals.removeFirst();
        boolean wasAboveHalf = queuedBytes > MAX_QUEUED_BYTES / 2;
        queuedBytes -= arrival.message().getLength() + MESSAGE_OVERHEAD_BYTES;
        if ((wasAboveHalf && queuedBytes <= MAX_QUEUED_BYTES / 2)
                || arrival.message().getType() == 'X') {
            readerCondition.signal();
        }
        if (arrival.message().getType() == 'Q' || arrival.message().getType() == 'E') {
            copyProbeIntervalNanos = FIRST_COPY_PROBE_INTERVAL.toNanos();
        }
        requestNanos = arrival.receivedNanos();
        earliestSendNanos = arrival.earliestSendNanos();
        return arrival.message();
    }

    /** After an error the consumer remains the owner, and ends the connection. */
    private @Nullable FrontendMessage readDirectly(Duration timeout) {
        FrontendMessage message = null;
        if (receiver.awaitInput(timeout)) {
            MessageReceiver.Arrival arrival = receiver.receiveMessage(() -> {});
            requestNanos = arrival.receivedNanos();
            earliestSendNanos = arrival.earliestSendNanos();
            message = arrival.message();
            waitTimer.finishWait();
        }
        runLocked(() -> {
            owner = Owner.NOBODY;
            hasRecentRead = true;
        });
        return message;
    }

    /** Reads nothing after Terminate: a client that has closed only its output still gets its results. */
    private void readAhead() {
        for (char type = 0; type != 'X'; ) {
            awaitReaderTurn();
            MessageReceiver.Arrival arrival = receiver.receiveMessage(this::awaitIdleConsumer);
            type = arrival.message().getType();
            runLocked(() -> {
                arrivals.addLast(arrival);
                queuedBytes += arrival.message().getLength() + MESSAGE_OVERHEAD_BYTES;
                owner = owner == Owner.READER_UNTIL_MESSAGE ? Owner.NOBODY : owner;
                consumerCondition.signal();
            });
        }
        runLocked(() -> probeWhile(() -> !arrivals.isEmpty()));
    }

    /** A large message that was read ahead would hold its quota for as long as the statement before it waits. */
    private void awaitIdleConsumer() {
        runLocked(() -> probeWhile(() -> !isConsumerWaiting || !arrivals.isEmpty()));
    }

    /** Waits while isBlocked is true, and throws if the connection fails. The caller holds the lock once. */
    private void probeWhile(BooleanSupplier isBlocked) {
        long intervalNanos = READ_AHEAD_DELAY.toNanos();
        try {
            while (failure == null && isBlocked.getAsBoolean()) {
                // The consumer may have yet to take the COPY statement that precedes the data.
                boolean isCopying =
                        arrivals.stream().anyMatch(arrival -> arrival.message().getType() == 'd');
                if (readerCondition.awaitNanos(isCopying ? copyProbeIntervalNanos : intervalNanos) <= 0) {
                    if (isCopying) {
                        copyProbeIntervalNanos += copyProbeIntervalNanos / COPY_PROBE_GROWTH_DIVISOR;
                    } else {
                        intervalNanos = Math.min(intervalNanos + intervalNanos / 4, MAX_PROBE_INTERVAL.toNanos());
                    }
                    lock.unlock();
                    try {
                        (isCopying ? copyProber : prober).run();
                    } finally {
                        lock.lock();
                    }
                }
            }
        } catch (InterruptedException e) {
            throw ConnectionException.ofLostConnection();
        }
        if (failure != null) {
            throw failure;
        }
    }

    private void awaitReaderTurn() {
        lock.lock();
        try {
            if (!isReaderOwner()) {
                awaitOwnership();
            }
            probeWhile(() -> queuedBytes > MAX_QUEUED_BYTES);
        } catch (InterruptedException e) {
            throw ConnectionException.ofLostConnection();
        } finally {
            lock.unlock();
        }
    }

    private boolean isReaderOwner() {
        return owner == Owner.READER || owner == Owner.READER_UNTIL_MESSAGE;
    }

    private void awaitOwnership() throws InterruptedException {
        Runnable check = () -> runLocked(this::checkConsumer);
        hasRecentRead = true;
        readAheadTimer.addTask(check);
        try {
            while (failure == null && !isReaderOwner()) {
                readerCondition.await();
            }
        } finally {
            readAheadTimer.removeTask(check);
        }
    }

    /** Passes the socket to the reader if the consumer has not read it for a whole interval. */
    private void checkConsumer() {
        if (owner == Owner.NOBODY && !hasRecentRead) {
            owner = Owner.READER;
            readerCondition.signal();
        }
        hasRecentRead = false;
    }

    private void runLocked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }
}
