package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.execution.rollup.RollupLayout;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.bounds.ColumnBounds;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.JoinedFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.partition.FilePairs;
import io.nyala.optimizer.partition.ScanRanges;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.routing.KeyRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists the pairs of files of a rollup of two tables, and follows the changes of the second table. Confined to one thread. */
final class PairLister {
    private final RollupLayout layout;
    private final JoinedScan joined;
    private @Nullable TableMetadata partnerTable;
    private Map<Object, Optional<KeyRange>> rangesByManifest = Map.of();

    /** The pairs of the files in one manifest of the first table. */
    final class ManifestPairs {
        final @Nullable KeyRange keyRange;
        private final TableMetadata partners = Objects.requireNonNull(partnerTable);
        private final ColumnBounds bounds;
        private @Nullable FilePairs pairs;

        private ManifestPairs(ColumnBounds bounds) {
            this.bounds = bounds;
            keyRange = ScanRanges.findRange(bounds.getManifestBounds());
        }

        /** A file with too many partners gets one source without any, whose build reports that. */
        Map<ByteString, List<ScanSplit>> listSources(int fileIndex, ScanSplit split) {
            pairs = pairs == null ? indexPartners() : pairs;
            List<DataFile> files = pairs.listPartners(bounds.getFileBounds(fileIndex));
            return files.size() > JoinedScan.MAX_PARTNER_COUNT
                    ? Map.of(layout.computeSourceKey(split), List.of(split))
                    : files.stream()
                            .map(file -> createPair(split, file, partners))
                            .collect(Collectors.toMap(PairLister.this::computeSourceKey, pair -> pair));
        }

        private FilePairs indexPartners() {
            return FilePairs.ofManifests(
                    partners,
                    joined,
                    partners.getManifests().stream()
                            .filter(manifest -> keyRange != null
                                    && Objects.requireNonNull(rangesByManifest.get(manifest.getIdentity()))
                                            .filter(keyRange::overlapsRange)
                                            .isPresent())
                            .toList());
        }
    }

    PairLister(RollupLayout layout) {
        this.layout = layout;
        joined = Objects.requireNonNull(layout.definition().joined());
    }

    /** Returns the key ranges of the manifests that the second table has gained or lost since the last call. */
    List<KeyRange> updatePartners(MetadataSnapshot snapshot) {
        TableMetadata table = getPartnerTable(snapshot);
        if (table == partnerTable) {
            return List.of();
        }
        Map<Object, Optional<KeyRange>> changedRanges = new HashMap<>(rangesByManifest);
        Map<Object, Optional<KeyRange>> ranges = new HashMap<>();
        for (Manifest manifest : table.getManifests()) {
            Object identity = manifest.getIdentity();
            if (changedRanges.containsKey(identity)) {
                ranges.put(identity, changedRanges.remove(identity));
            } else {
                Optional<KeyRange> range = Optional.ofNullable(ScanRanges.findRange(FilePairs.readBounds(
                                table, joined.scan(), joined.keys().getFirst().right(), manifest)
                        .getManifestBounds()));
                ranges.put(identity, range);
                changedRanges.put(identity, range);
            }
        }
        partnerTable = table;
        rangesByManifest = ranges;
        return KeyRange.mergeRanges(
                changedRanges.values().stream().flatMap(Optional::stream).toList());
    }

    /** Call updatePartners first. */
    ManifestPairs openManifest(TableMetadata table, Manifest manifest) {
        return new ManifestPairs(FilePairs.readBounds(
                table, layout.definition().source(), joined.keys().getFirst().left(), manifest));
    }

    /** Returns the sources of splits, each a JoinedFile with one partner. Omits those whose partner is not in snapshot. */
    Map<ByteString, List<ScanSplit>> resolvePairs(MetadataSnapshot snapshot, Map<ByteString, ScanSplit> splits) {
        TableMetadata table = getPartnerTable(snapshot);
        Map<Long, DataFile> filesById =
                table
                        .findFilesById(splits.values().stream()
                                .map(PairLister::getPartnerId)
                                .distinct()
                                .toList())
                        .stream()
                        .collect(Collectors.toMap(DataFile::fileId, file -> file));
        Map<ByteString, List<ScanSplit>> sources = new HashMap<>();
        for (ScanSplit split : splits.values()) {
            DataFile partner = filesById.get(getPartnerId(split));
            if (partner != null) {
                List<ScanSplit> pair = createPair(split, partner, table);
                sources.put(computeSourceKey(pair), pair);
            }
        }
        sources.keySet().retainAll(splits.keySet());
        return sources;
    }

    private static long getPartnerId(ScanSplit split) {
        return ((JoinedFile) split.file()).partners().getFirst().fileId();
    }

    private TableMetadata getPartnerTable(MetadataSnapshot snapshot) {
        return snapshot.findTable((int) joined.scan().tableId()).orElseThrow();
    }

    private static List<ScanSplit> createPair(ScanSplit split, DataFile partner, TableMetadata partners) {
        return List.of(
                new ScanSplit(split.file().getDataFile(), split.mapping(), List.of()),
                new ScanSplit(partner, partners.getColumnMapping(partner.columnMappingId()), List.of()));
    }

    private ByteString computeSourceKey(List<ScanSplit> pair) {
        JoinedFile.Partner partner = FilePairs.identifyPartner(
                pair.getLast().file().getDataFile(),
                pair.getLast().mapping(),
                joined.scan().listTableColumnIds());
        return layout.computeSourceKey(new ScanSplit(
                new JoinedFile(pair.getFirst().file().getDataFile(), List.of(partner)),
                pair.getFirst().mapping(),
                List.of()));
    }
}
