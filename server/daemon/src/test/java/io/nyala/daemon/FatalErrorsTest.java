package io.nyala.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FatalErrors;
import io.nyala.common.NyalaException;
import io.nyala.common.RepeatedErrors;
import io.nyala.common.ServiceSteps;
import io.nyala.common.ThreadPools;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each case injects one failure into a process of its own, which must then work or exit. */
class FatalErrorsTest {
    enum Fault {
        POOL_THREAD(true),
        VIRTUAL_THREAD(true),
        LOOP_TASK(true),
        LOOP_TIMEOUT(true),
        LOOP_TERMINATION(true),
        CLASS_INITIALIZER(true),
        ESSENTIAL_THREAD(true),
        FULL_HEAP(true),
        STEP_WITH_FATAL_ERROR(true),
        STEP_WITH_STACK_OVERFLOW(false),
        REPEATING_TIMER(false),
        STACK_OVERFLOW(false),
        CLOSED_TRANSPORT(false);

        final boolean isFatal;

        Fault(boolean isFatal) {
            this.isFatal = isFatal;
        }
    }

    @ParameterizedTest
    @EnumSource
    void processWorksOrExits(Fault fault) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FaultyProcess.class.getName(),
                        fault.name())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isEqualTo(fault.isFatal ? FatalErrors.EXIT_STATUS : 0);
        assertThat(output.contains("and exits")).as(output).isEqualTo(fault.isFatal);
    }

    @Test
    void repeatedErrorsAreFatalOnlyWithoutASuccessInBetween() {
        AtomicLong nanos = new AtomicLong();
        RepeatedErrors errors = new RepeatedErrors("a test", () -> nanos.addAndGet(TimeUnit.SECONDS.toNanos(40)));
        Error error = new OutOfMemoryError("injected");

        assertThat(errors.recordFailure(error)).isFalse();
        assertThat(errors.recordFailure(error)).isFalse();
        errors.recordSuccess();
        assertThat(errors.recordFailure(error)).isFalse();
        assertThat(errors.recordFailure(new IOException("a full disk"))).isFalse();
        assertThat(errors.recordFailure(error)).isFalse();
        assertThat(errors.recordFailure(error)).isTrue();
    }

    @Test
    void aLongPauseOrShortBurstsOfCollectionsAreNoFullHeap() {
        HeapWatchdog watchdog = new HeapWatchdog(Duration.ofSeconds(20));

        assertThat(watchdog.recordSample(60_000, 59_000, 1)).isFalse();
        assertThat(watchdog.recordSample(80_000, 59_000, 1)).isFalse();
        assertThat(watchdog.recordSample(95_000, 73_000, 100)).isFalse();
        assertThat(watchdog.recordSample(101_000, 73_500, 101)).isFalse();
        assertThat(watchdog.recordSample(121_000, 92_000, 200)).isTrue();
    }

    static final class FaultyProcess {
        private FaultyProcess() {}

        private static void throwError() {
            throw new OutOfMemoryError("injected");
        }

        /** Keeps the heap full but for a few blocks, like sessions whose statements fail and are sent again. */
        private static void fillHeap() {
            Deque<byte[]> blocks = new ArrayDeque<>(10_000);
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
            try {
                while (true) {
                    blocks.add(new byte[16 << 10]);
                }
            } catch (OutOfMemoryError _) {
                for (int index = 0; index < 32; index++) {
                    blocks.remove();
                }
            }
            while (System.nanoTime() < endNanos) {
                blocks.add(blocks.remove().clone());
            }
        }

        public static void main(String[] arguments) throws InterruptedException {
            FatalErrors.enableExit();
            NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("node"));
            Fault fault = Fault.valueOf(arguments[0]);
            switch (fault) {
                case POOL_THREAD -> ThreadPools.createOnDemandPool("pool", 1).execute(FaultyProcess::throwError);
                case VIRTUAL_THREAD -> Thread.startVirtualThread(FaultyProcess::throwError);
                case LOOP_TASK -> transport.getControlLoop().execute(FaultyProcess::throwError);
                case LOOP_TIMEOUT ->
                    transport.getControlLoop().schedule(Duration.ofMillis(1), FaultyProcess::throwError);
                case LOOP_TERMINATION -> transport.getDataGroup().next().shutdownGracefully(0, 0, TimeUnit.SECONDS);
                case CLASS_INITIALIZER ->
                    CompletableFuture.supplyAsync(() -> BrokenClass.VALUE)
                            .handle((_, error) -> NyalaException.from(error));
                case ESSENTIAL_THREAD ->
                    Thread.startVirtualThread(FatalErrors.wrapEssential(() -> {
                        throw new IllegalStateException("injected");
                    }));
                case FULL_HEAP -> {
                    HeapWatchdog.startWatching(Duration.ofSeconds(2));
                    // The transport's threads would end the process by an error of their own.
                    transport.close();
                    fillHeap();
                }
                case STEP_WITH_FATAL_ERROR ->
                    ServiceSteps.runStep(
                            () -> {
                                throw new AssertionError("injected");
                            },
                            _ -> {});
                case STEP_WITH_STACK_OVERFLOW ->
                    ServiceSteps.runStep(
                            () -> {
                                throw new StackOverflowError("injected");
                            },
                            _ -> {});
                case REPEATING_TIMER -> {
                    CountDownLatch runs = new CountDownLatch(5);
                    transport.getControlLoop().scheduleRepeating(Duration.ofMillis(1), () -> {
                        runs.countDown();
                        if (runs.getCount() == 4) {
                            throwError();
                        }
                    });
                    runs.await();
                }
                case STACK_OVERFLOW ->
                    Thread.startVirtualThread(() -> {
                                throw new StackOverflowError("injected");
                            })
                            .join();
                case CLOSED_TRANSPORT -> transport.close();
            }
            Thread.sleep(fault.isFatal ? Duration.ofSeconds(60) : Duration.ofMillis(200));
        }
    }

    private static final class BrokenClass {
        static final int VALUE = Integer.parseInt("injected");

        private BrokenClass() {}
    }
}
