package io.nyala.parquet.footer;

import io.nyala.parquet.ParquetFormatException;
import io.nyala.vector.type.DataType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an import has decided about reading one column of a file, as the text that its column mapping stores. Commas separate
 * the options: the paths of ExcludedFields, zone=ID or legacy-zone=ID for a WriterZone, field= for a FieldProjection, and
 * exact for an external file, whose values no import has checked.
 */
public final class ReadOptions {
    private static final String ZONE_PREFIX = "zone=";
    private static final String LEGACY_ZONE_PREFIX = "legacy-zone=";

    private static final String FIELD_PREFIX = "field=";
    private static final String EXACT_OPTION = "exact";

    private ReadOptions() {}

    /** The result must come first among the options. */
    public static String formatProjection(FieldProjection projection) {
        return FIELD_PREFIX + projection.formatProjection();
    }

    public static String addExactOption(@Nullable String text) {
        return text == null ? EXACT_OPTION : text + "," + EXACT_OPTION;
    }

    /** Returns an argument for ColumnReader. */
    public static boolean requiresExactValues(@Nullable String text) {
        return ("," + text).endsWith("," + EXACT_OPTION);
    }

    /** Returns the column that a mapping's name and options denote, or null if the file is not expected to have it. */
    public static FileColumn.@Nullable Supported resolveColumn(
            FileSchema schema, @Nullable String name, @Nullable String text) {
        return resolveColumn(schema, name, text, _ -> null);
    }

    /** @param constants returns the boxed value of a struct's field, by its id in a FieldProjection, if the file lacks that field */
    public static FileColumn.@Nullable Supported resolveColumn(
            FileSchema schema, @Nullable String name, @Nullable String text, IntFunction<@Nullable Object> constants) {
        if (name == null) {
            return null;
        } else if (text != null && text.startsWith(FIELD_PREFIX)) {
            return FieldProjection.parseProjection(text.split(",", -1)[0].substring(FIELD_PREFIX.length()))
                    .findColumn(schema, constants);
        } else if (schema.findColumn(name) instanceof FileColumn.Supported column) {
            return applyOptions(column, text);
        }
        throw new ParquetFormatException("it has no column \"" + name + "\"");
    }

    /** Returns the options for importing column as type, or null if there are none. */
    public static @Nullable String formatOptions(
            FileColumn.Supported column, DataType type, @Nullable WriterZone zone) {
        List<String> options = new ArrayList<>(ExcludedFields.listUnreadFields(column, type));
        if (zone != null) {
            options.add((zone.usesLegacyRules() ? LEGACY_ZONE_PREFIX : ZONE_PREFIX)
                    + zone.zoneId().getId());
        }
        return options.isEmpty() ? null : String.join(",", options);
    }

    /** @param text a result of formatOptions */
    public static FileColumn.Supported applyOptions(FileColumn.Supported column, @Nullable String text) {
        if (text == null) {
            return column;
        }
        FileColumn.Supported visibleColumn = ExcludedFields.hideFields(column, Set.of(text.split(",", -1)));
        WriterZone zone = findWriterZone(text);
        return zone == null ? visibleColumn : zone.markTimestamps(visibleColumn);
    }

    /** @param text a result of formatOptions */
    public static @Nullable WriterZone findWriterZone(@Nullable String text) {
        for (String option : text == null ? new String[0] : text.split(",", -1)) {
            boolean usesLegacyRules = option.startsWith(LEGACY_ZONE_PREFIX);
            if (usesLegacyRules || option.startsWith(ZONE_PREFIX)) {
                return new WriterZone(ZoneId.of(option.substring(option.indexOf('=') + 1)), usesLegacyRules);
            }
        }
        return null;
    }
}
