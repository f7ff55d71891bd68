package io.nyala.storage.local;

import static io.nyala.storage.local.LinuxCalls.IS_ARM;
import static io.nyala.storage.local.LinuxCalls.SYS_CLOSE;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The system calls that open and read a file only if the kernel has it in memory, or rename it without replacing another, which the JDK lacks. Each returns its
 * result, or the negated errno.
 */
public final class LinuxFiles {
    static final int EAGAIN = 11;
    static final int MAX_BLOCKING_BYTES = 2 << 20;

    private static final int EINTR = 4;
    private static final int EEXIST = 17;
    private static final int MAX_READ_BYTES = 128 * 1024;

    private static final long SYS_LSEEK = IS_ARM ? 62 : 8;
    private static final long SYS_PREADV2 = IS_ARM ? 286 : 327;
    private static final long SYS_FADVISE64 = IS_ARM ? 223 : 221;
    private static final long SYS_OPENAT2 = 437;
    private static final long SYS_RENAMEAT2 = IS_ARM ? 276 : 316;

    private static final long AT_FDCWD = -100;
    private static final long O_CLOEXEC = 0x80000;
    private static final long RESOLVE_CACHED = 0x20;
    private static final long RWF_NOWAIT = 8;
    private static final long RENAME_NOREPLACE = 1;
    private static final long POSIX_FADV_RANDOM = 1;
    private static final long SEEK_END = 2;

    /** The layout of a thread's buffer: errno, then a struct open_how or iovec, then a path or the bytes read. */
    private static final long ARGUMENT_OFFSET = 32;

    private static final long OPEN_HOW_BYTES = 24;
    private static final long DATA_OFFSET = 64;

    private static final Charset PATH_CHARSET = Charset.forName(System.getProperty("native.encoding"));
    private static final ThreadLocal<MemorySegment> BUFFER =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(DATA_OFFSET + MAX_READ_BYTES, DATA_OFFSET));

    /** True from Linux 5.12 on, unless a system call filter forbids openat2. */
    static final boolean IS_AVAILABLE = LinuxCalls.IS_AVAILABLE && canOpenRoot();

    private LinuxFiles() {}

    /** Returns a descriptor for reading. Unless mayBlock, it fails if a directory entry is not cached. */
    static int openFile(Path path, boolean mayBlock) {
        MemorySegment buffer = BUFFER.get();
        byte[] name = path.toString().getBytes(PATH_CHARSET);
        MemorySegment.copy(name, 0, buffer, JAVA_BYTE, DATA_OFFSET, name.length);
        buffer.set(JAVA_BYTE, DATA_OFFSET + name.length, (byte) 0);
        buffer.set(JAVA_LONG, ARGUMENT_OFFSET, O_CLOEXEC);
        buffer.set(JAVA_LONG, ARGUMENT_OFFSET + Long.BYTES, 0);
        buffer.set(JAVA_LONG, ARGUMENT_OFFSET + 2 * Long.BYTES, mayBlock ? 0 : RESOLVE_CACHED);
        long address = buffer.address();
        return (int) callSystem(
                buffer, SYS_OPENAT2, AT_FDCWD, address + DATA_OFFSET, address + ARGUMENT_OFFSET, OPEN_HOW_BYTES, 0);
    }

    /** Returns false if the kernel or the file system lacks this kind of rename, or if it has failed for another cause than target. */
    public static boolean tryRenameWithoutReplacing(Path source, Path target) throws FileAlreadyExistsException {
        if (!IS_AVAILABLE) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            long result = LinuxCalls.callSystem(
                    arena.allocate(ARGUMENT_OFFSET, Long.BYTES),
                    SYS_RENAMEAT2,
                    AT_FDCWD,
                    copyPath(source, arena).address(),
                    AT_FDCWD,
                    copyPath(target, arena).address(),
                    RENAME_NOREPLACE,
                    0);
            if (result == -EEXIST) {
                throw new FileAlreadyExistsException(target.toString());
            }
            return result == 0;
        }
    }

    static long getSizeBytes(int descriptor) {
        return callSystem(BUFFER.get(), SYS_LSEEK, descriptor, 0, SEEK_END, 0, 0);
    }

    /** Returns the number of bytes read, at most MAX_READ_BYTES. Unless mayBlock, it fails if the first is not cached. */
    static int readBytes(int descriptor, long position, byte[] target, int offset, int length, boolean mayBlock) {
        MemorySegment buffer = BUFFER.get();
        int result = readToAddress(
                descriptor, position, buffer.address() + DATA_OFFSET, Math.min(length, MAX_READ_BYTES), mayBlock);
        MemorySegment.copy(buffer, JAVA_BYTE, DATA_OFFSET, target, offset, Math.max(0, result));
        return result;
    }

    /** Waits for length bytes, at most MAX_BLOCKING_BYTES. If target is null they are discarded, and so only reach the page cache. */
    static void readFully(int descriptor, long position, int length, @Nullable MemorySegment target)
            throws IOException {
        for (int offset = 0; offset < length; ) {
            MemorySegment part = (target == null ? Sink.BYTES : target).asSlice(offset, length - offset);
            int result = readToAddress(descriptor, position + offset, part.address(), part.byteSize(), true);
            if (result > 0) {
                offset += result;
            } else {
                checkInterrupted(result, position + offset);
            }
        }
    }

    /** Brings a range, as far as the file has it, into the page cache. Returns false if path cannot be opened. */
    static boolean prefetchRange(Path path, long position, int length) throws IOException {
        int descriptor = openFile(path, true);
        if (descriptor < 0) {
            return false;
        }
        try {
            readFully(descriptor, position, Math.clamp(getSizeBytes(descriptor) - position, 0, length), null);
            return true;
        } finally {
            closeFile(descriptor);
        }
    }

    /** Throws unless result, which a blocking read at position has returned without any byte, asks for a retry. */
    static void checkInterrupted(int result, long position) throws IOException {
        if (result == 0) {
            throw new EOFException("the file ends at byte " + position);
        } else if (result != -EINTR) {
            throw new IOException("reading it failed with errno " + -result);
        }
    }

    /** Makes the kernel read only the requested bytes. Its read-ahead would cover the columns that a scan skips. */
    static void disableReadAhead(int descriptor) {
        callSystem(BUFFER.get(), SYS_FADVISE64, descriptor, 0, 0, POSIX_FADV_RANDOM, 0);
    }

    static void closeFile(int descriptor) {
        callSystem(BUFFER.get(), SYS_CLOSE, descriptor, 0, 0, 0, 0);
    }

    private static int readToAddress(int descriptor, long position, long address, long length, boolean mayBlock) {
        MemorySegment buffer = BUFFER.get();
        buffer.set(JAVA_LONG, ARGUMENT_OFFSET, address);
        buffer.set(JAVA_LONG, ARGUMENT_OFFSET + Long.BYTES, length);
        long flags = mayBlock ? 0 : RWF_NOWAIT;
        return (int)
                callSystem(buffer, SYS_PREADV2, descriptor, buffer.address() + ARGUMENT_OFFSET, 1, position, flags);
    }

    private static boolean canOpenRoot() {
        int descriptor = openFile(Path.of("/"), false);
        if (descriptor >= 0) {
            closeFile(descriptor);
        }
        return descriptor >= 0 || descriptor == -EAGAIN;
    }

    private static MemorySegment copyPath(Path path, Arena arena) {
        return arena.allocateFrom(JAVA_BYTE, (path + "\0").getBytes(PATH_CHARSET));
    }

    /** The fifth argument of the system call is 0, which for preadv2 is the high half of a 32-bit position. */
    private static long callSystem(
            MemorySegment buffer, long number, long first, long second, long third, long fourth, long sixth) {
        return LinuxCalls.callSystem(buffer, number, first, second, third, fourth, 0, sixth);
    }

    /** All threads write to it at once, and none reads it. Allocated on first use. */
    private static final class Sink {
        static final MemorySegment BYTES = Arena.global().allocate(MAX_BLOCKING_BYTES);
    }
}
