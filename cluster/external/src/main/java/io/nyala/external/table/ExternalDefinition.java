package io.nyala.external.table;

import com.google.protobuf.ByteString;
import io.nyala.external.store.ObjectUrl;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.importing.ColumnCoverage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What CREATE EXTERNAL TABLE or SCHEMA has stated. It names a catalog, but no endpoint or credential.
 *
 * @param properties the keys below, with values that have been validated
 */
public record ExternalDefinition(Map<String, String> properties) {
    public static final String FORMAT = "format";
    public static final String LOCATION = "location";
    public static final String CATALOG = "catalog";
    public static final String NAMESPACE = "namespace";
    public static final String TABLE = "table";
    public static final String HAS_DECLARED_COLUMNS = "has_declared_columns";

    /** In seconds. */
    public static final String REFRESH_INTERVAL = "refresh_interval";

    public static final String ALLOW_ROUNDING = "allow_rounding";
    public static final String ALL_FILES_CURRENT = "all_files_current";
    public static final String EXCLUDE_COLUMNS = ColumnCoverage.OPTION_NAME;

    public static final List<String> OPTION_NAMES =
            List.of(REFRESH_INTERVAL, ALLOW_ROUNDING, ALL_FILES_CURRENT, EXCLUDE_COLUMNS);

    public ExternalDefinition {
        properties = Map.copyOf(properties);
    }

    public static ExternalDefinition of(TableMetadata table) {
        return decodeDefinition(table.getExtensions().getValue(Extension.TABLE_EXTERNAL_DEFINITION));
    }

    public static ExternalDefinition decodeDefinition(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        return new ExternalDefinition(reader.readMap(reader::readString, reader::readString));
    }

    public ByteString encodeDefinition() {
        return new BinaryWriter().writeFields(properties).toBytes();
    }

    public ExternalDefinition withProperties(Map<String, String> newProperties) {
        Map<String, String> merged = new HashMap<>(properties);
        merged.putAll(newProperties);
        return new ExternalDefinition(merged);
    }

    /** Returns the empty string if key is absent. */
    public String getText(String key) {
        return properties.getOrDefault(key, "");
    }

    public boolean isEnabled(String key) {
        return Boolean.parseBoolean(getText(key));
    }

    public boolean isIceberg() {
        return getText(FORMAT).equals("iceberg");
    }

    /** Whether the location is one version of an Iceberg table. */
    public boolean namesMetadataFile() {
        return isIceberg() && getText(LOCATION).matches("(?s).*\\.json(\\.gz)?");
    }

    public boolean hasSameNamespace(ExternalDefinition other) {
        return getText(CATALOG).equals(other.getText(CATALOG))
                && getText(NAMESPACE).equals(other.getText(NAMESPACE));
    }

    public ObjectUrl getLocation() {
        return ObjectUrl.parseUrl(getText(LOCATION));
    }

    /** Returns zero if only statements refresh the table. */
    public Duration getRefreshInterval() {
        return Duration.ofSeconds(Long.parseLong(properties.getOrDefault(REFRESH_INTERVAL, "0")));
    }
}
