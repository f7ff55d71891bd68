package io.nyala.vector.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The SIMD kernels run in JVMs of their own, with the shipped options. */
class KernelsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @TempDir
    Path directory;

    @AfterEach
    void restoreKernels() {
        KernelSwitch.forceKernels(false);
    }

    @Test
    void scalarKernelsMatchTheReference() {
        new KernelComparison(ScalarKernels.INSTANCE).compareAll(40);
    }

    @Test
    void uncompiledSimdKernelsMatchTheReference() {
        assumeSimd();
        new KernelComparison(Kernels.getActive()).compareAll(5);
    }

    /** Without tiered compilation there are no profiles of the Vector API's methods, as in a worker whose compilers are busy. */
    @ParameterizedTest
    @CsvSource({"-XX:MaxVectorSize=64, 16", "-XX:UseAVX=2, 8", "-XX:-TieredCompilation, 16"})
    void compiledSimdKernelsMatchTheReferenceAndAllocateNothing(String option, String maxLaneCount) throws Exception {
        assumeSimd();
        assumeTrue(System.getProperty("os.arch").equals("amd64"));
        runJvm(option, KernelComparison.class.getName(), maxLaneCount);
    }

    @ParameterizedTest
    @CsvSource({"-XX:TieredStopAtLevel=1", "-XX:MaxVectorSize=16"})
    void kernelsStayScalarWithoutC2OrWideVectors(String option) throws Exception {
        assertThat(runJvm(option, Activation.class.getName())).contains("Scans use scalar kernels", "ScalarKernels@");
    }

    @Test
    void kernelsAreScalarWhileCompiledCodeIsMissing() throws Exception {
        assumeSimd();
        assumeTrue(System.getProperty("os.arch").equals("amd64"));
        assertThat(runJvm("-XX:+UseSerialGC", Deoptimization.class.getName()))
                .containsSubsequence(
                        "Compiled the SIMD", "discarded a SIMD kernel", "Compiled the SIMD", "SimdKernels@");
    }

    static final class Activation {
        public static void main(String[] arguments) throws InterruptedException {
            KernelSwitch.startActivation().join();
            System.out.println(Kernels.getActive());
        }
    }

    static final class Deoptimization {
        public static void main(String[] arguments) throws InterruptedException {
            KernelSwitch.startActivation().join();
            try {
                // A failed bounds check makes the JVM discard the compiled method.
                SimdLoops.matchRange(new long[0], Long.SIZE, 0, 0, new long[2]);
            } catch (IndexOutOfBoundsException _) {
                while (Kernels.getActive() instanceof SimdKernels) {
                    KernelSwitch.verifyKernels();
                }
            }
            while (Thread.getAllStackTraces().keySet().stream()
                    .anyMatch(thread -> thread.getName().equals("simd-compilation"))) {
                Thread.sleep(10);
            }
            System.out.println(Kernels.getActive());
        }
    }

    private static void assumeSimd() {
        KernelSwitch.forceKernels(true);
        assumeTrue(Kernels.getActive() instanceof SimdKernels, "the processor has no vectors of 256 or 512 bits");
    }

    /** Returns the output. */
    private String runJvm(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("nyala.home"), "bin", "jvm.options"),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(arguments));
        Path log = directory.resolve("log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(process.waitFor(TIMEOUT) && process.exitValue() == 0)
                    .as(Files.readString(log))
                    .isTrue();
            return Files.readString(log);
        } finally {
            process.destroyForcibly();
        }
    }
}
