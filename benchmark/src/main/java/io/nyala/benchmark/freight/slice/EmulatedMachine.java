package io.nyala.benchmark.freight.slice;

import com.google.common.base.Joiner;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/** One worker's processors, and the settings and counters that it shares with the preloaded library machine.c. */
final class EmulatedMachine {
    /** In the order of the struct in machine.c. */
    enum Field {
        MESSAGE_NANOS,
        BYTE_PICOS,
        LOSS_PERCENT,
        DISK_SLOWDOWN,
        MESSAGE_COUNT,
        BYTE_COUNT
    }

    private static final int MEMORY_GIB_PER_PROCESSOR = 4;
    /** bin/nyala chooses the collector by the physical memory, with this threshold. */
    private static final int MAX_PARALLEL_COLLECTOR_GIB = 8;

    final List<Integer> processorIds;
    private final Path library;
    private final Path fieldFile;
    private final ByteBuffer fields;

    EmulatedMachine(List<Integer> processorIds, Path library, Path fieldFile) throws IOException {
        this.processorIds = processorIds;
        this.library = library;
        this.fieldFile = Files.write(fieldFile, new byte[Field.values().length * Long.BYTES]);
        try (FileChannel channel = FileChannel.open(fieldFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            fields = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size())
                    .order(ByteOrder.nativeOrder());
        }
    }

    /** Compiles machine.c into outputDirectory, and returns the library. */
    static Path compileLibrary(Path outputDirectory) throws IOException, InterruptedException {
        Path source = Files.write(
                outputDirectory.resolve("machine.c"), Resources.toByteArray(Resources.getResource("slice/machine.c")));
        Path library = outputDirectory.resolve("machine.so");
        int exitStatus = new ProcessBuilder(
                        "gcc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString())
                .inheritIO()
                .start()
                .waitFor();
        if (exitStatus != 0) {
            throw new IOException("gcc exited with status %d for %s".formatted(exitStatus, source));
        }
        return library;
    }

    /** Returns the options that give a JVM the heap and the collector that it has on a machine of this size. */
    String formatJavaOptions() {
        int memoryGib = MEMORY_GIB_PER_PROCESSOR * processorIds.size();
        return "-XX:MaxRAM=%dg -XX:+Use%sGC"
                .formatted(memoryGib, memoryGib <= MAX_PARALLEL_COLLECTOR_GIB ? "Parallel" : "G1");
    }

    void configureProcess(ProcessBuilder builder) {
        builder.command()
                .addAll(0, List.of("taskset", "--cpu-list", Joiner.on(',').join(processorIds)));
        builder.environment().put("LD_PRELOAD", library.toString());
        builder.environment().put("NYALA_MACHINE_FILE", fieldFile.toString());
    }

    /** Returns the ticks that a processor has spent in each state, in the order of /proc/stat. */
    static long[] readProcessorTicks(int processorId) throws IOException {
        return Files.readAllLines(Path.of("/proc/stat")).stream()
                .filter(line -> line.startsWith("cpu" + processorId + " "))
                .flatMap(line -> Arrays.stream(line.split(" ", -1)).skip(1))
                .mapToLong(Long::parseLong)
                .toArray();
    }

    long getField(Field field) {
        return fields.getLong(field.ordinal() * Long.BYTES);
    }

    void setField(Field field, long value) {
        fields.putLong(field.ordinal() * Long.BYTES, value);
    }
}
