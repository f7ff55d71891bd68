package io.nyala.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FatalErrors;
import io.nyala.common.NyalaException;
import io.nyala.common.RepeatedErrors;
import io.nyala.common.ThreadPools;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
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

    static final class FaultyProcess {
        private FaultyProcess() {}

        private static void throwError() {
            throw new OutOfMemoryError("injected");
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
