package io.nyala.runtime.setting;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.text.TextFormat;
import io.nyala.optimizer.OptionalRule;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values of one session's settings. Thread-safe, because functions read and set them during a query. */
public final class SessionSettings {
    private static final int MAX_VALUE_LENGTH = 8192;
    private static final int MAX_VALUE_COUNT = 200;
    private static final Set<Setting> REPORTED_SETTINGS = EnumSet.of(
            Setting.APPLICATION_NAME,
            Setting.CLIENT_ENCODING,
            Setting.DATE_STYLE,
            Setting.DEFAULT_TRANSACTION_READ_ONLY,
            Setting.IN_HOT_STANDBY,
            Setting.INTEGER_DATETIMES,
            Setting.INTERVAL_STYLE,
            Setting.IS_SUPERUSER,
            Setting.SERVER_ENCODING,
            Setting.SERVER_VERSION,
            Setting.SESSION_AUTHORIZATION,
            Setting.STANDARD_CONFORMING_STRINGS,
            Setting.TIME_ZONE);
    private static final Pattern STARTUP_OPTION =
            Pattern.compile("\\G\\s*(?:-c\\s*|--)([\\w.-]+)=((?:[^\\s\\\\]++|\\\\.)*+)\\s*");

    /** The values at one moment, which a rollback restores. localValues last until the end of the transaction. */
    public record State(Map<String, String> sessionValues, Map<String, String> localValues) {}

    private final Map<Setting, String> resetValues = new EnumMap<>(Setting.class);

    @GuardedBy("this")
    private final Map<Setting, String> reportedValues = new EnumMap<>(Setting.class);

    @GuardedBy("this")
    private long labelAssignmentCount;

    private final Map<String, String> customResetValues;
    private volatile State state = new State(Map.of(), Map.of());
    private volatile Map.Entry<String, ZoneId> parsedZone = Map.entry("UTC", ZoneOffset.UTC);
    private volatile Map.Entry<String, List<String>> parsedSearchPath = Map.entry("", List.of());

    /** @param startupValues by name, where "options" holds further ones as command-line switches */
    public SessionSettings(String userName, boolean isSuperuser, Map<String, String> startupValues) {
        resetValues.put(Setting.SESSION_AUTHORIZATION, userName);
        resetValues.put(Setting.IS_SUPERUSER, isSuperuser ? "on" : "off");
        startupValues.forEach((name, text) -> {
            if (name.equals("options")) {
                applyStartupOptions(text);
            } else {
                applyStartupValue(name, text);
            }
        });
        customResetValues = state.sessionValues();
    }

    public String getValue(Setting setting) {
        State current = state;
        String localValue = current.localValues().get(setting.getSqlName());
        if (localValue != null) {
            return localValue;
        }
        return switch (setting) {
            case TRANSACTION_ISOLATION -> getValue(Setting.DEFAULT_TRANSACTION_ISOLATION);
            case TRANSACTION_READ_ONLY -> getValue(Setting.DEFAULT_TRANSACTION_READ_ONLY);
            default -> current.sessionValues().getOrDefault(setting.getSqlName(), getResetValue(setting));
        };
    }

    public String getResetValue(Setting setting) {
        return resetValues.getOrDefault(setting, setting.getDefaultValue());
    }

    public boolean isEnabled(Setting setting) {
        return getValue(setting).equals("on");
    }

    public long getInteger(Setting setting) {
        return Long.parseLong(getValue(setting));
    }

    public long getMillis(Setting setting) {
        String value = getValue(setting);
        return value.equals("0") ? 0 : Durations.parseMillis(value).orElseThrow();
    }

    public ZoneId getZone() {
        String name = getValue(Setting.TIME_ZONE);
        Map.Entry<String, ZoneId> zone = parsedZone;
        if (!zone.getKey().equals(name)) {
            zone = Map.entry(name, TextFormat.parseZone(name));
            parsedZone = zone;
        }
        return zone.getValue();
    }

    /** Returns the schema names of search_path, with $user replaced by userName. */
    public List<String> getSearchPath(String userName) {
        String text = getValue(Setting.SEARCH_PATH);
        Map.Entry<String, List<String>> path = parsedSearchPath;
        if (!path.getKey().equals(text)) {
            path = Map.entry(text, SettingValues.splitIdentifiers(Setting.SEARCH_PATH.getSqlName(), text));
            parsedSearchPath = path;
        }
        List<String> schemaNames = new ArrayList<>(path.getValue());
        Collections.replaceAll(schemaNames, "$user", userName);
        return schemaNames;
    }

    public Set<OptionalRule> getDisabledRules() {
        return SettingValues.parseRules(
                Setting.DISABLED_OPTIMIZER_RULES.getSqlName(), getValue(Setting.DISABLED_OPTIMIZER_RULES));
    }

    /** @param text null for the value that the session started with */
    public synchronized void setValue(Setting setting, @Nullable String text, boolean isLocal) {
        if (text == null && setting == Setting.SESSION_AUTHORIZATION) {
            // As in PostgreSQL, this also ends SET ROLE, whatever role the session started with.
            setValue(Setting.ROLE, Setting.ROLE.getDefaultValue(), isLocal);
            return;
        }
        boolean isTransactionMode =
                setting == Setting.TRANSACTION_ISOLATION || setting == Setting.TRANSACTION_READ_ONLY;
        putValue(
                setting.getSqlName(),
                parseValue(setting, text == null ? getResetValue(setting) : text),
                isLocal || isTransactionMode);
        labelAssignmentCount += setting == Setting.LOAD_LABEL ? 1 : 0;
    }

    /** Returns how often load_label has been set or reset, also to the value that it had. */
    public synchronized long getLabelAssignmentCount() {
        return labelAssignmentCount;
    }

    /** Whether name belongs to a setting that the user defines, which has a dot and holds any text. */
    public static boolean isCustomName(String name) {
        return name.indexOf('.') > 0;
    }

    /** Returns the value of a built-in setting, or of a custom one that has been set. */
    public Optional<String> findValue(String name) {
        String key = name.toLowerCase(Locale.ROOT);
        State current = state;
        return Setting.findByName(name)
                .map(this::getValue)
                .or(() -> Optional.ofNullable(current.localValues()
                        .getOrDefault(key, current.sessionValues().get(key))));
    }

    /** Like findValue, but throws for an unknown name. */
    public String getValue(String name) {
        return findValue(name).orElseGet(() -> getValue(Setting.getByName(name)));
    }

    /** @param text null for the value that the session started with, or else the empty one */
    public synchronized void setCustomValue(String name, @Nullable String text, boolean isLocal) {
        if (findValue(name).isEmpty()
                && state.sessionValues().size() + state.localValues().size() >= MAX_VALUE_COUNT) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a session can change at most " + MAX_VALUE_COUNT + " parameters");
        }
        String value = text != null ? text : customResetValues.getOrDefault(name.toLowerCase(Locale.ROOT), "");
        checkText(name, name + value);
        putValue(name.toLowerCase(Locale.ROOT), value, isLocal);
    }

    /** As in PostgreSQL, RESET ALL keeps the role, so that a pooled session does not regain its login role, and the transaction's modes. */
    public synchronized void resetAllExceptRole() {
        Map<String, String> sessionValues = new HashMap<>(customResetValues);
        sessionValues.compute(
                Setting.ROLE.getSqlName(), (name, _) -> state.sessionValues().get(name));
        Map<String, String> localValues = new HashMap<>(state.localValues());
        localValues
                .keySet()
                .retainAll(Stream.of(Setting.ROLE, Setting.TRANSACTION_ISOLATION, Setting.TRANSACTION_READ_ONLY)
                        .map(Setting::getSqlName)
                        .toList());
        state = new State(Map.copyOf(sessionValues), Map.copyOf(localValues));
        labelAssignmentCount++;
    }

    public synchronized void resetAll() {
        labelAssignmentCount++;
        state = new State(customResetValues, state.localValues());
    }

    public State getState() {
        return state;
    }

    public synchronized void restoreState(State savedState) {
        state = savedState;
    }

    public synchronized void clearLocalValues() {
        state = new State(state.sessionValues(), Map.of());
    }

    /** Returns the settings that clients track and whose values differ from those of the last call. */
    public synchronized Map<String, String> drainChangedValues() {
        Map<String, String> changedValues = new LinkedHashMap<>();
        for (Setting setting : REPORTED_SETTINGS) {
            String value = getValue(setting);
            if (!value.equals(reportedValues.put(setting, value))) {
                changedValues.put(setting.getSqlName(), value);
            }
        }
        return changedValues;
    }

    private void applyStartupOptions(String options) {
        Matcher matcher = STARTUP_OPTION.matcher(options);
        int end = 0;
        while (matcher.find()) {
            applyStartupValue(
                    matcher.group(1).replace('-', '_'), matcher.group(2).replaceAll("\\\\(.)", "$1"));
            end = matcher.end();
        }
        if (!options.substring(end).isBlank()) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "invalid startup option: " + options.substring(end))
                    .withHint("Write each option as -c name=value.");
        }
    }

    private void applyStartupValue(String name, String text) {
        if (isCustomName(name)) {
            setCustomValue(name, text, false);
        } else {
            Setting setting = Setting.getByName(name);
            resetValues.put(setting, parseValue(setting, text));
        }
    }

    private void putValue(String name, String value, boolean isLocal) {
        Map<String, String> sessionValues = new HashMap<>(state.sessionValues());
        Map<String, String> localValues = new HashMap<>(state.localValues());
        localValues.remove(name);
        (isLocal ? localValues : sessionValues).put(name, value);
        state = new State(Map.copyOf(sessionValues), Map.copyOf(localValues));
    }

    private static String parseValue(Setting setting, String text) {
        checkText(setting.getSqlName(), text);
        return setting.parseValue(text);
    }

    /** Text with a zero byte can come from an external table, through set_config. */
    private static void checkText(String name, String text) {
        if (text.indexOf(0) >= 0) {
            throw new NyalaException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                    "the name or value of parameter \"" + name + "\" contains a zero byte");
        } else if (text.length() > MAX_VALUE_LENGTH) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "value of parameter \"%s\" exceeds %d characters".formatted(name, MAX_VALUE_LENGTH));
        }
    }

    /** Returns the name of the role whose privileges apply. */
    public String getRoleName() {
        String roleName = getValue(Setting.ROLE);
        return roleName.equals(Setting.ROLE.getDefaultValue()) ? getValue(Setting.SESSION_AUTHORIZATION) : roleName;
    }
}
