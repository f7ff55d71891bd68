package io.nyala.benchmark.freight.slice;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The processor time of a thread or a process, in ticks of 10 ms.
 *
 * @param name the thread's name without its number
 */
record ThreadTime(String name, long userTicks, long systemTicks) {
    static final String PROCESS_NAME = "whole process";

    /** The index of utime in /proc/PID/stat, counted from the field after the name. stime follows it. */
    private static final int USER_TICKS_INDEX = 11;

    /** Returns the times of process and its threads, by their directories in /proc. It omits those that end meanwhile. */
    static Map<Path, ThreadTime> readTimes(ProcessHandle process) {
        Path processPath = Path.of("/proc", Long.toString(process.pid()));
        Map<Path, ThreadTime> times = new HashMap<>();
        readTime(processPath, true).ifPresent(time -> times.put(processPath, time));
        for (File thread :
                Objects.requireNonNullElse(processPath.resolve("task").toFile().listFiles(), new File[0])) {
            readTime(thread.toPath(), false).ifPresent(time -> times.put(thread.toPath(), time));
        }
        return times;
    }

    ThreadTime addTime(ThreadTime other, int sign) {
        return new ThreadTime(name, userTicks + sign * other.userTicks, systemTicks + sign * other.systemTicks);
    }

    long getTicks() {
        return userTicks + systemTicks;
    }

    private static Optional<ThreadTime> readTime(Path path, boolean isProcess) {
        String line;
        try {
            line = Files.readString(path.resolve("stat"));
        } catch (IOException _) {
            return Optional.empty();
        }
        String name =
                line.substring(line.indexOf('(') + 1, line.lastIndexOf(')')).replaceAll("[-#]\\d.*|-$", "");
        String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
        return Optional.of(new ThreadTime(
                isProcess ? PROCESS_NAME : name,
                Long.parseLong(fields[USER_TICKS_INDEX]),
                Long.parseLong(fields[USER_TICKS_INDEX + 1])));
    }
}
