package io.nyala.runtime.setting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionSettingsTest {
    private static final String TABLE_HEADER = "| Setting | Default | Meaning |\n|---|---|---|\n";

    private final SessionSettings settings =
            new SessionSettings("alice", false, Map.of("options", "-c statement_timeout=90s --application-name=a\\ b"));

    @Test
    void resetReturnsToTheStartupValue() {
        settings.setValue(Setting.STATEMENT_TIMEOUT, "120000", false);
        assertThat(settings.getValue(Setting.STATEMENT_TIMEOUT)).isEqualTo("2min");

        settings.resetAll();

        assertThat(settings.getMillis(Setting.STATEMENT_TIMEOUT)).isEqualTo(90_000);
        assertThat(settings.getValue(Setting.APPLICATION_NAME)).isEqualTo("a b");
    }

    @Test
    void localValueEndsWithTheTransactionAndIsReportedBothTimes() {
        settings.drainChangedValues();
        settings.setValue(Setting.TIME_ZONE, "asia/tokyo", true);
        assertThat(settings.drainChangedValues()).isEqualTo(Map.of("TimeZone", "Asia/Tokyo"));

        settings.clearLocalValues();

        assertThat(settings.drainChangedValues()).isEqualTo(Map.of("TimeZone", "UTC"));
    }

    @ParameterizedTest
    @CsvSource({"5.5, +05:30", "-8, -08:00", "UTC+3, -03:00", "GMT-05:30, +05:30"})
    void zoneOffsetsFollowTheSignsOfPostgresql(String text, ZoneOffset expectedOffset) {
        settings.setValue(Setting.TIME_ZONE, text, false);

        assertThat(settings.getZone().getRules().getOffset(Instant.EPOCH)).isEqualTo(expectedOffset);
    }

    @Test
    void searchPathFoldsUnquotedNames() {
        settings.setValue(Setting.SEARCH_PATH, "\"$user\", Sales ,\"A,\"\"b\"", false);

        assertThat(settings.getSearchPath("alice")).containsExactly("alice", "sales", "A,\"b");
    }

    @ParameterizedTest
    @CsvSource({
        "sync_mode, maybe, 22023",
        "max_query_attempts, 0, 22023",
        "statement_timeout, 1 week, 22023",
        "search_path, a b, 22023",
        "disabled_optimizer_rules, absent, 22023",
        "datestyle, German, 0A000",
        "server_version, 16, 55P02"
    })
    void refusesInvalidValues(String name, String text, String expectedCode) {
        assertThatThrownBy(() -> settings.setValue(Setting.getByName(name), text, false))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.fromCode(expectedCode));
    }

    /** With -Dnyala.updateDocs=true, rewrites the table first. */
    @Test
    void referencePageListsEverySetting() throws IOException {
        Path page = Path.of(System.getProperty("nyala.home"), "docs", "settings.md");
        String table = Arrays.stream(Setting.values())
                .map(setting -> "| `%s` | %s | %s |\n"
                        .formatted(
                                setting.getSqlName(),
                                setting.getDefaultValue().isEmpty() ? "" : "`" + setting.getDefaultValue() + "`",
                                setting.getDescription()))
                .collect(Collectors.joining("", TABLE_HEADER, ""));
        if (Boolean.getBoolean("nyala.updateDocs")) {
            String text = Files.readString(page);
            Files.writeString(page, text.substring(0, text.indexOf(TABLE_HEADER)) + table);
        }

        assertThat(Files.readString(page)).endsWith(table);
    }
}
