package io.nyala.runtime.setting;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ExternalIdentity;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values with which the sessions of a role start, as ALTER ROLE ... SET stores them. */
public final class RoleSettings {
    /** A stored role could be revoked and then block every statement; a stored load_label would skip every later write. */
    private static final Set<Setting> SESSION_ONLY_SETTINGS =
            EnumSet.of(Setting.ROLE, Setting.LOAD_LABEL, Setting.TRANSACTION_ISOLATION, Setting.TRANSACTION_READ_ONLY);

    private RoleSettings() {}

    /** Returns the values by setting name. */
    public static Map<String, String> getValues(Role role) {
        ByteString bytes = role.extensions().getValue(Extension.ROLE_SETTINGS);
        if (bytes.isEmpty()) {
            return Map.of();
        }
        BinaryReader reader = new BinaryReader(bytes);
        return reader.readMap(reader::readString, reader::readString);
    }

    /**
     * Throws if a session could not start with the new value.
     *
     * @param text null to remove the value
     */
    public static Role applyValue(Role role, String name, @Nullable String text) {
        Setting setting = SessionSettings.isCustomName(name) ? null : Setting.getByName(name);
        if (SESSION_ONLY_SETTINGS.contains(setting)) {
            throw new NyalaException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAMETER, "parameter \"" + name + "\" cannot be set for a role");
        }
        Map<String, String> values = new HashMap<>(getValues(role));
        String key = setting == null ? name.toLowerCase(Locale.ROOT) : setting.getSqlName();
        values.compute(key, (_, _) -> text);
        SessionSettings parsed = new SessionSettings(role.name(), role.superuser(), values);
        values.computeIfPresent(key, (_, _) -> parsed.getValue(key));
        return storeValues(role, values);
    }

    public static Role removeValues(Role role) {
        return storeValues(role, Map.of());
    }

    /** Returns the name=value entries of pg_roles.rolconfig, or null if there is none. */
    public static @Nullable List<String> formatEntries(Role role) {
        List<String> entries = Stream.concat(
                        getValues(role).entrySet().stream().map(entry -> entry.getKey() + "=" + entry.getValue()),
                        Stream.concat(
                                Stream.of(RoleLimit.CONCURRENT_QUERIES, RoleLimit.QUERY_MEMORY)
                                        .flatMap(limit -> limit.formatEntry(role).stream()),
                                ExternalIdentity.readFrom(role).formatEntries().stream()))
                .sorted()
                .toList();
        return entries.isEmpty() ? null : entries;
    }

    private static Role storeValues(Role role, Map<String, String> values) {
        ByteString bytes = values.isEmpty()
                ? ByteString.EMPTY
                : new BinaryWriter().writeFields(values).toBytes();
        return role.withExtensions(role.extensions().withValue(Extension.ROLE_SETTINGS, bytes));
    }
}
