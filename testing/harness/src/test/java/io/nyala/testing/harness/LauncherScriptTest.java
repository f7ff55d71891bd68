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
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de", "JAVA_HOME", System.getProperty("java.home")));
        return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
    }
}
