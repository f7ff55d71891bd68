package io.nyala.vector.kernel;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the SIMD kernels active while C2's code for all of them exists. Any other code for them allocates each vector, which is
 * how this class recognizes it, and is a hundred times slower than the scalar kernels. Thread-safe. See journal/simd-kernels.md.
 */
public final class KernelSwitch {
    private static final Logger LOG = LoggerFactory.getLogger(KernelSwitch.class);
    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    /** Ends the attempt on a processor for which C2 has no instruction for some operation. */
    private static final int MAX_CALL_COUNT = 2000;

    static volatile Kernels activeKernels = ScalarKernels.INSTANCE;

    /** The kernels that verifyKernels probes; null unless a compilation has ended and no thread is probing them. */
    private static final AtomicReference<@Nullable SimdKernels> COMPILED_KERNELS = new AtomicReference<>();

    private static volatile long lastProbeNanos = System.nanoTime();

    private KernelSwitch() {}

    /** Has the SIMD kernels compiled in the background, and then activates them, if this JVM and its processor support them. */
    public static Thread startActivation() {
        return Thread.ofPlatform().daemon().name("simd-compilation").start(() -> {
            String maxTier = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("TieredStopAtLevel")
                    .getValue();
            boolean hasOptions =
                    Object.class.getModule().isExported("jdk.internal.module", KernelSwitch.class.getModule());
            if (hasOptions && maxTier.equals("4") && loadSimdKernels() instanceof SimdKernels kernels) {
                activateOnceCompiled(kernels);
            } else {
                LOG.info(
                        "Scans use scalar kernels, since SIMD needs bin/jvm.options, C2, and vectors of 256 or 512 bits");
            }
        });
    }

    /** Returns to the scalar kernels until the next compilation, if the JVM has discarded a compiled one. Call it often. */
    public static void verifyKernels() {
        long nowNanos = System.nanoTime();
        SimdKernels kernels = nowNanos - lastProbeNanos < PROBE_INTERVAL_NANOS ? null : takeKernels(nowNanos);
        if (kernels != null && isCompiled(kernels)) {
            COMPILED_KERNELS.set(kernels);
        } else if (kernels != null) {
            activeKernels = ScalarKernels.INSTANCE;
            LOG.info("The JVM has discarded a SIMD kernel, so scans use scalar kernels until it is compiled again");
            startActivation();
        }
    }

    /** Activates the scalar kernels, or the SIMD kernels whether or not they are compiled. For tests. */
    public static void forceKernels(boolean usesSimd) {
        activeKernels = usesSimd ? loadSimdKernels() : ScalarKernels.INSTANCE;
    }

    private static @Nullable SimdKernels takeKernels(long nowNanos) {
        lastProbeNanos = nowNanos;
        return COMPILED_KERNELS.getAndSet(null);
    }

    /**
     * Returns the scalar kernels if the processor's vectors have an unsupported size. The supported way to load the module,
     * --add-modules, would keep the JVM from using the linked classes of the AOT cache.
     */
    private static Kernels loadSimdKernels() {
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, "jdk.incubator.vector");
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot load jdk.incubator.vector, which needs the options in bin/jvm.options", e);
        }
        return SimdKernels.isSupported() ? new SimdKernels() : ScalarKernels.INSTANCE;
    }

    private static void activateOnceCompiled(SimdKernels kernels) {
        long startNanos = System.nanoTime();
        for (int callCount = 1; callCount <= MAX_CALL_COUNT; callCount++) {
            if (isCompiled(kernels)) {
                activeKernels = kernels;
                COMPILED_KERNELS.set(kernels);
                LOG.info("Compiled the SIMD kernels in {} ms", (System.nanoTime() - startNanos) / 1_000_000);
                return;
            }
        }
        LOG.warn("Scans use scalar kernels, since the JVM has not compiled the SIMD kernels");
    }

    private static boolean isCompiled(SimdKernels kernels) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
        kernels.runEachLoop();
        return threads.getCurrentThreadAllocatedBytes() == allocatedBytes;
    }
}
