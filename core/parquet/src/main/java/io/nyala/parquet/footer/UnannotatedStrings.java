package io.nyala.parquet.footer;

import com.google.protobuf.ByteString;
import io.nyala.vector.type.DataType;
import java.util.stream.IntStream;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Recognizes the strings that Impala and some older writers store as BYTE_ARRAY without an annotation. */
public final class UnannotatedStrings {
    private static final FileColumn.ScalarType TEXT =
            new FileColumn.ScalarType(Type.BYTE_ARRAY, 0, PhysicalFormat.NATIVE, DataType.TEXT, 0);

    private UnannotatedStrings() {}

    /** Returns the schema from which to derive a table: such strings are text, unless their bounds show binary data. */
    public static FileSchema inferSchema(ParquetFooter footer) {
        FileSchema schema = footer.schema();
        if (!footer.origin().mayOmitStringAnnotations()) {
            return schema;
        }
        return new FileSchema(
                schema.columns().stream()
                        .map(column -> column instanceof FileColumn.Supported supported
                                ? supported.replaceScalars(leaf -> isString(leaf, footer) ? TEXT : leaf.scalar())
                                : column)
                        .toList(),
                schema.chunkCount(),
                schema.fieldIdsByPath());
    }

    private static boolean isString(FileColumn.Leaf leaf, ParquetFooter footer) {
        return leaf.scalar().physicalType() == Type.BYTE_ARRAY
                && leaf.scalar().type().equals(DataType.BYTEA)
                && footer.rowGroups().stream()
                        .map(rowGroup -> rowGroup.chunks().get(leaf.chunkIndex()))
                        .noneMatch(chunk -> isBinary(chunk.minimum()) || isBinary(chunk.maximum()));
    }

    private static boolean isBinary(byte @Nullable [] bound) {
        return bound != null
                && (!ByteString.copyFrom(bound).isValidUtf8()
                        || IntStream.range(0, bound.length).anyMatch(index -> bound[index] == 0));
    }
}
