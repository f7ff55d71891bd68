package io.nyala.benchmark.freight.slice;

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

/** One worker's processor, and the settings and counters that it shares with the preloaded library machine.c. */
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

    /** What bin/nyala chooses on a machine of the fleet. */
    static final String JAVA_OPTIONS = "-XX:MaxRAM=4g -XX:+UseParallelGC";

    private final int processorId;
    private final Path library;
    private final Path fieldFile;
    private final ByteBuffer fields;

    EmulatedMachine(int processorId, Path library, Path fieldFile) throws IOException {
        this.processorId = processorId;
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

    void configureProcess(ProcessBuilder builder) {
        builder.command().addAll(0, List.of("taskset", "--cpu-list", Integer.toString(processorId)));
        builder.environment().put("LD_PRELOAD", library.toString());
        builder.environment().put("NYALA_MACHINE_FILE", fieldFile.toString());
    }

    /** Returns the ticks that the processor has spent in each state, in the order of /proc/stat. */
    long[] readProcessorTicks() throws IOException {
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
