package io.nyala.metadata.state;

import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.TableState;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Measures what DDL adds to a state. It compares two states by the identity of their objects, and encodes only those that
 * differ. File lists and the undo log do not count: they grow with loads, or expire.
 */
public final class DefinitionSizes {
    /** Small objects take far more heap than their encoding. */
    private static final int OBJECT_BYTES = 200;

    /** Is added for each column, field, name or comment. With it, no definition takes over three times its count on the heap. */
    private static final int PART_BYTES = 32;

    /** For each grant, and each id in a list. */
    private static final int ID_BYTES = 16;

    /** A blob with the columns, statistics and comments of a table, which is written whole at each change. */
    public record TableChange(String tableName, long oldBytes, long newBytes) {}

    private DefinitionSizes() {}

    /** Returns how much newState exceeds oldState in what every node holds on its heap and in its root. */
    public static long measureRootGrowth(MetadataState oldState, MetadataState newState) {
        return measureGrowth(
                        oldState.content.definitions.relations,
                        newState.content.definitions.relations,
                        DefinitionSizes::measureRelation)
                + measureGrowth(
                        oldState.getObjects().getObjectsById(),
                        newState.getObjects().getObjectsById(),
                        DefinitionSizes::measureObject)
                + measureGrowth(
                        oldState.content.definitions.schemas, newState.content.definitions.schemas, _ -> OBJECT_BYTES)
                + measureGrowth(
                        oldState.content.definitions.roles,
                        newState.content.definitions.roles,
                        DefinitionSizes::measureRole)
                + measureGrowth(
                        oldState.content.definitions.grants,
                        newState.content.definitions.grants,
                        grants -> (long) grants.size() * ID_BYTES)
                + (oldState.content.clusterExtensions == newState.content.clusterExtensions
                        ? 0
                        : measureExtensions(newState.content.clusterExtensions)
                                - measureExtensions(oldState.content.clusterExtensions));
    }

    /** Returns the tables of newState whose definition is not that of oldState. */
    public static List<TableChange> listTableChanges(MetadataState oldState, MetadataState newState) {
        List<TableChange> changes = new ArrayList<>();
        forEachDifference(
                oldState.content.definitions.relations,
                newState.content.definitions.relations,
                (oldRelation, newRelation) -> {
                    if (newRelation instanceof TableState table
                            && !(oldRelation instanceof TableState old && old.definitionBlob == table.definitionBlob)) {
                        changes.add(new TableChange(
                                table.getName(),
                                oldRelation instanceof TableState old ? measureTable(old) : 0,
                                measureTable(table)));
                    }
                });
        return changes;
    }

    public static long measureObject(CatalogObject object) {
        return OBJECT_BYTES
                + measureFields(object)
                + (long) ID_BYTES * object.columnIds().size();
    }

    private static long measureRelation(Relation relation) {
        return OBJECT_BYTES + (relation instanceof ViewMetadata view ? measureView(view.getDefinition()) : 0);
    }

    private static long measureView(ViewDefinition view) {
        return measureFields(view)
                + measureExtensions(view.extensions())
                + measureColumns(view.columns())
                + (long) PART_BYTES * view.searchPath().size()
                + view.dependencies().stream()
                        .mapToLong(dependency -> PART_BYTES
                                + (long) ID_BYTES * dependency.columnIds().size())
                        .sum();
    }

    private static long measureTable(TableState table) {
        return table.definitionBlob.getSizeBytes()
                + measureColumns(table.readDefinition().columns());
    }

    private static long measureColumns(List<Column> columns) {
        return columns.stream().mapToLong(column -> measureType(column.type())).sum();
    }

    private static long measureType(DataType type) {
        return PART_BYTES
                + type.children().stream()
                        .mapToLong(DefinitionSizes::measureType)
                        .sum();
    }

    private static long measureExtensions(Extensions extensions) {
        return measureFields(extensions)
                + (long) PART_BYTES * extensions.valuesByTag().size();
    }

    private static long measureRole(Role role) {
        return OBJECT_BYTES
                + measureFields(role)
                + measureExtensions(role.extensions())
                + (long) ID_BYTES * role.memberOfIds().size();
    }

    private static long measureFields(Object... fields) {
        return new BinaryWriter().writeFields(fields).toBytes().size();
    }

    private static <T> long measureGrowth(
            SortedMap<Integer, T> oldValues, SortedMap<Integer, T> newValues, ToLongFunction<T> measure) {
        long[] growth = new long[1];
        forEachDifference(
                oldValues,
                newValues,
                (oldValue, newValue) -> growth[0] += (newValue == null ? 0 : measure.applyAsLong(newValue))
                        - (oldValue == null ? 0 : measure.applyAsLong(oldValue)));
        return growth[0];
    }

    /** Passes null for a value that one map lacks. */
    private static <T> void forEachDifference(
            SortedMap<Integer, T> oldValues,
            SortedMap<Integer, T> newValues,
            BiConsumer<@Nullable T, @Nullable T> action) {
        if (oldValues == newValues) {
            return;
        }
        Iterator<Map.Entry<Integer, T>> oldEntries = oldValues.entrySet().iterator();
        Map.Entry<Integer, T> oldEntry = oldEntries.hasNext() ? oldEntries.next() : null;
        for (Map.Entry<Integer, T> newEntry : newValues.entrySet()) {
            T oldValue = null;
            while (oldEntry != null && oldEntry.getKey() <= newEntry.getKey()) {
                if (oldEntry.getKey() < newEntry.getKey()) {
                    action.accept(oldEntry.getValue(), null);
                } else {
                    oldValue = oldEntry.getValue();
                }
                oldEntry = oldEntries.hasNext() ? oldEntries.next() : null;
            }
            if (oldValue != newEntry.getValue()) {
                action.accept(oldValue, newEntry.getValue());
            }
        }
        if (oldEntry != null) {
            oldValues.tailMap(oldEntry.getKey()).values().forEach(oldValue -> action.accept(oldValue, null));
        }
    }
}
