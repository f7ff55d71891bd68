package io.nyala.daemon.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsTest {
    @TempDir
    Path directory;

    @Test
    void flagsOverrideTheFileAndDefaultsFillTheRest() throws IOException {
        Path file = writeFile(
                "\uFEFF# comment\r\n\r\nname = first\r\nsql-port=6000\r\n  drain-timeout = 2min\r\nbootstrap = true\r\n");
        Settings settings = Settings.load(NodeRole.WORKER, file, Map.of("name", "second", "query-memory", "3G"));
        assertThat(settings.getValue(DaemonSetting.NAME)).isEqualTo("second");
        assertThat(settings.getValue(DaemonSetting.SQL_PORT)).isEqualTo(6000);
        assertThat(settings.getValue(DaemonSetting.DRAIN_TIMEOUT)).isEqualTo(Duration.ofMinutes(2));
        assertThat(settings.getValue(DaemonSetting.QUERY_MEMORY)).isEqualTo(3L << 30);
        assertThat(settings.getValue(DaemonSetting.BIND_ADDRESS)).isEqualTo("127.0.0.1");
        assertThatThrownBy(() -> settings.getValue(DaemonSetting.DATA_DIRECTORY))
                .hasMessageContaining("data-directory is required");
    }

    @Test
    void namesEveryMistakeWithItsLine() throws IOException {
        Path file = writeFile(
                "data_dir = /data\nsql-port = 70000\njust words\nname = a\nname = b\nrack =\nhealth-address = host\n");
        assertThatThrownBy(() -> Settings.load(NodeRole.WORKER, file, Map.of("drain-timeout", "30")))
                .hasMessageContainingAll(
                        "line 1: unknown setting data_dir; similar settings: data-directory",
                        "line 2: invalid value \"70000\" for sql-port: expected an integer from 1 to 65534",
                        "line 3: expected key = value",
                        "line 5: name is set twice",
                        "line 6: rack has no value",
                        "line 7: invalid value \"host\" for health-address",
                        "flag --drain-timeout: invalid value \"30\" for drain-timeout: expected a duration");
    }

    @Test
    void boundsDurations() {
        assertThat(Settings.load(NodeRole.WORKER, null, Map.of("repair-delay", "2h"))
                        .getValue(DaemonSetting.REPAIR_DELAY))
                .hasMinutes(120);
        assertThatThrownBy(() -> Settings.load(
                        NodeRole.HEALTH, null, Map.of("suspect-timeout", "0s", "repair-delay", "999999999h")))
                .hasMessageContainingAll("suspect-timeout: expected at least 1000ms", "repair-delay: expected at most");
    }

    @Test
    void namesAnUnreadableTlsFile() {
        assertThatThrownBy(() -> createNetworkConfig(Map.of("tls-certificate-file", "missing.pem")))
                .hasMessageContaining("tls-certificate-file missing.pem does not exist");
    }

    @Test
    void requiresTlsBeyondLoopbackUnlessTurnedOff() throws IOException {
        assertThat(createNetworkConfig(Map.of()).transport().tls()).isNull();
        assertThatThrownBy(() -> createNetworkConfig(Map.of("bind-address", "0.0.0.0")))
                .hasMessageContaining("advertised-host is required");
        assertThatThrownBy(() -> createNetworkConfig(Map.of("bind-address", "0.0.0.0", "advertised-host", "node")))
                .hasMessageContaining("TLS is on");
        assertThat(createNetworkConfig(Map.of("bind-address", "0.0.0.0", "advertised-host", "node", "tls", "off"))
                        .transport()
                        .tls())
                .isNull();
    }

    @Test
    void refusesAShortSecret() throws IOException {
        Path secretFile = Files.writeString(directory.resolve("short"), "secret\n");
        assertThatThrownBy(() -> createNetworkConfig(Map.of("secret-file", secretFile.toString())))
                .hasMessageContaining("at least 16 characters");
    }

    /** Run with -Dnyala.updateDocs=true to regenerate the table. */
    @Test
    void referenceInTheDocsIsCurrent() throws IOException {
        StringBuilder table = new StringBuilder("| Setting | Roles | Meaning |\n|---|---|---|\n");
        for (DaemonSetting<?> setting : DaemonSetting.getSettings()) {
            String roles = setting.roles().size() == NodeRole.values().length
                    ? "all"
                    : setting.roles().stream().map(NodeRole::getLabel).collect(Collectors.joining(", "));
            table.append("| `%s` | %s | %s |\n".formatted(setting.key(), roles, setting.getHelpText()));
        }
        Path page = Path.of(System.getProperty("nyala.home"), "docs", "configuration.md");
        String expectedText = Files.readString(page)
                .replaceFirst("(?m)^\\| Setting \\|.*\n(\\|.*\n)*", Matcher.quoteReplacement(table.toString()));
        if (Boolean.getBoolean("nyala.updateDocs")) {
            Files.writeString(page, expectedText);
        }
        assertThat(page).content().contains(table).isEqualTo(expectedText);
    }

    private NetworkConfig createNetworkConfig(Map<String, String> flags) throws IOException {
        Path secretFile = Files.writeString(directory.resolve("secret"), "0123456789abcdef\n");
        return NetworkConfig.createFrom(
                Settings.load(NodeRole.HEALTH, writeFile("name = node\nsecret-file = " + secretFile), flags));
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("nyala.conf"), content);
    }

    @Test
    void everyPathSettingRefusesAUrl() {
        assertThat(DaemonSetting.getSettings())
                .filteredOn(setting -> setting.valueLabel().matches("(FILE|DIRECTORY).*"))
                .contains(DaemonSetting.DATA_DIRECTORY, DaemonSetting.STORAGE_DIRECTORIES)
                .allSatisfy(setting -> assertThatThrownBy(() -> Settings.load(
                                setting.roles().iterator().next(), null, Map.of(setting.key(), "s3://bucket/a")))
                        .hasMessageContaining(setting.key() + ": expected a local path"));
    }
}
