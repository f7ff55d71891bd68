package io.nyala.daemon.config;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The checked values of a daemon's settings. Every error is reported with its source, key and expected form. */
public final class Settings {
    private final NodeRole role;
    private final Map<String, String> values = new HashMap<>();
    private final Map<String, Path> sourceFilesByKey = new HashMap<>();

    private Settings(NodeRole role) {
        this.role = role;
    }

    /**
     * Reads the "key = value" lines of file, then flags, which take precedence. A file may also hold the settings of
     * other roles, so that the nodes of a machine can share it.
     */
    public static Settings load(NodeRole role, @Nullable Path file, Map<String, String> flags) {
        Settings settings = new Settings(role);
        List<String> errors = new ArrayList<>();
        if (file != null) {
            settings.readFile(file, errors);
            settings.values.keySet().forEach(key -> settings.sourceFilesByKey.put(key, file));
            settings.sourceFilesByKey.keySet().removeAll(flags.keySet());
        }
        flags.forEach((key, value) -> settings.putValue("flag --" + key, key, value, errors));
        if (!errors.isEmpty()) {
            throw createError(String.join("\n", errors));
        }
        return settings;
    }

    public NodeRole getRole() {
        return role;
    }

    /** Returns the given value, or else the declared default. */
    public <T> Optional<T> findValue(DaemonSetting<T> setting) {
        return Optional.ofNullable(values.getOrDefault(setting.key(), setting.defaultValue()))
                .map(setting.parser());
    }

    public <T> T getValue(DaemonSetting<T> setting) {
        return findValue(setting)
                .orElseThrow(
                        () -> createError("setting %s is required: pass --%s %s, or add it to the configuration file"
                                .formatted(setting.key(), setting.key(), setting.valueLabel())));
    }

    /** Returns the configuration file if setting has its value from there, and not from a flag or its default. */
    public Optional<Path> findSourceFile(DaemonSetting<?> setting) {
        return Optional.ofNullable(sourceFilesByKey.get(setting.key()));
    }

    /** Returns the content, without surrounding white space, of the file that setting names. */
    public String readSecretFile(DaemonSetting<Path> setting) {
        Path file = getReadableFile(setting);
        String content = readText(setting.key(), file).strip();
        if (content.isEmpty()) {
            throw createError(setting.key() + " " + file + " is empty");
        }
        return content;
    }

    /** Returns the file that setting names, after checking that this process can read it. */
    Path getReadableFile(DaemonSetting<Path> setting) {
        Path file = getValue(setting);
        if (!Files.isReadable(file)) {
            throw createError("%s %s does not exist, or user %s may not read it"
                    .formatted(setting.key(), file, System.getProperty("user.name")));
        }
        return file;
    }

    static NyalaException createError(String message) {
        return new NyalaException(SqlState.CONFIG_FILE_ERROR, message);
    }

    private void readFile(Path file, List<String> errors) {
        List<String> lines = readText("configuration file", file)
                .replace("\uFEFF", "")
                .lines()
                .toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            String source = file + " line " + (index + 1);
            int separatorIndex = line.indexOf('=');
            String key = line.substring(0, Math.max(0, separatorIndex)).strip();
            if (key.isEmpty()) {
                errors.add(source + ": expected key = value");
            } else if (values.containsKey(key)) {
                errors.add(source + ": " + key + " is set twice");
            } else {
                putValue(source, key, line.substring(separatorIndex + 1).strip(), errors);
            }
        }
    }

    private void putValue(String source, String key, String value, List<String> errors) {
        Optional<DaemonSetting<?>> setting = DaemonSetting.getSettings().stream()
                .filter(candidate -> candidate.key().equals(key))
                .findFirst();
        if (setting.isEmpty()) {
            errors.add(source + ": unknown setting " + key + suggestKey(key));
        } else if (value.isEmpty()) {
            errors.add(source + ": " + key + " has no value");
        } else {
            try {
                var _ = setting.get().parser().apply(value);
                values.put(key, value);
            } catch (IllegalArgumentException | NyalaException e) {
                errors.add("%s: invalid value \"%s\" for %s: %s".formatted(source, value, key, e.getMessage()));
            }
        }
    }

    private static String suggestKey(String key) {
        Set<String> words = Set.copyOf(List.of(key.toLowerCase(Locale.ROOT).split("[-_. ]", -1)));
        List<String> similarKeys = DaemonSetting.getSettings().stream()
                .map(DaemonSetting::key)
                .filter(candidate -> Arrays.stream(candidate.split("-", -1)).anyMatch(words::contains))
                .toList();
        return similarKeys.isEmpty() ? "" : "; similar settings: " + String.join(", ", similarKeys);
    }

    private static String readText(String description, Path file) {
        try {
            return Files.readString(file);
        } catch (NoSuchFileException _) {
            throw createError(description + " " + file + " does not exist");
        } catch (IOException e) {
            throw createError("cannot read " + description + " " + file + ": " + e);
        }
    }
}
