package io.nyala.metadata.undo;

import io.nyala.metadata.relation.TableHistory.DroppedTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The last drop of each table in an UndoLog, by id and by name. It is derived from the log, and never stored. */
public record DropIndex(TreePMap<Integer, Drop> dropsByTableId, TreePMap<String, TreePSet<Integer>> tableIdsByName) {
    public static final DropIndex EMPTY = new DropIndex(TreePMap.empty(), TreePMap.empty());

    public static final Comparator<Drop> NEWEST_FIRST = Comparator.comparingLong(Drop::getVersion)
            .thenComparingInt(Drop::entryIndex)
            .reversed();

    /** @param entryIndex the index of entry among those of its version */
    public record Drop(DroppedTable table, int entryIndex, UndoLog.Entry entry) {
        public long getVersion() {
            return table.version();
        }
    }

    static DropIndex indexEntries(Map<Long, List<UndoLog.Entry>> entriesByVersion) {
        DropIndex index = EMPTY;
        for (Map.Entry<Long, List<UndoLog.Entry>> version : entriesByVersion.entrySet()) {
            for (int entryIndex = 0; entryIndex < version.getValue().size(); entryIndex++) {
                index = index.addEntry(
                        version.getKey(), entryIndex, version.getValue().get(entryIndex));
            }
        }
        return index;
    }

    /** Call in the order of the log. */
    public DropIndex addEntry(long version, int entryIndex, UndoLog.Entry entry) {
        if (entry.kind() != UndoLog.Kind.DROPPED) {
            return this;
        }
        RetiredTable retired = RetiredTable.decode(entry);
        DroppedTable table = new DroppedTable(retired.table().getHeader(), retired.schemaName(), version);
        String name = table.header().name();
        DropIndex others = removeTable(entry.tableId());
        return new DropIndex(
                others.dropsByTableId.plus(entry.tableId(), new Drop(table, entryIndex, entry)),
                others.tableIdsByName.plus(name, others.getTableIds(name).plus(entry.tableId())));
    }

    DropIndex removeEntries(Map<Long, List<UndoLog.Entry>> expiredEntriesByVersion) {
        DropIndex index = this;
        for (Map.Entry<Long, List<UndoLog.Entry>> version : expiredEntriesByVersion.entrySet()) {
            for (UndoLog.Entry entry : version.getValue()) {
                Drop drop = index.dropsByTableId.get(entry.tableId());
                if (drop != null && drop.getVersion() == version.getKey()) {
                    index = index.removeTable(entry.tableId());
                }
            }
        }
        return index;
    }

    public Stream<Drop> streamDrops(String name) {
        return getTableIds(name).stream().map(dropsByTableId::get);
    }

    private TreePSet<Integer> getTableIds(String name) {
        return tableIdsByName.getOrDefault(name, TreePSet.empty());
    }

    private DropIndex removeTable(int tableId) {
        Drop drop = dropsByTableId.get(tableId);
        if (drop == null) {
            return this;
        }
        String name = drop.table.header().name();
        TreePSet<Integer> otherIds = getTableIds(name).minus(tableId);
        return new DropIndex(
                dropsByTableId.minus(tableId),
                otherIds.isEmpty() ? tableIdsByName.minus(name) : tableIdsByName.plus(name, otherIds));
    }
}
