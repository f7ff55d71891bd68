package io.nyala.coordinator.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.common.HeapBudget;
import io.nyala.execution.index.IndexLayout;
import io.nyala.execution.index.IndexSource;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.partition.IndexPruner;
import io.nyala.runtime.proto.IndexLookupRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Caches the layouts of indexes, and their sources in each manifest. Thread-safe. */
public final class IndexCatalog {
    /** The definition of every index in the catalog: its format version.  */
    public static final ByteString DEFINITION =
            new BinaryWriter().writeFields(1).toBytes();
    /** A smaller table is scanned faster than its index is asked. pandas indexes every table that it writes. */
    public static final long MIN_ROW_COUNT = 5000;

    /** The owner of a shard has each file of the table in one Run and in one ManifestSources, which take 44 bytes. */
    public static final long MAX_FILE_COUNT = HeapBudget.INDEX_SHARD.getLimitBytes() / 44;

    private static final int MAX_LAYOUT_COUNT = 5000;
    private static final int BYTES_PER_SOURCE = 24;
    private static final int BYTES_PER_MANIFEST = 300;

    private final Cache<List<Object>, IndexLayout> layouts = Caffeine.newBuilder()
            .maximumSize(MAX_LAYOUT_COUNT)
            .executor(Runnable::run)
            .build();
    private final Cache<ManifestKey, ManifestSources> manifests = Caffeine.newBuilder()
            .maximumWeight(HeapBudget.INDEX_MANIFEST_CACHE.getLimitBytes())
            .weigher((ManifestKey _, ManifestSources sources) ->
                    BYTES_PER_MANIFEST + BYTES_PER_SOURCE * sources.sources.getCount())
            .executor(Runnable::run)
            .build();

    private record ManifestKey(ByteString indexDigest, BlobId manifestId) {}

    /**
     * Returns a layout for the first column of an index, and for each further one in which a lookup can be selective. Returns none
     * if object is no index, or its table is too small or too large.
     */
    public List<IndexLayout> listLayouts(MetadataSnapshot snapshot, CatalogObject object) {
        if (object.kind() != ObjectKind.INDEX || !object.definition().equals(DEFINITION)) {
            return List.of();
        }
        TableMetadata table = snapshot.findTable(object.parentId()).orElseThrow();
        TableStatistics statistics = table.getStatistics();
        if (statistics.rowCount() < MIN_ROW_COUNT || statistics.fileCount() > MAX_FILE_COUNT) {
            return List.of();
        }
        return table.getColumns().stream()
                .filter(column -> object.columnIds().contains(column.id()) && IndexLayout.supportsType(column.type()))
                .filter(column -> column.id() == object.columnIds().getFirst()
                        || IndexPruner.isSelective(statistics, column.id(), 1))
                .map(column -> layouts.get(
                        List.of(table.getId(), column.id(), column.type()),
                        _ -> IndexLayout.createLayout(table.getId(), column.id(), column.type())))
                .toList();
    }

    static BlobId getManifestId(Manifest manifest) {
        return ((Blob) manifest.getIdentity()).getId();
    }

    ManifestSources getSources(IndexLayout layout, TableMetadata table, Manifest manifest) {
        return manifests.get(
                new ManifestKey(layout.digest(), getManifestId(manifest)),
                _ -> new ManifestSources(listSourcesByFile(layout, table, manifest)));
    }

    static List<List<IndexSource>> listSourcesByFile(IndexLayout layout, TableMetadata table, Manifest manifest) {
        return manifest.getFiles().stream()
                .map(file -> layout.listSources(file, table.getColumnMapping(file.columnMappingId())))
                .toList();
    }

    /** Returns null unless sentFiles, the cache or the table in snapshot has the manifest. */
    @Nullable
    ManifestSources findSources(
            IndexLayout layout,
            BlobId manifestId,
            IndexLookupRequest.@Nullable FileSources sentFiles,
            MetadataSnapshot snapshot) {
        ManifestKey key = new ManifestKey(layout.digest(), manifestId);
        ManifestSources sources = sentFiles == null
                ? manifests.getIfPresent(key)
                : manifests.get(
                        key,
                        _ -> new ManifestSources(sentFiles.getFilesList().stream()
                                .map(IndexSource::decodeSources)
                                .toList()));
        return sources != null
                ? sources
                : snapshot.findTable(layout.tableId())
                        .flatMap(table -> table.getManifests().stream()
                                .filter(manifest -> getManifestId(manifest).equals(key.manifestId))
                                .findFirst()
                                .map(manifest -> getSources(layout, table, manifest)))
                        .orElse(null);
    }
}
