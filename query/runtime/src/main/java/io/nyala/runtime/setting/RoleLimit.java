package io.nyala.runtime.setting;

import com.google.protobuf.ByteString;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A limit that a superuser sets on a role. Each worker enforces it by itself, so that no statement waits for a peer. */
public enum RoleLimit {
    CONNECTIONS("connection_limit", SettingParser.ofInteger(0, Integer.MAX_VALUE)),
    CONCURRENT_QUERIES("max_concurrent_queries", SettingParser.ofInteger(1, Integer.MAX_VALUE)),
    QUERY_MEMORY("max_query_memory", ByteSizes.createParser(16 << 20));

    private final String sqlName;

    @SuppressWarnings("ImmutableEnumChecker") // The parsers are stateless.
    final SettingParser parser;

    RoleLimit(String sqlName, SettingParser parser) {
        this.sqlName = sqlName;
        this.parser = parser;
    }

    public static Optional<RoleLimit> findByName(String name) {
        return Arrays.stream(values())
                .filter(limit -> limit.sqlName.equalsIgnoreCase(name))
                .findFirst();
    }

    /** Returns a count or a number of bytes, or Long.MAX_VALUE if role has no such limit. */
    public long getValue(Role role) {
        return readLimits(role).getOrDefault(sqlName, Long.MAX_VALUE);
    }

    /** @param text null to remove the limit */
    public Role applyValue(Role role, @Nullable String text) {
        Map<String, Long> limits = new HashMap<>(readLimits(role));
        limits.compute(sqlName, (_, _) -> text == null ? null : Long.valueOf(parser.parseValue(sqlName, text)));
        ByteString bytes = limits.isEmpty()
                ? ByteString.EMPTY
                : new BinaryWriter().writeFields(limits).toBytes();
        return role.withExtensions(role.extensions().withValue(Extension.ROLE_LIMITS, bytes));
    }

    /** Returns name=value, or nothing if role has no such limit. */
    Optional<String> formatEntry(Role role) {
        return Optional.ofNullable(readLimits(role).get(sqlName))
                .map(value -> sqlName + "=" + (this == QUERY_MEMORY ? (value >> 20) + "MB" : value.toString()));
    }

    private static Map<String, Long> readLimits(Role role) {
        ByteString bytes = role.extensions().getValue(Extension.ROLE_LIMITS);
        if (bytes.isEmpty()) {
            return Map.of();
        }
        BinaryReader reader = new BinaryReader(bytes);
        return reader.readMap(reader::readString, reader::readLong);
    }
}
