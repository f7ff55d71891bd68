package io.nyala.parquet.footer;

import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.footer.FileColumn.ScalarType;
import io.nyala.vector.type.TypeKind;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;

/**
 * The footer keys by which Spark and Hive state that a file counts days in the hybrid calendar, which is Julian before
 * 1582-10-15.
 */
final class CalendarMarkers {
    private static final String SPARK_PREFIX = "org.apache.spark.";

    private CalendarMarkers() {}

    /** Returns scalar with its hybridCalendarZone set, if metadata marks values of its type. */
    static ScalarType applyMarkers(ScalarType scalar, Map<String, String> metadata) {
        String sparkVersion = String.valueOf(metadata.get(SPARK_PREFIX + "version"));
        boolean isHybrid;
        if (scalar.format() == PhysicalFormat.INT96_TIMESTAMP) {
            isHybrid = metadata.containsKey(SPARK_PREFIX + "legacyINT96")
                    || sparkVersion.matches("([12]|3\\.0)\\..*")
                    || hasHiveMarker(metadata);
        } else if (scalar.type().kind() == TypeKind.DATE) {
            isHybrid = hasSparkMarker(metadata, sparkVersion) || hasHiveMarker(metadata);
        } else {
            // Spark never rebases a timestamp without a zone.
            isHybrid = scalar.type().kind() == TypeKind.TIMESTAMPTZ && hasSparkMarker(metadata, sparkVersion);
        }
        return isHybrid ? scalar.withHybridCalendar(getWriterZone(metadata)) : scalar;
    }

    private static boolean hasSparkMarker(Map<String, String> metadata, String sparkVersion) {
        return metadata.containsKey(SPARK_PREFIX + "legacyDateTime") || sparkVersion.matches("[12]\\..*");
    }

    private static boolean hasHiveMarker(Map<String, String> metadata) {
        return "false".equalsIgnoreCase(metadata.get("writer.date.proleptic"));
    }

    /** Spark records its zone from version 3.2 on. */
    private static ZoneId getWriterZone(Map<String, String> metadata) {
        String name = metadata.get(SPARK_PREFIX + "timeZone");
        return name == null ? ZoneOffset.UTC : parseZone(name);
    }

    static ZoneId parseZone(String name) {
        try {
            return ZoneId.of(name, ZoneId.SHORT_IDS);
        } catch (DateTimeException e) {
            throw new ParquetFormatException("the writer's time zone \"" + name + "\" is unknown", e);
        }
    }
}
