package io.nyala.execution.index;

import com.google.protobuf.ByteString;
import io.nyala.execution.cache.CacheKeyBuilder;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.parquet.encoding.BloomFilter;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.parquet.footer.WriterZone;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SystemColumns;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The index of one column. As an EntryBuilder it computes the postings of each IndexSource, from which the shards are filled. */
public record IndexLayout(int tableId, int columnId, DataType type, ByteString digest) implements EntryBuilder {
    /** Covers Postings and hashKey. */
    private static final long FORMAT_VERSION = 1;

    private static final Set<TypeKind> SUPPORTED_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.UUID,
            TypeKind.BYTEA,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);

    /** The digest has no release in it, so that workers of two releases can serve each other. */
    public static IndexLayout createLayout(int tableId, int columnId, DataType type) {
        return new IndexLayout(
                tableId,
                columnId,
                type,
                new CacheKeyBuilder()
                        .addValue(List.of("index", FORMAT_VERSION, (long) tableId, (long) columnId, type.toString()))
                        .buildKey());
    }

    /** Whether equal values of type have equal bytes. */
    public static boolean supportsType(DataType type) {
        return SUPPORTED_KINDS.contains(type.kind());
    }

    public static long hashKey(FlatVector keys, int row) {
        long hash = keys instanceof BytesVector strings
                ? BloomFilter.hashBytes(strings.data(), strings.starts()[row], strings.lengths()[row])
                : HashCommon.murmurHash3(((LongVector) keys).values()[row]);
        return hash >>> (Long.SIZE - Postings.HASH_BITS);
    }

    /** Returns at least one source. */
    public List<IndexSource> listSources(DataFile file, ColumnMapping mapping) {
        BinaryWriter writer = new BinaryWriter()
                .writeFields(file.sizeBytes(), file.rowCount(), file.checksum(), file.externalSource())
                .writeValue(mapping.findName(columnId))
                .writeValue(mapping.findReadOptions(columnId));
        WriterZone zone = ReadOptions.findWriterZone(mapping.findReadOptions(columnId));
        if (zone != null) {
            // A JDK with other rules for that zone reads other values from the same file.
            writer.writeFields(zone.getRulesVersion());
        }
        byte[] identity = writer.toBytes().toByteArray();
        long fingerprint = BloomFilter.hashBytes(identity, 0, identity.length);
        List<IndexSource> sources = new ArrayList<>(1);
        do {
            sources.add(new IndexSource(file.getContentId(), fingerprint, sources.size()));
        } while ((long) sources.size() * IndexSource.MAX_ROW_COUNT < file.rowCount());
        return sources;
    }

    @Override
    public ByteString getDigest() {
        return digest;
    }

    @Override
    public List<ByteString> listSourceKeys(ScanSplit split) {
        return listSources((DataFile) split.file(), split.mapping()).stream()
                .map(source -> IndexSource.encodeSources(List.of(source)))
                .toList();
    }

    @Override
    public EntryBuilder.Content buildEntry(ByteString sourceKey, List<ScanSplit> splits, EntryBuilder.FileQuery query) {
        ScanSplit split = splits.getFirst();
        DataFile file = (DataFile) split.file();
        DataFile content = new DataFile(
                file.getContentId(),
                file.sizeBytes(),
                file.rowCount(),
                file.checksum(),
                file.replicaSetId(),
                file.columnMappingId(),
                file.partitionValues(),
                file.externalSource());
        long firstRow = (long) IndexSource.decodeSources(sourceKey).getFirst().partIndex() * IndexSource.MAX_ROW_COUNT;
        Postings postings =
                new Postings(Postings.HASH_BITS, (int) Math.min(file.rowCount() - firstRow, IndexSource.MAX_ROW_COUNT));
        query.runPlan(
                createScan(firstRow),
                List.of(new ScanSplit(content, split.mapping(), List.of())),
                ZoneOffset.UTC,
                batch -> {
                    FlatVector keys = batch.getColumn(0).toFlat();
                    long[] rowIndexes = ((LongVector) batch.getColumn(1).toFlat()).values();
                    for (int row = 0; row < batch.rowCount(); row++) {
                        if (!keys.isNull(row)) {
                            postings.addPosting(hashKey(keys, row), 0, (int)
                                    ((rowIndexes[row] - firstRow) / SystemColumns.BLOCK_ROW_COUNT));
                        }
                    }
                    return true;
                });
        return postings.encodeEntry();
    }

    private TableScan createScan(long firstRow) {
        Column key = new Column(0, "key", type);
        Column rowIndex = new Column(1, "row_index", DataType.BIGINT);
        Expression filter = new Expression.And(List.of(
                new Comparison(ComparisonOperator.GREATER_OR_EQUAL, rowIndex, new Literal(firstRow, DataType.BIGINT)),
                new Comparison(
                        ComparisonOperator.LESS,
                        rowIndex,
                        new Literal(firstRow + IndexSource.MAX_ROW_COUNT, DataType.BIGINT))));
        return new TableScan(
                0,
                tableId,
                "",
                List.of(new ScanColumn(key, columnId, -1), new ScanColumn(rowIndex, SystemColumns.ROW_INDEX, -1)),
                filter,
                List.of(key, rowIndex),
                false);
    }
}
