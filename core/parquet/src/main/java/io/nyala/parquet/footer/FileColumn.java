package io.nyala.parquet.footer;

import io.nyala.vector.DataType;
import java.time.ZoneId;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** A top-level column of a file. */
public sealed interface FileColumn {
    String name();

    /** @param description such as "a map" */
    record Unsupported(String name, String description) implements FileColumn {}

    /**
     * A scalar, or a list of scalars.
     *
     * @param chunkIndex the index among the column chunks of a row group
     * @param valueLevel the definition level of a non-NULL scalar
     * @param elementLevel the definition level from which a list has an element, or 0 if the column is no list
     */
    record Supported(String name, int chunkIndex, ScalarType scalar, int valueLevel, int elementLevel)
            implements FileColumn {
        public boolean isList() {
            return elementLevel > 0;
        }

        /** Returns the SQL type that holds every value of the column. */
        public DataType getType() {
            return isList() ? DataType.ofArray(scalar.type()) : scalar.type();
        }
    }

    /**
     * @param valueBytes the size of a physical value; 0 for BOOLEAN and BYTE_ARRAY
     * @param decimalScale the scale of a DECIMAL, which type lacks beyond 38 digits
     * @param hybridCalendarZone the writer's zone if it counted days in the hybrid Julian calendar, and otherwise null
     */
    record ScalarType(
            Type physicalType,
            int valueBytes,
            ValueFormat format,
            DataType type,
            int decimalScale,
            @Nullable ZoneId hybridCalendarZone) {
        ScalarType(Type physicalType, int valueBytes, ValueFormat format, DataType type, int decimalScale) {
            this(physicalType, valueBytes, format, type, decimalScale, null);
        }

        ScalarType withHybridCalendar(ZoneId zone) {
            return new ScalarType(physicalType, valueBytes, format, type, decimalScale, zone);
        }
    }
}
