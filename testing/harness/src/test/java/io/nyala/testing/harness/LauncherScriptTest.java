package io.nyala.testing.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs bin/nyala in the layout of a release, whose only jar refers to the class path of this test. */
class LauncherScriptTest {
    private static final Path HOME = Path.of(System.getProperty("nyala.home"));

    /** A full disk and a refused connection are recognized by such messages. */
    @Test
    void messagesOfTheCLibraryAreEnglishInEveryLocale(@TempDir Path release) throws IOException {
        createRelease(release);
        String unwritablePath =
                Files.createFile(release.resolve("file")).resolve("tls").toString();

        Prerequisite.require(
                runInGerman("mkdir", unwritablePath).contains("kein Verzeichnis"),
                "the translations of the C library, which bin/test installs");
        assertThat(runInGerman(release + "/bin/nyala", "certificate", "create", "--dir", unwritablePath, "localhost"))
                .contains("Not a directory");
    }

    /** -XX:MaxRAM stands for the limit that the JVM reads from a cgroup. */
    @ParameterizedTest
    @CsvSource({"1024, false", "1536, false", "2048, false", "4096, false", "16384, true"})
    void theMemoryLimitOfAContainerDecidesHeapAndCollector(long limitMib, boolean usesG1, @TempDir Path release)
            throws IOException {
        createRelease(release);

        Map<String, String> flags = readWorkerFlags(release, "-XX:MaxRAM=" + limitMib + "m");

        assertThat(flags).containsEntry("UseG1GC", Boolean.toString(usesG1));
        assertThat(Long.parseLong(flags.get("MaxHeapSize")) >> 20).isBetween(limitMib * 59 / 100, limitMib * 61 / 100);
    }

    /** OMP_NUM_THREADS sets the result of nproc. */
    @ParameterizedTest
    @CsvSource({
        "-XX:MaxRAM=256g, 64, 153, false",
        "-XX:MaxRAM=256g, 16, 48, false",
        "-XX:MaxRAM=256g, 8, 29, true",
        "-XX:MaxRAM=64g, 64, 29, true",
        "-XX:MaxRAM=64g -Xmx32g, 4, 32, false",
        "-XX:MaxRAM=256g -Xmx31g, 64, 31, true"
    })
    void aLargeMachineGetsALargeHeapAndItsOwnAotCache(
            String javaOptions, String processorCount, long heapGib, boolean isCompressed, @TempDir Path release)
            throws IOException {
        createRelease(release);
        runCommand(
                Map.of(),
                "bash",
                "-c",
                "nyala_home=$(cd $0; pwd -P); source $0/bin/lib.sh; find_build; touch $aot_cache $aot_cache-large",
                release.toString());

        Map<String, String> flags = parseFlags(runCommand(
                Map.of(
                        "NYALA_JAVA_OPTS",
                        javaOptions + " -XX:+PrintFlagsFinal",
                        "NYALA_AOT",
                        "on",
                        "OMP_NUM_THREADS",
                        processorCount),
                release + "/bin/nyala",
                "worker",
                "--help"));

        assertThat(Long.parseLong(flags.get("MaxHeapSize")) >> 30).isEqualTo(heapGib);
        assertThat(flags).containsEntry("UseCompressedOops", Boolean.toString(isCompressed));
        assertThat(flags.get("AOTCache")).endsWith(isCompressed ? ".aot" : ".aot-large");
    }

    @Test
    void aWorkerLoadsNoMachineCodeFromTheAotCache(@TempDir Path release) throws IOException {
        createRelease(release);

        assertThat(runWorkerHelp(release, "-XX:+PrintCommandLineFlags")).contains("-XX:-AOTAdapterCaching");
    }

    @Test
    void anInvalidHeapSizeIsNamed(@TempDir Path release) throws IOException {
        createRelease(release);

        assertThat(runWorkerHelp(release, "-Xmx4x")).contains("memory options of NYALA_JAVA_OPTS: -Xmx4x");
    }

    private static Map<String, String> readWorkerFlags(Path release, String javaOptions) throws IOException {
        return parseFlags(runWorkerHelp(release, javaOptions + " -XX:+PrintFlagsFinal"));
    }

    private static Map<String, String> parseFlags(String output) {
        return output.lines()
                .map(line -> line.strip().split(" +", -1))
                .filter(words -> words.length > 3 && words[2].equals("="))
                .collect(Collectors.toMap(words -> words[1], words -> words[3]));
    }

    private static String runWorkerHelp(Path release, String javaOptions) throws IOException {
        return runCommand(Map.of("NYALA_JAVA_OPTS", javaOptions), release + "/bin/nyala", "worker", "--help");
    }

    private static void createRelease(Path release) throws IOException {
        Path scripts = Files.createDirectory(release.resolve("bin"));
        for (String name : List.of("nyala", "lib.sh", "jvm.options")) {
            Files.copy(HOME.resolve("bin").resolve(name), scripts.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(release.resolve("lib")).resolve("nyala.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    private static String runInGerman(String... command) throws IOException {
        return runCommand(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"), command);
    }

    private static String runCommand(Map<String, String> environment, String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().putAll(environment);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
    }
}
