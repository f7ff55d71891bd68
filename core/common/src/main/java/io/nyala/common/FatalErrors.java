package io.nyala.common;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a node that an Error has left unable to work, so that its peers and its supervisor notice. Thread-safe. */
public final class FatalErrors {
    /** The same status as that of -XX:+ExitOnOutOfMemoryError. */
    public static final int EXIT_STATUS = 3;

    private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

    private static volatile boolean isExitEnabled;

    private FatalErrors() {}

    /** Call once in a process that is one node. In any other process, such as a test, fatal errors are only logged. */
    public static void enableExit() {
        isExitEnabled = true;
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> reportFailure(thread.getName(), error));
    }

    /**
     * Reports that error has escaped all handlers of activity. An Error can strike between any two updates of shared
     * state, and in the cleanup too, so it is fatal. The exception is StackOverflowError, which a client's input can
     * cause.
     */
    public static void reportFailure(String activity, Throwable error) {
        if (error instanceof Error && !(error instanceof StackOverflowError)) {
            exitProcess(activity, error);
        } else {
            LOG.error("Unhandled failure in {}", activity, error);
        }
    }

    /** Returns a body for a thread that nothing would replace, so that any failure which ends it is fatal. */
    public static Runnable wrapEssential(Runnable body) {
        return () -> {
            try {
                body.run();
            } catch (RuntimeException | Error e) {
                exitProcess("the thread " + Thread.currentThread().getName(), e);
            }
        };
    }

    /** Returns an action like exitProcess that allocates nothing, since logging can take a minute while the heap is full. */
    public static Runnable prepareExit(String cause) {
        byte[] line = "ERROR FatalErrors - This node cannot work because %s, and exits%n"
                .formatted(cause)
                .getBytes(StandardCharsets.UTF_8);
        FileOutputStream errorOutput = new FileOutputStream(FileDescriptor.err);
        Runnable nativeExit = linkNativeExit();
        return () -> {
            try {
                errorOutput.write(line);
            } catch (IOException _) {
                // The exit status remains.
            } finally {
                if (isExitEnabled) {
                    nativeExit.run();
                }
            }
        };
    }

    /** Runtime.halt needs an operation of the JVM, which waits behind the full collection that every other thread requests. */
    @SuppressWarnings("restricted")
    private static Runnable linkNativeExit() {
        Linker linker = Linker.nativeLinker();
        MethodHandle call = linker.downcallHandle(FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
        MemorySegment exitFunction = linker.defaultLookup().findOrThrow("_exit");
        // The first call allocates, so it goes to a function without an effect.
        callFunction(call, linker.defaultLookup().findOrThrow("abs"));
        return () -> {
            try {
                callFunction(call, exitFunction);
            } finally {
                haltIfEnabled();
            }
        };
    }

    private static void callFunction(MethodHandle call, MemorySegment function) {
        try {
            call.invokeExact(function, EXIT_STATUS);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C function at " + function, e);
        }
    }

    /** Halts without shutdown hooks, which would wait for the threads that have failed. */
    public static void exitProcess(String activity, Throwable cause) {
        try {
            LOG.error("This node cannot work after a failure in {}, and exits", activity, cause);
        } finally {
            haltIfEnabled();
        }
    }

    private static void haltIfEnabled() {
        if (isExitEnabled) {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }
}
