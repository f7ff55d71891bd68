package io.nyala.daemon.warmup;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import javax.management.JMException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the work of the JIT compilers into idle time, on Linux. A query triggers compilations, which would otherwise take
 * its processor while it runs. The JVM has one option for both compilers, which cannot change later. See journal/jvm-options.md.
 */
public final class CompilerPriority {
    /** Set by bin/nyala for a worker on its own machine. Beside many other JVMs, the compilers would starve. */
    public static final boolean IS_ENABLED = Boolean.getBoolean("nyala.lowerCompilerPriority");

    static final int LOW_NICE_VALUE = 10;

    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
    /** C1 searches its whole queue for each method, so it needs twice the time if it falls behind. See journal/compiler-tiers.md. */
    private static final Duration C1_LOWERING_DELAY = Duration.ofSeconds(30);
    /** A thread of this policy does not preempt the thread that wakes it. */
    private static final int SCHED_BATCH = 3;

    private static final int PRIO_PROCESS = 0;

    private CompilerPriority() {}

    /** Lowers C2 now, and C1 some time after isWarm, since a cold worker's kernels stay interpreted while C1 waits. */
    public static AutoCloseable startLowering(BooleanSupplier isWarm) {
        Thread thread = Thread.startVirtualThread(() -> {
            lowerThreads("C2 Compiler");
            try {
                while (!isWarm.getAsBoolean()) {
                    Thread.sleep(POLL_INTERVAL);
                }
                Thread.sleep(C1_LOWERING_DELAY);
                // A thread that waited for C1 would get its low priority.
                BlockingCompilation.disableBlocking();
                lowerThreads("C1 Compiler");
            } catch (JMException e) {
                LOG.warn("Cannot clear the compiler directive, so C1 keeps its priority", e);
            } catch (InterruptedException _) {
                // The worker is stopping.
            }
        });
        return thread::interrupt;
    }

    static void lowerThreads(String namePrefix) {
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle setPolicy = linkFunction("sched_setscheduler", ADDRESS);
            MethodHandle setPriority = linkFunction("setpriority", JAVA_INT);
            for (int threadId : findThreadIds(namePrefix)) {
                if ((int) setPolicy.invokeExact(threadId, SCHED_BATCH, arena.allocateFrom(JAVA_INT, 0)) != 0
                        || (int) setPriority.invokeExact(PRIO_PROCESS, threadId, LOW_NICE_VALUE) != 0) {
                    LOG.info("The kernel refused to lower the priority of the thread \"{}\"", namePrefix);
                }
            }
        } catch (Throwable e) {
            LOG.warn("Cannot lower the priority of the thread \"{}\"", namePrefix, e);
        }
    }

    static List<Integer> findThreadIds(String namePrefix) throws IOException {
        List<Integer> threadIds = new ArrayList<>();
        try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path task : tasks) {
                try {
                    if (Files.readString(task.resolve("comm")).startsWith(namePrefix)) {
                        threadIds.add(Integer.valueOf(task.getFileName().toString()));
                    }
                } catch (IOException _) {
                    // The thread has ended.
                }
            }
        }
        return threadIds;
    }

    private static MethodHandle linkFunction(String name, MemoryLayout thirdParameter) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, thirdParameter));
    }
}
