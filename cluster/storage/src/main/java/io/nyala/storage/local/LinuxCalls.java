package io.nyala.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Makes system calls through syscall(2), since linking a function takes tens of milliseconds. */
public final class LinuxCalls {
    public static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
    public static final boolean IS_AVAILABLE = System.getProperty("os.name").equals("Linux")
            && (IS_ARM || System.getProperty("os.arch").equals("amd64"));
    public static final long SYS_CLOSE = IS_ARM ? 57 : 3;

    private LinuxCalls() {}

    /**
     * Returns the result, or the negated errno. Requires IS_AVAILABLE.
     *
     * @param buffer its first four bytes receive errno
     */
    public static long callSystem(
            MemorySegment buffer,
            long number,
            long first,
            long second,
            long third,
            long fourth,
            long fifth,
            long sixth) {
        try {
            long result = (long) Handle.SYSCALL.invokeExact(buffer, number, first, second, third, fourth, fifth, sixth);
            return result < 0 ? -buffer.get(JAVA_INT, 0) : result;
        } catch (Throwable e) {
            throw new IllegalStateException("system call " + number + " could not be made", e);
        }
    }

    /** Linked on first use, and so only on Linux, where errno is all of the captured state. */
    private static final class Handle {
        @SuppressWarnings("restricted")
        static final MethodHandle SYSCALL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(
                                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1),
                        Linker.Option.captureCallState("errno"));
    }
}
