package io.nyala.testing.sql.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.cluster.Ports;
import io.nyala.common.PortReservation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the sequence of benchmark/README.md on the loopback address, with a bundle that uses the test's class path. */
class FleetScriptsTest {
    private static final Path HOME = Path.of(System.getProperty("nyala.home"));
    private static final int TIMEOUT_MINUTES = 15;

    @TempDir
    Path directory;

    @AutoClose
    final PortReservation ports = Ports.reserveNodePorts(5);

    @BeforeEach
    void packBundle() throws IOException, InterruptedException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        new JarOutputStream(Files.newOutputStream(directory.resolve("classes.jar")), manifest).close();
        runScript("""
                mkdir -p bundle/{benchmark,bin,releases,secrets} release/{bin,lib}
                cp "$0"/benchmark/fleet/*.py "$0"/bin/{jvm.options,lib.sh} bundle/bin
                cp "$0"/bin/{jvm.options,lib.sh,nyala} release/bin
                cp classes.jar bundle/benchmark
                cp classes.jar release/lib
                tar -czf bundle/releases/current.tar.gz -C release .
                cd bundle/secrets
                printf '127.0.0.1 %s\\n' 'driver health catalog' worker worker >hosts
                echo 0123456789abcdef0123 | tee secret >admin-password
                ../../release/bin/nyala certificate create --dir . --name node 127.0.0.1
                """);
    }

    @AfterEach
    void stopNodes() throws IOException, InterruptedException {
        runOnAllMachines("m stop");
    }

    @Test
    void twoClustersRunOnTheSameGeneratedFiles() throws Exception {
        runOnAllMachines("m generate --configuration small --scale 0.0001");
        String traffic = " --rate 20 --sessions 4 --warmup-seconds 0 --seed 1 --check-share 1";
        for (String cluster : new String[] {"first", "second"}) {
            assertThat(runOnAllMachines("m start --cluster %s warm-up-rounds=0; m wait; m import".formatted(cluster)))
                    .contains("Imported 7 tables");
            // 11 s include a whole interval of the usage samples.
            int seconds = cluster.equals("first") ? 2 : 11;
            assertThat(runOnAllMachines("m run --name %s --phases --seconds %d".formatted(cluster, seconds) + traffic))
                    .containsPattern("phases of dashboard, medians of [1-9]")
                    .containsPattern("checked ([1-9]\\d*) of \\1 answers: 0 wrong");
            runOnAllMachines("m usage; m stop");
        }
        assertThat(runScript("bundle/bin/summarize_usage.py output"))
                .containsPattern("second.json.gz: rate 20.*\n.*\n  2 worker machines, JVM cpu ms/query [1-9]");
    }

    private String runOnAllMachines(String commands) throws IOException, InterruptedException {
        return runScript("""
                m() { bundle/bin/machine.py --bind-address 127.0.0.1 --base-port %d $index data/$index output/$index "$@"; }
                for index in 0 1 2; do (%s) & pids+=($!); done
                for pid in "${pids[@]}"; do wait $pid; done
                """.formatted(ports.getBasePort(), commands));
    }

    private String runScript(String script) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("script-output");
        ProcessBuilder builder = new ProcessBuilder("bash", "-ec", script, HOME.toString())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("NYALA_AOT", "off");
        builder.environment().put("NYALA_JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1");
        Process process = builder.start();
        if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
            process.destroyForcibly();
        }
        String output = Files.readString(outputFile);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
