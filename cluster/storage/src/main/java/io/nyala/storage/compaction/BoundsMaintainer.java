package io.nyala.storage.compaction;

import io.nyala.common.NyalaException;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.bounds.BoundsCollector;
import io.nyala.metadata.bounds.ClusteredColumns;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.layout.SortOrder;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the clustered columns of this worker's tables from a sample of their footers, makes later writes keep bounds for
 * them, and adds those bounds to the files that lack them. An ALTER TABLE must not cause that, since every worker would
 * receive an entry for each file.
 */
public final class BoundsMaintainer {
    private static final Logger LOG = LoggerFactory.getLogger(BoundsMaintainer.class);
    private static final int MIN_FILE_COUNT = 4;
    private static final int SAMPLE_FILE_COUNT = 32;
    private static final int RESAMPLING_GROWTH_FACTOR = 2;

    /** Every worker receives each commit, so the whole cluster adds bounds to at most 2,500 files a second. */
    private static final Duration PAUSE_PER_FILE_AND_WORKER = Duration.ofNanos(400_000);

    /** Workers that start together have their first round together, so the whole cluster samples at most 50 tables a second. */
    private static final Duration PAUSE_PER_SAMPLE_AND_WORKER = Duration.ofMillis(20);

    private record Sample(long fileCount, List<Integer> clusteredIds) {}

    private final ClusterServices services;
    private final FooterBounds footers;
    private final Map<Integer, Sample> samplesByTableId = new HashMap<>();

    public BoundsMaintainer(ClusterServices services, FooterBounds footers) {
        this.services = services;
        this.footers = footers;
    }

    public void runRound() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        List<Integer> tableIds = snapshot.getTables()
                .filter(table -> !table.isExternal())
                .map(TableMetadata::getId)
                .filter(ShardAssignment.of(services, footers.store()::getMaintenanceView)::ownsTable)
                .toList();
        samplesByTableId.keySet().retainAll(Set.copyOf(tableIds));
        for (int tableId : tableIds) {
            try {
                maintainTable(tableId);
            } catch (NyalaException e) {
                LOG.info("Could not update the file bounds of table {}: {}", tableId, e.getMessage());
            }
        }
    }

    private void maintainTable(int tableId) {
        TableMetadata table =
                services.metadata().getSnapshot().findTable(tableId).orElse(null);
        if (table == null || table.getStatistics().fileCount() < MIN_FILE_COUNT) {
            return;
        }
        Sample sample = samplesByTableId.get(tableId);
        if (sample == null || table.getStatistics().fileCount() >= RESAMPLING_GROWTH_FACTOR * sample.fileCount()) {
            sample = sampleTable(table);
            samplesByTableId.put(tableId, sample);
            sleepPerWorker(PAUSE_PER_SAMPLE_AND_WORKER);
        }
        List<Integer> keptIds = BoundColumns.chooseColumnIds(table, sample.clusteredIds());
        if (BoundColumns.chooseColumnIds(table)
                .containsAll(
                        sample.clusteredIds().stream().filter(keptIds::contains).toList())) {
            keptIds = BoundColumns.chooseColumnIds(table);
        } else {
            services.metadata()
                    .commitChanges(
                            List.of(BoundColumns.createPreference(tableId, sample.clusteredIds())), List.of(), false);
        }
        List<Column> columns = sample.clusteredIds().stream()
                .filter(keptIds::contains)
                .flatMap(columnId -> table.findColumn(columnId).stream())
                .toList();
        for (Manifest manifest : table.getManifests()) {
            addMissingBounds(table, manifest, columns, keptIds, sample.clusteredIds());
        }
    }

    /** The sampled files are evenly spaced. */
    private Sample sampleTable(TableMetadata table) {
        long fileCount = table.getStatistics().fileCount();
        long stride = Math.ceilDiv(fileCount, SAMPLE_FILE_COUNT);
        List<DataFile> files = new ArrayList<>();
        long index = 0;
        for (Manifest manifest : table.getManifests()) {
            for (; index < manifest.getFileCount(); index += stride) {
                files.add(manifest.getFile((int) index));
            }
            index -= manifest.getFileCount();
        }
        List<FileAttributes> bounds = footers.fetchBounds(
                services.metadata().getSnapshot(), table, BoundColumns.listCandidates(table), files);
        List<ManifestEntry> entries = IntStream.range(0, files.size())
                .mapToObj(fileIndex -> new ManifestEntry(files.get(fileIndex), bounds.get(fileIndex)))
                .toList();
        return new Sample(fileCount, ClusteredColumns.rankColumnIds(table, entries));
    }

    /**
     * Added bounds replace only guesses. A file is skipped if an ALTER TABLE is why it would get other bounds: it has those
     * of a dropped column or of a clustered one that is no longer kept, or it was written under another SORT BY.
     */
    private void addMissingBounds(
            TableMetadata table,
            Manifest manifest,
            List<Column> columns,
            List<Integer> keptColumnIds,
            List<Integer> clusteredIds) {
        BitSet missing = new BitSet();
        columns.forEach(column -> missing.or(BoundColumns.findFilesWithoutBounds(table, manifest, column)));
        IntPredicate isKeptOrGuessed = columnId -> keptColumnIds.contains(columnId)
                || (table.findColumn(columnId).isPresent() && !clusteredIds.contains(columnId));
        int[] fileIndexes = missing.stream()
                .filter(SortOrder.getEffectiveOrder(table).createFileTest(manifest))
                .filter(index -> BoundColumns.listStoredColumnIds(manifest.getAttributes(index))
                        .allMatch(isKeptOrGuessed))
                .toArray();
        if (fileIndexes.length == 0) {
            return;
        }
        List<DataFile> files =
                Arrays.stream(fileIndexes).mapToObj(manifest::getFile).toList();
        List<FileAttributes> bounds = footers.fetchBounds(services.metadata().getSnapshot(), table, columns, files);
        List<FileAttributes> attributes = IntStream.range(0, fileIndexes.length)
                .mapToObj(index -> BoundsCollector.mergeAttributes(
                        manifest.getAttributes(fileIndexes[index]), keptColumnIds, bounds.get(index)))
                .toList();
        services.metadata()
                .commitChanges(
                        List.of(new Change.SetFileAttributes(
                                table.getId(),
                                files.stream().map(DataFile::fileId).toList(),
                                attributes)),
                        List.of(),
                        false);
        sleepPerWorker(PAUSE_PER_FILE_AND_WORKER.multipliedBy(files.size()));
    }

    private void sleepPerWorker(Duration pause) {
        Throttle.sleepFor(pause.multipliedBy(
                services.membership().getView().getAvailableWorkers().size()));
    }
}
