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
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.runtime.proto.IndexLookupRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Caches the layouts of indexes, and their sources in each manifest. Thread-safe. */
public final class IndexCatalog {
    /** The definition of every index in the catalog: its format version. The first column of the object is the indexed one. */
    public static final ByteString DEFINITION =
            new BinaryWriter().writeFields(1).toBytes();
    /** A smaller table is scanned faster than its index is asked. pandas indexes every table that it writes. */
    public static final long MIN_ROW_COUNT = 5000;

    /** The owner of a shard has an entry in its heap for each file of the table. */
    public static final long MAX_FILE_COUNT = 250_000;

    private static final int MAX_LAYOUT_COUNT = 5000;
    private static final int BYTES_PER_FILE = 150;

    private final Cache<List<Object>, IndexLayout> layouts = Caffeine.newBuilder()
            .maximumSize(MAX_LAYOUT_COUNT)
            .executor(Runnable::run)
            .build();
    private final Cache<ManifestKey, ManifestSources> manifests = Caffeine.newBuilder()
            .maximumWeight(HeapBudget.INDEX_MANIFEST_CACHE.getLimitBytes())
            .weigher((ManifestKey _, ManifestSources sources) ->
                    BYTES_PER_FILE * (1 + sources.sourcesByFile().size()))
            .executor(Runnable::run)
            .build();

    private record ManifestKey(ByteString indexDigest, BlobId manifestId) {}

    /** Returns null if object is no index, or one of a table that is too small. */
    public @Nullable IndexLayout findLayout(MetadataSnapshot snapshot, CatalogObject object) {
        if (object.kind() != ObjectKind.INDEX || !object.definition().equals(DEFINITION)) {
            return null;
        }
        TableMetadata table = snapshot.findTable(object.parentId()).orElseThrow();
        if (table.getStatistics().rowCount() < MIN_ROW_COUNT
                || table.getStatistics().fileCount() > MAX_FILE_COUNT) {
            return null;
        }
        Column column = table.getColumns().stream()
                .filter(candidate -> candidate.id() == object.columnIds().getFirst())
                .findFirst()
                .orElseThrow();
        return IndexLayout.supportsType(column.type())
                ? layouts.get(
                        List.of(table.getId(), column.id(), column.type()),
                        _ -> IndexLayout.createLayout(table.getId(), column.id(), column.type()))
                : null;
    }

    static BlobId getManifestId(Manifest manifest) {
        return ((Blob) manifest.getIdentity()).getId();
    }

    ManifestSources getSources(IndexLayout layout, TableMetadata table, Manifest manifest) {
        return manifests.get(
                new ManifestKey(layout.digest(), getManifestId(manifest)),
                _ -> ManifestSources.indexSources(manifest.getFiles().stream()
                        .map(file -> layout.listSources(file, table.getColumnMapping(file.columnMappingId())))
                        .toList()));
    }

    /** Returns null unless the request, the cache or the table in snapshot has the manifest. */
    @Nullable
    ManifestSources findSources(IndexLayout layout, IndexLookupRequest.Manifest request, MetadataSnapshot snapshot) {
        ManifestKey key = new ManifestKey(layout.digest(), new BlobId(request.getIdHigh(), request.getIdLow()));
        ManifestSources sources = request.getFileSourcesCount() == 0
                ? manifests.getIfPresent(key)
                : manifests.get(
                        key,
                        _ -> ManifestSources.indexSources(request.getFileSourcesList().stream()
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
