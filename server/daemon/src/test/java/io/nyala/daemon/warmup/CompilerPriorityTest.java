package io.nyala.daemon.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CompilerPriorityTest {
    private record Scheduling(int niceValue, int policy) {}

    @Test
    void findsTheCompilerThreadOfThisJvm() throws IOException {
        assertThat(CompilerPriority.findThreadIds("C1 Compiler")).isNotEmpty();
    }

    @Test
    void lowersOnlyTheThreadsWithTheNamePrefix() throws Exception {
        Scheduling original = readScheduling();
        FutureTask<Scheduling> task = new FutureTask<>(() -> {
            CompilerPriority.lowerThreads("lowered");
            return readScheduling();
        });
        Thread.ofPlatform().name("lowered-1").start(task);
        assertThat(task.get().niceValue()).isGreaterThanOrEqualTo(CompilerPriority.LOW_NICE_VALUE);
        assertThat(task.get().policy()).isEqualTo(3);
        assertThat(readScheduling()).isEqualTo(original);
    }

    private static Scheduling readScheduling() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
        return new Scheduling(Integer.parseInt(fields[16]), Integer.parseInt(fields[38]));
    }
}
