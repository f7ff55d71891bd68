package io.nyala.cli.cluster;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.PortReservation;
import io.nyala.common.SqlState;
import io.nyala.daemon.DaemonMain;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The operating system process of one node, found through its pid file. */
public final class NodeProcess {
    /** Set by bin/nyala: an argument file with the options of every JVM. */
    private static final String OPTIONS_FILE_PROPERTY = "nyala.jvmOptionsFile";

    private static final String AOT_CACHE_PROPERTY = "nyala.aotCache";

    /** Replaces the launcher's own class path. A test needs it, since an AOT cache is valid only for the shipped jars. */
    private static final String CLASS_PATH_PROPERTY = "nyala.nodeClassPath";

    private static final String OPTIONS_VARIABLE = "NYALA_JAVA_OPTS";
    private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC\\b");
    private static final int REPORTED_LOG_LINES = 15;

    private final ClusterDirectory directory;
    private final NodeSpec node;

    public NodeProcess(ClusterDirectory directory, NodeSpec node) {
        this.directory = directory;
        this.node = node;
    }

    /** Returns the process if it runs or is paused. Its command line rules out a reused pid and a zombie. */
    public Optional<ProcessHandle> findProcess() throws IOException {
        Path pidFile = directory.getRunFile(node, "pid");
        if (!FileLookups.exists(pidFile)) {
            return Optional.empty();
        }
        String configFile = directory.getRunFile(node, "conf").toRealPath().toString();
        return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                .filter(process -> process.info().commandLine().orElse("").contains(configFile));
    }

    /** Sends a signal, such as STOP or CONT, to all of processes. */
    public static void sendSignal(String signal, List<ProcessHandle> processes)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
        processes.forEach(process -> command.add(Long.toString(process.pid())));
        new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    /** Starts the node with the launcher's own JDK and class path. It survives the launcher and its terminal. */
    Process startProcess(ClusterSpec spec, JvmSizing sizing) throws IOException {
        Path configFile = directory.writeNodeConfig(spec, node).toRealPath();
        List<String> options = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xss64m",
                "-XX:ErrorFile=" + directory.getLogFile(node) + ".crash",
                "-cp",
                getAbsoluteClassPath()));
        String extraOptions = System.getenv().getOrDefault(OPTIONS_VARIABLE, "");
        options.addAll(sizing.createOptions(spec, node.role()));
        if (COLLECTOR_OPTION.matcher(extraOptions).find()) {
            options.removeIf(COLLECTOR_OPTION.asPredicate());
        }
        Pattern.compile("\\S+").matcher(extraOptions).results().forEach(match -> options.add(match.group()));
        Path optionsFile = Files.write(
                directory.getRunFile(node, "jvm"),
                options.stream()
                        .map(option -> '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                        .toList());
        List<String> command = new ArrayList<>();
        command.add(System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup");
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Optional.ofNullable(System.getProperty(OPTIONS_FILE_PROPERTY)).ifPresent(file -> command.add("@" + file));
        // By default a method that was not hot in the training run is not profiled before its 50,000th call.
        Optional.ofNullable(System.getProperty(AOT_CACHE_PROPERTY))
                .ifPresent(file -> command.addAll(List.of(
                        "-XX:AOTCache=" + file, "-XX:+UnlockDiagnosticVMOptions", "-XX:Tier2ProfileDelayFactor=15")));
        command.add("@" + optionsFile);
        // bin/build keeps a build directory while a command line names it.
        command.add("-Dnyala.build=" + System.getProperty("nyala.build", ""));

        command.addAll(List.of(DaemonMain.class.getName(), node.role().getLabel(), configFile.toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.getRoot().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.getLogFile(node).toFile()));
        // glibc otherwise gives each thread its own arena, and the compiler threads leave theirs fragmented.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        Process process = builder.start();
        DurableFiles.replaceFile(
                directory.getRunFile(node, "pid"), Long.toString(process.pid()).getBytes(StandardCharsets.UTF_8));
        return process;
    }

    /** A killed process releases its ports a moment after it has lost its command line. */
    boolean hasFreePorts() {
        return IntStream.range(0, NodeSpec.PORT_COUNT)
                .allMatch(offset -> PortReservation.isFree(node.firstPort() + offset));
    }

    NyalaException createStartError(String problem) throws IOException {
        Path logFile = directory.getLogFile(node);
        List<String> lines = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return new NyalaException(
                SqlState.SYSTEM_ERROR,
                "node %s %s. The end of %s:%n%s"
                        .formatted(
                                node.name(),
                                problem,
                                logFile,
                                String.join(
                                        "\n",
                                        lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size()))));
    }

    /** A node runs in the cluster's directory, where relative entries would not resolve. */
    private static String getAbsoluteClassPath() {
        String classPath = System.getProperty(CLASS_PATH_PROPERTY, System.getProperty("java.class.path"));
        return Arrays.stream(classPath.split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
