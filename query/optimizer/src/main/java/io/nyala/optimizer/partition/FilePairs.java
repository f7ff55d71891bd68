package io.nyala.optimizer.partition;

import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.bounds.ColumnBounds;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.JoinedFile;
import io.nyala.metadata.file.JoinedFile.Partner;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.scan.FileSelection;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.RollupReference;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.plan.routing.KeyRange;
import io.nyala.vector.ValueBounds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Finds the files of a rollup's second table whose range of the first join key overlaps that of a file of its first table. The
 * join of two tables is the union of the joins of these pairs. Confined to one thread.
 */
public final class FilePairs {
    private final TableMetadata table;
    private final List<Integer> columnIds;
    private final NavigableMap<Long, List<Candidate>> candidatesByMinimum = new TreeMap<>();
    /** For a key, the least minimum of the candidates whose maximum is at least that key. */
    private final NavigableMap<Long, Long> minimumsByMaximum = new TreeMap<>();

    private record Candidate(KeyRange range, Manifest manifest, int fileIndex) {}

    private FilePairs(TableMetadata table, JoinedScan joined, List<FileSelection> selections) {
        this.table = table;
        columnIds = joined.scan().listTableColumnIds();
        for (FileSelection selection : selections) {
            ColumnBounds bounds =
                    readBounds(table, joined.scan(), joined.keys().getFirst().right(), selection.manifest());
            for (int index = 0; index < selection.fileCount(); index++) {
                int fileIndex = selection.getFileIndex(index);
                KeyRange range = ScanRanges.findRange(bounds.getFileBounds(fileIndex));
                if (range != null) {
                    candidatesByMinimum
                            .computeIfAbsent(range.minimum(), _ -> new ArrayList<>(1))
                            .add(new Candidate(range, selection.manifest(), fileIndex));
                }
            }
        }
        candidatesByMinimum.values().stream()
                .flatMap(List::stream)
                .map(Candidate::range)
                .forEach(range -> {
                    if (minimumsByMaximum.ceilingKey(range.maximum()) == null) {
                        minimumsByMaximum.put(range.maximum(), range.minimum());
                    }
                });
    }

    /** @param joined that of a RollupDefinition, whose second table is table */
    public static FilePairs ofManifests(TableMetadata table, JoinedScan joined, List<Manifest> manifests) {
        return new FilePairs(table, joined, Plans.mapList(manifests, FileSelection::ofManifest));
    }

    /** A key that KeyOrigin.hasRanges rejects has no bounds. */
    public static ColumnBounds readBounds(TableMetadata table, TableScan scan, Column key, Manifest manifest) {
        ScanBounds bounds = new ScanBounds(table, scan, true);
        return KeyOrigin.hasRanges(key)
                ? bounds.readBounds(manifest, bounds.findColumnIndex(key))
                : ColumnBounds.UNKNOWN;
    }

    /** If scan reads a rollup of two tables, returns a JoinedFile for each of files that has a partner. Otherwise returns files. */
    public static ScanSet addPartners(TableScan scan, ScanSet files, PartitionPruner pruner) {
        RollupReference rollup = scan.rollup();
        if (rollup == null || rollup.joined() == null) {
            return files;
        }
        RollupDefinition definition = RollupDefinition.decodeDefinition(rollup.definition());
        JoinedScan joined = Objects.requireNonNull(definition.joined());
        PrunedScan partnerFiles = pruner.pruneScan(rollup.joined().scan());
        FilePairs pairs = new FilePairs(partnerFiles.getTable(), joined, partnerFiles.getSelections());
        PrunedScan pruned = pruner.pruneScan(scan);
        Map<Long, ValueBounds> boundsByFileId = new HashMap<>();
        for (FileSelection selection : pruned.getSelections()) {
            ColumnBounds bounds = readBounds(
                    pruned.getTable(),
                    definition.source(),
                    joined.keys().getFirst().left(),
                    selection.manifest());
            for (int index = 0; index < selection.fileCount(); index++) {
                int fileIndex = selection.getFileIndex(index);
                boundsByFileId.put(selection.manifest().getFileId(fileIndex), bounds.getFileBounds(fileIndex));
            }
        }
        List<ScanFile> joinedFiles = new ArrayList<>();
        for (ScanFile file : files.listFiles()) {
            List<DataFile> partners =
                    pairs.listPartners(boundsByFileId.getOrDefault(file.fileId(), ValueBounds.UNKNOWN));
            if (!partners.isEmpty()) {
                joinedFiles.add(new JoinedFile(file.getDataFile(), Plans.mapList(partners, pairs::createPartner)));
            }
        }
        return ScanSet.ofFiles(joinedFiles);
    }

    /** @param bounds those of the first join key in a file of the first table */
    public List<DataFile> listPartners(ValueBounds bounds) {
        KeyRange range = ScanRanges.findRange(bounds);
        Map.Entry<Long, Long> first = range == null ? null : minimumsByMaximum.ceilingEntry(range.minimum());
        if (range == null || first == null || first.getValue() > range.maximum()) {
            return List.of();
        }
        return candidatesByMinimum.subMap(first.getValue(), true, range.maximum(), true).values().stream()
                .flatMap(List::stream)
                .filter(candidate -> candidate.range.overlapsRange(range))
                .map(candidate -> candidate.manifest.getFile(candidate.fileIndex))
                .toList();
    }

    /** @param columnIds the columns that the rollup reads */
    public static Partner identifyPartner(DataFile file, ColumnMapping mapping, List<Integer> columnIds) {
        BinaryWriter identity = new BinaryWriter()
                .writeFields(file.sizeBytes(), file.rowCount(), file.checksum())
                .writeValue(file.partitionValues());
        columnIds.forEach(columnId ->
                identity.writeValue(mapping.findName(columnId)).writeValue(mapping.findReadOptions(columnId)));
        DeletionVector vector = file.deletionVector();
        if (vector != null) {
            identity.writeFields(vector.contentId(), vector.file().checksum(), vector.offset());
        }
        return new Partner(
                file.fileId(),
                BlobId.computeId(identity.toBytes().asReadOnlyByteBuffer()).high());
    }

    private Partner createPartner(DataFile file) {
        return identifyPartner(file, table.getColumnMapping(file.columnMappingId()), columnIds);
    }
}
