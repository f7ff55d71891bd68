package io.nyala.parquet.footer;

import io.nyala.vector.DataType;
import org.apache.parquet.format.Type;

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
     */
    record ScalarType(Type physicalType, int valueBytes, ValueFormat format, DataType type, int decimalScale) {}
}
