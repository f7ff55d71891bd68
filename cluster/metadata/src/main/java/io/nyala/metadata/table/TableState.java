package io.nyala.metadata.table;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.manifest.FileSelector;
import io.nyala.metadata.manifest.ManifestList;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.manifest.PaddedKeySelector;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.RelationHeader;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.TableStatistics;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A table as references to blobs. Decoded forms are soft references, so that unqueried tables take little heap. */
public final class TableState implements TableMetadata {
    private final RelationHeader header;
    public final Blob definitionBlob;
    public final List<Blob> mappingBlobs;
    public final ManifestList manifestList;
    private volatile @Nullable SoftReference<Decoded> decodedReference;

    private static final class Decoded {
        final TableDefinition definition;
        final List<Column> partitionKey;
        final Map<Integer, ColumnMapping> mappings = new ConcurrentHashMap<>();
        volatile @Nullable List<Manifest> manifests;

        Decoded(TableDefinition definition) {
            this.definition = definition;
            this.partitionKey = definition.getPartitionKey();
        }
    }

    public TableState(RelationHeader header, Blob definitionBlob, List<Blob> mappingBlobs, ManifestList manifestList) {
        this.header = header;
        this.definitionBlob = definitionBlob;
        this.mappingBlobs = mappingBlobs;
        this.manifestList = manifestList;
    }

    @Override
    public RelationHeader getHeader() {
        return header;
    }

    @Override
    public List<Column> getColumns() {
        return getDecoded().definition.columns();
    }

    @Override
    public List<Column> getPartitionKey() {
        return getDecoded().partitionKey;
    }

    @Override
    public int getNextColumnId() {
        return getDecoded().definition.nextColumnId();
    }

    @Override
    public Extensions getExtensions() {
        return getDecoded().definition.extensions();
    }

    @Override
    public TableStatistics getStatistics() {
        return new TableStatistics(
                manifestList.rowCount(),
                manifestList.sizeBytes(),
                manifestList.fileCount(),
                getDecoded().definition.statistics());
    }

    @Override
    public ColumnMapping getColumnMapping(int columnMappingId) {
        return getDecoded()
                .mappings
                .computeIfAbsent(
                        columnMappingId,
                        index -> new BinaryReader(mappingBlobs.get(index).getContent()).readColumnMapping());
    }

    @Override
    public int getColumnMappingCount() {
        return mappingBlobs.size();
    }

    @Override
    public List<Manifest> getManifests() {
        Decoded decoded = findDecoded();
        List<Manifest> manifests = decoded == null ? null : decoded.manifests;
        if (manifests == null) {
            manifests = manifestList.blobs().stream()
                    .<Manifest>map(PackedManifest::new)
                    .toList();
            if (decoded != null) {
                decoded.manifests = manifests;
            }
        }
        return manifests;
    }

    @Override
    public List<DataFile> findFiles(Map<Integer, Object> valuesByColumnId) {
        return selectFiles(createSelector(
                new PartitionSelection.Matching(KeyCondition.ofEqualities(valuesByColumnId)), FeatureLevel.SUPPORTED));
    }

    @Override
    public List<DataFile> findPartitionFiles(PartitionSelection selection) {
        return selectFiles(createSelector(selection, FeatureLevel.SUPPORTED));
    }

    @Override
    public List<DataFile> findFilesById(List<Long> fileIds) {
        return fileIds.isEmpty() ? List.of() : selectFiles(FileSelector.ofFileIds(fileIds));
    }

    @Override
    public boolean hasFiles(PartitionSelection selection) {
        FileSelector selector = createSelector(selection, FeatureLevel.SUPPORTED);
        return manifestList.blobs().stream()
                .anyMatch(blob -> selector.selectFiles(new PackedManifest(blob)).length > 0);
    }

    @Override
    public long countRows(PartitionSelection selection, int featureLevel) {
        FileSelector selector = createSelector(selection, featureLevel);
        long rowCount = 0;
        for (Blob blob : manifestList.blobs()) {
            PackedManifest manifest = new PackedManifest(blob);
            for (int index : selector.selectFiles(manifest)) {
                rowCount += manifest.getLiveRowCount(index);
            }
        }
        return rowCount;
    }

    public List<DataFile> selectFiles(FileSelector selector) {
        List<DataFile> files = new ArrayList<>();
        for (Blob blob : manifestList.blobs()) {
            PackedManifest manifest = new PackedManifest(blob);
            for (int index : selector.selectFiles(manifest)) {
                files.add(manifest.getFile(index));
            }
        }
        return files;
    }

    /** @param featureLevel without Feature.UNPADDED_PARTITION_KEYS, the trailing spaces of a bpchar key count */
    public FileSelector createSelector(PartitionSelection selection, int featureLevel) {
        TableDefinition definition = readDefinition();
        if (selection instanceof PartitionSelection.Matching matching) {
            for (KeyCondition condition : matching.conditions()) {
                if (!definition.partitionColumnIds().contains(condition.columnId())) {
                    throw new NyalaException(
                            SqlState.INVALID_COLUMN_REFERENCE,
                            "column %d is not a partition key of table \"%s\""
                                    .formatted(condition.columnId(), getName()));
                }
            }
        }
        if (Feature.UNPADDED_PARTITION_KEYS.isEnabledAt(featureLevel)
                && PaddedKeySelector.isNeeded(definition.getPartitionKey())) {
            return new PaddedKeySelector(definition.getPartitionKey(), selection);
        }
        return switch (selection) {
            case PartitionSelection.Listed listed -> FileSelector.ofPartitions(listed.partitions());
            case PartitionSelection.Matching matching ->
                FileSelector.ofConditions(matching.conditions(), definition.partitionColumnIds());
        };
    }

    /** Decodes the definition without caching it, since applying a change says nothing about later queries. */
    public TableDefinition readDefinition() {
        Decoded decoded = findDecoded();
        return decoded == null ? TableDefinition.decode(definitionBlob) : decoded.definition;
    }

    public TableState withHeader(RelationHeader newHeader) {
        return new TableState(newHeader, definitionBlob, mappingBlobs, manifestList);
    }

    public TableState withDefinition(TableDefinition definition) {
        return new TableState(header, definition.encode(), mappingBlobs, manifestList);
    }

    public TableState withFiles(List<Blob> newMappingBlobs, ManifestList newManifestList) {
        return new TableState(header, definitionBlob, newMappingBlobs, newManifestList);
    }

    private @Nullable Decoded findDecoded() {
        SoftReference<Decoded> reference = decodedReference;
        return reference == null ? null : reference.get();
    }

    private Decoded getDecoded() {
        Decoded decoded = findDecoded();
        if (decoded == null) {
            decoded = new Decoded(TableDefinition.decode(definitionBlob));
            decodedReference = new SoftReference<>(decoded);
        }
        return decoded;
    }
}
