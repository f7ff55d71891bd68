package io.nyala.metadata.bounds;

import static io.nyala.metadata.bounds.BoundsCodec.FLAGS;
import static io.nyala.metadata.bounds.BoundsCodec.HAS_NULL;
import static io.nyala.metadata.bounds.BoundsCodec.INEXACT;
import static io.nyala.metadata.bounds.BoundsCodec.MAXIMUM;
import static io.nyala.metadata.bounds.BoundsCodec.MAXIMUM_SUFFIX;
import static io.nyala.metadata.bounds.BoundsCodec.MINIMUM;
import static io.nyala.metadata.bounds.BoundsCodec.MINIMUM_SUFFIX;
import static io.nyala.metadata.bounds.BoundsCodec.UNBOUNDED;
import static java.util.Objects.requireNonNull;

import io.nyala.metadata.file.AttributeColumn;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads in place what BoundsCodec has stored. A file whose mapping lacks the column has only NULLs. */
final class PackedBounds implements ColumnBounds {
    private final BoundsCodec codec;
    private final @Nullable AttributeColumn[] attributes;
    private final @Nullable AttributeColumn flags;
    private final @Nullable AttributeColumn minimums;
    private final BitSet filesWithoutColumn = new BitSet();
    private final int fileCount;

    private PackedBounds(Manifest manifest, BoundsCodec codec) {
        this.codec = codec;
        attributes = manifest.findAttributes(codec.getFirstTag(), BoundsCodec.TAG_COUNT);
        flags = attributes[FLAGS];
        minimums = attributes[MINIMUM];
        fileCount = manifest.getFileCount();
    }

    static ColumnBounds readBounds(TableMetadata table, Manifest manifest, int columnId, DataType type) {
        BoundsCodec codec = new BoundsCodec(columnId, type);
        PackedBounds bounds = new PackedBounds(manifest, codec);
        if (bounds.flags != null && bounds.flags.isComplete()) {
            return bounds;
        }
        bounds.findFilesWithoutColumn(table, manifest, columnId);
        if (bounds.filesWithoutColumn.cardinality() == bounds.fileCount) {
            return new Constant(ValueBounds.ONLY_NULL);
        }
        List<PackedBounds> encodings = new ArrayList<>();
        if (bounds.flags != null || !bounds.filesWithoutColumn.isEmpty()) {
            encodings.add(bounds);
        }
        codec.listFormerCodecs().stream()
                .map(former -> new PackedBounds(manifest, former))
                .filter(former -> former.flags != null)
                .forEach(encodings::add);
        return switch (encodings.size()) {
            case 0 -> UNKNOWN;
            case 1 -> encodings.getFirst();
            default -> new MixedBounds(encodings, bounds.fileCount);
        };
    }

    @Override
    public boolean hasBounds(int fileIndex) {
        return (flags != null && flags.hasValue(fileIndex)) || filesWithoutColumn.get(fileIndex);
    }

    @Override
    public ValueBounds getManifestBounds() {
        return combineFiles(AttributeColumn::getMinimum, AttributeColumn::getMaximum);
    }

    @Override
    public ValueBounds getBlockBounds(int firstIndex, int endIndex) {
        return combineFiles(
                attribute -> attribute.findMinimum(firstIndex, endIndex),
                attribute -> attribute.findMaximum(firstIndex, endIndex));
    }

    @Override
    public ValueBounds getFileBounds(int fileIndex) {
        if (flags == null || !flags.hasValue(fileIndex)) {
            return filesWithoutColumn.get(fileIndex) ? ValueBounds.ONLY_NULL : ValueBounds.UNKNOWN;
        }
        long fileFlags = flags.getValue(fileIndex);
        boolean mayHaveNull = (fileFlags & HAS_NULL) != 0;
        if (minimums == null || !minimums.hasValue(fileIndex)) {
            return new ValueBounds(null, null, mayHaveNull, (fileFlags & UNBOUNDED) != 0);
        }
        ToLongFunction<AttributeColumn> reader = attribute -> attribute.getValue(fileIndex);
        return decodeRange(reader, reader, mayHaveNull);
    }

    @Override
    public boolean isExact(int fileIndex) {
        return flags != null && flags.hasValue(fileIndex) && flags.getValue(fileIndex) < INEXACT;
    }

    private ValueBounds combineFiles(
            ToLongFunction<AttributeColumn> minimumReader, ToLongFunction<AttributeColumn> maximumReader) {
        if (flags == null || !flags.isComplete() || flags.getMaximum() >= UNBOUNDED) {
            return ValueBounds.UNKNOWN;
        }
        boolean mayHaveNull = flags.getMinimum() != flags.getMaximum() || (flags.getMaximum() & HAS_NULL) != 0;
        return minimums == null ? ValueBounds.ONLY_NULL : decodeRange(minimumReader, maximumReader, mayHaveNull);
    }

    private ValueBounds decodeRange(
            ToLongFunction<AttributeColumn> minimumReader,
            ToLongFunction<AttributeColumn> maximumReader,
            boolean mayHaveNull) {
        return new ValueBounds(
                decodeBound(minimumReader, MINIMUM, MINIMUM_SUFFIX),
                decodeBound(maximumReader, MAXIMUM, MAXIMUM_SUFFIX),
                mayHaveNull,
                true);
    }

    private Object decodeBound(ToLongFunction<AttributeColumn> reader, int offset, int suffixOffset) {
        long number = reader.applyAsLong(requireNonNull(attributes[offset]));
        AttributeColumn suffixes = attributes[suffixOffset];
        return suffixes == null
                ? codec.decodeNumber(number)
                : BoundsCodec.decodePrefix(number, reader.applyAsLong(suffixes), offset == MAXIMUM);
    }

    private void findFilesWithoutColumn(TableMetadata table, Manifest manifest, int columnId) {
        if (fileCount > 0 && manifest.hasOneColumnMapping()) {
            filesWithoutColumn.set(
                    0,
                    fileCount,
                    table.getColumnMapping(manifest.getColumnMappingId(0)).findName(columnId) == null);
            return;
        }
        int mappingId = -1;
        boolean lacksColumn = false;
        for (int index = 0; index < fileCount; index++) {
            if (manifest.getColumnMappingId(index) != mappingId) {
                mappingId = manifest.getColumnMappingId(index);
                lacksColumn = table.getColumnMapping(mappingId).findName(columnId) == null;
            }
            if (lacksColumn) {
                filesWithoutColumn.set(index);
            }
        }
    }
}
