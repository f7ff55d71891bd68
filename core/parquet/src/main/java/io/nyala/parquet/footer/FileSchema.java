package io.nyala.parquet.footer;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The top-level columns of a file. Footers with equal schemas share one instance.
 *
 * @param chunkCount the number of column chunks in each row group
 * @param fieldIdsByPath the Parquet field ids, by the names of a column and its fields. The element of a list has none
 */
public record FileSchema(List<FileColumn> columns, int chunkCount, Map<List<String>, Integer> fieldIdsByPath) {
    /** Returns the column with exactly this name. */
    public @Nullable FileColumn findColumn(String name) {
        for (FileColumn column : columns) {
            if (column.name().equals(name)) {
                return column;
            }
        }
        return null;
    }
}
