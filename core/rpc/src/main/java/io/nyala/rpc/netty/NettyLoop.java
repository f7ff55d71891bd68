package io.nyala.rpc.netty;

import io.netty.channel.EventLoop;
import io.nyala.common.FatalErrors;
import io.nyala.common.RepeatedErrors;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks and timers of one Netty event loop. The data loops use this class too. */
final class NettyLoop implements ControlLoop {
    private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);

    private final EventLoop eventLoop;

    NettyLoop(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public boolean isInLoop() {
        return eventLoop.inEventLoop();
    }

    /** Drops task if the event loop has been shut down. */
    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runTask(task));
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a task after shutdown", e);
        }
    }

    @Override
    public Registration schedule(Duration delay, Runnable task) {
        return startTimer(() -> eventLoop.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS));
    }

    @Override
    public Registration scheduleRepeating(Duration interval, Runnable task) {
        long nanos = interval.toNanos();
        RepeatedErrors errors = new RepeatedErrors("a timer of an event loop", this);
        return startTimer(() -> eventLoop.scheduleWithFixedDelay(
                () -> runRepeatedTask(task, errors), nanos, nanos, TimeUnit.NANOSECONDS));
    }

    private static Registration startTimer(Supplier<Future<?>> starter) {
        try {
            Future<?> timer = starter.get();
            return () -> timer.cancel(false);
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a timer after shutdown", e);
            return () -> {};
        }
    }

    /** Nothing repeats task, which may be the only one that completes a request or enforces its timeout. */
    private static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            FatalErrors.reportFailure("a task of an event loop", e);
        }
    }

    /** A timer's future would hide the error, and end the repetition. */
    private static void runRepeatedTask(Runnable task, RepeatedErrors errors) {
        try {
            task.run();
            errors.recordSuccess();
        } catch (RuntimeException | Error e) {
            errors.recordFailure(e);
            LOG.error("A timer task failed", e);
        }
    }
}
