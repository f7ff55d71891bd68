package io.nyala.coordinator.conflict;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tables whose columns a transaction has copied with CREATE TABLE ... LIKE, as a loader does to stage rows for them. Their
 * names must mean the same when it writes those rows. Confined to the session's thread.
 */
public final class TemplateReads {
    private final Map<Integer, MetadataSnapshot> snapshotsByTableId = new HashMap<>();

    public void recordTemplate(MetadataSnapshot committedSnapshot, int tableId) {
        if (committedSnapshot.findTable(tableId).isPresent()) {
            snapshotsByTableId.putIfAbsent(tableId, committedSnapshot);
        }
    }

    /** Throws if a concurrent commit has given the name of a template to the table tableId, or that of its column to another. */
    public void checkTarget(MetadataSnapshot committedSnapshot, int tableId) {
        committedSnapshot
                .findTable(tableId)
                .ifPresent(table -> snapshotsByTableId.forEach((templateId, base) -> {
                    TableMetadata template = base.findTable(templateId).orElseThrow();
                    if (templateId == tableId) {
                        List<Column> replacedColumns = WriteBackChecks.findReplacedColumns(template, table);
                        if (!replacedColumns.isEmpty()) {
                            throw FirstReads.createColumnConflict(table, replacedColumns.getFirst());
                        }
                    } else if (template.getName().equals(table.getName())
                            && base.findTable(tableId)
                                    .filter(earlier -> earlier.getName().equals(table.getName())
                                            && base.getSchemaName(earlier)
                                                    .equals(committedSnapshot.getSchemaName(table)))
                                    .isEmpty()) {
                        throw FirstReads.createTableConflict(table);
                    }
                }));
    }
}
