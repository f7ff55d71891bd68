package io.nyala.parquet.write;

import io.nyala.vector.DataType;
import java.util.List;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * A column of a file that is being written.
 *
 * @param leafType the column's type, or its element type
 * @param path the schema elements from the column down to its primitive: one, or three for a list
 */
record StoredColumn(DataType leafType, List<SchemaElement> path) {
    boolean isList() {
        return path.size() > 1;
    }

    /** Returns the definition level of a non-NULL scalar. */
    int getValueLevel() {
        return path.size();
    }

    Type getPhysicalType() {
        return path.getLast().getType();
    }

    /** Returns the PLAIN size of a value that is held in a LongVector, with 1 for the bound of a boolean. */
    int getNumberBytes() {
        return switch (getPhysicalType()) {
            case BOOLEAN -> 1;
            case INT32, FLOAT -> Integer.BYTES;
            default -> Long.BYTES;
        };
    }
}
