package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.epoch.Lineage;
import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.index.KeyLog;
import io.nyala.metadata.manifest.FileSelector;
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.TableState;
import io.nyala.metadata.undo.CommitTimes;
import io.nyala.metadata.undo.DropIndex;
import io.nyala.metadata.undo.RetiredTable;
import io.nyala.metadata.undo.UndoLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reconstructs earlier versions of tables from the UndoLog of state. */
record UndoReader(MetadataState state) implements TableHistory {
    @Override
    public void checkRetained(long version) {
        if (version < state.content.undoLog.oldestVersion()) {
            throw createExpiredError("metadata version " + version + " has expired");
        }
    }

    @Override
    public long findVersion(long timeMicros, long nowMicros) {
        KeyLog times = state.content.undoLog.commitTimes();
        long version = CommitTimes.findVersion(times, state.content.version, timeMicros, nowMicros);
        if (times.chunks().isEmpty()
                || version < Math.max(times.getFirstVersion(), state.content.undoLog.oldestVersion())) {
            throw createExpiredError("that time is before the retained history");
        }
        if (mayLackCommits(version)) {
            throw new NyalaException(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "snapshot too old: commits before that time may have been lost in a restore or a forced recovery")
                    .withHint("Read a time after the first commit that followed it.");
        }
        return version;
    }

    /**
     * Whether a restore or an operator has started an epoch between version and the last commit with a time before it. A
     * recovery that relied only on empty disks loses no acknowledged commit.
     */
    private boolean mayLackCommits(long version) {
        long commitVersion = state.content
                .undoLog
                .commitTimes()
                .streamNewestFirst()
                .mapToLong(KeyLog.Entry::version)
                .filter(candidate -> candidate <= version)
                .findFirst()
                .orElse(version);
        Set<Long> losslessVersions = EmptyDiskRecoveries.readEpochIds(state).stream()
                .flatMap(epochId -> state.content.lineage.findSuccessor(epochId).stream())
                .map(Lineage.Epoch::startVersion)
                .collect(Collectors.toSet());
        return state.content.lineage.epochs().stream()
                .filter(Lineage.Epoch::isForced)
                .map(Lineage.Epoch::startVersion)
                .anyMatch(startVersion -> startVersion > commitVersion
                        && startVersion <= version
                        && !losslessVersions.contains(startVersion));
    }

    @Override
    public TableMetadata getTable(int tableId, long version) {
        if (version < 0 || version > state.content.version) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "metadata version %d does not exist; the current one is %d"
                            .formatted(version, state.content.version));
        }
        checkRetained(version);
        TableState table = state.content.definitions.requireTable(tableId);
        boolean hasExisted = true;
        Blob definition = table.definitionBlob;
        List<Blob> removedManifests = new ArrayList<>();
        for (UndoLog.Entry entry : streamLaterEntries(tableId, version).toList().reversed()) {
            switch (entry.kind()) {
                case CREATED -> hasExisted = false;
                case DROPPED -> hasExisted = true;
                case FILES_REMOVED -> removedManifests.addAll(entry.blobs());
                case COLUMNS_CHANGED -> definition = entry.blobs().getFirst();
            }
        }
        if (!hasExisted) {
            throw new NyalaException(
                            SqlState.UNDEFINED_TABLE,
                            "table \"%s\" did not exist at metadata version %d".formatted(table.getName(), version))
                    .withHint("To read a dropped table of the same name, rename this one and run UNDROP TABLE.");
        }
        return new TableState(
                table.getHeader(),
                definition,
                table.mappingBlobs,
                table.manifestList
                        .appendManifests(removedManifests)
                        .removeFiles(selectFilesAfter(version))
                        .remaining());
    }

    @Override
    public Optional<List<Column>> findColumns(int tableId, long version) {
        Optional<TableState> latest = state.content.definitions.relations.get(tableId) instanceof TableState table
                ? Optional.of(table)
                : findDrop(tableId)
                        .map(drop -> RetiredTable.decode(drop.entry()).table());
        return latest.map(table -> streamLaterEntries(tableId, version)
                .filter(entry -> entry.kind() == UndoLog.Kind.COLUMNS_CHANGED)
                .findFirst()
                .map(entry -> new TableState(
                        table.getHeader(), entry.blobs().getFirst(), table.mappingBlobs, table.manifestList))
                .orElse(table)
                .getColumns());
    }

    private Stream<UndoLog.Entry> streamLaterEntries(int tableId, long version) {
        return state.content.undoLog.entriesByVersion().tailMap(version, false).values().stream()
                .flatMap(List::stream)
                .filter(entry -> entry.tableId() == tableId);
    }

    @Override
    public List<DroppedTable> listDroppedTables() {
        return listTables(state.content.undoLog.drops().dropsByTableId().values().stream());
    }

    @Override
    public List<DroppedTable> listDroppedTables(String name) {
        return listTables(state.content.undoLog.drops().streamDrops(name));
    }

    @Override
    public Optional<DroppedTable> findDroppedTable(int tableId) {
        return findDrop(tableId).map(DropIndex.Drop::table);
    }

    @Override
    public CompactionTrace traceCompactions(int tableId, long baseVersion, Set<Long> fileIds) {
        Set<Long> currentIds = new HashSet<>(fileIds);
        List<Long> otherSourceIds = new ArrayList<>();
        Set<Long> mergeVersions = new LinkedHashSet<>();
        state.content
                .merges
                .tailMap(Math.max(baseVersion, state.content.undoLog.oldestVersion()), false)
                .forEach((version, merges) -> {
                    for (Operation.RecordMerge merge : merges) {
                        if (merge.sourceFileIds().stream().anyMatch(currentIds::contains)) {
                            for (long sourceId : merge.sourceFileIds()) {
                                if (!currentIds.remove(sourceId)) {
                                    otherSourceIds.add(sourceId);
                                }
                            }
                            currentIds.addAll(merge.mergedFileIds());
                            mergeVersions.add(version);
                        }
                    }
                });
        return new CompactionTrace(
                currentIds,
                otherSourceIds,
                mergeVersions.stream()
                        .flatMap(version ->
                                state.content.undoLog.entriesByVersion().getOrDefault(version, List.of()).stream())
                        .filter(entry -> entry.kind() == UndoLog.Kind.FILES_REMOVED && entry.tableId() == tableId)
                        .flatMap(entry -> entry.blobs().stream())
                        .toList());
    }

    /** Returns the last drop of a table that is still dropped. */
    private Optional<DropIndex.Drop> findDrop(int tableId) {
        return Optional.ofNullable(
                        state.content.undoLog.drops().dropsByTableId().get(tableId))
                .filter(this::isStillDropped);
    }

    private List<DroppedTable> listTables(Stream<DropIndex.Drop> drops) {
        return drops.filter(this::isStillDropped)
                .sorted(DropIndex.NEWEST_FIRST)
                .map(DropIndex.Drop::table)
                .toList();
    }

    private boolean isStillDropped(DropIndex.Drop drop) {
        return !state.content.definitions.relations.containsKey(drop.entry().tableId());
    }

    /** Also selects the files of an open transaction. */
    private FileSelector selectFilesAfter(long version) {
        Set<Long> laterWriteIds = new HashSet<>(state.content.openWrites.keySet());
        state.content
                .undoLog
                .closedWrites()
                .streamNewestFirst()
                .takeWhile(write -> write.version() > version)
                .forEach(write -> laterWriteIds.add(write.key()));
        WriteHorizon horizon = new WriteHorizon(state.content.nextWriteId, laterWriteIds);
        return manifest -> IntStream.range(0, manifest.getFileCount())
                .filter(index -> !horizon.includesFile(manifest.getFileId(index)))
                .toArray();
    }

    private NyalaException createExpiredError(String cause) {
        return new NyalaException(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: " + cause)
                .withHint("The oldest retained version is %d. The catalog's deletion-grace-period sets the retention."
                        .formatted(state.content.undoLog.oldestVersion()));
    }
}
