package io.nyala.analyzer.scope;

import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which record types of a statement are whole rows of tables and views. Two relations can have equal row types, so a
 * type is known by the identity of its list of field names, which every type that is derived from it shares.
 */
public final class RelationRows {
    /**
     * @param fields all columns of the relation, under their current names
     * @param view the view whose text names the relation, or null for the statement itself
     */
    public record RelationRow(
            int relationId, List<Field> fields, @Nullable ViewExpansion view) {}

    private final IdentityHashMap<List<Field>, RelationRow> rowsByFields = new IdentityHashMap<>();
    private final IdentityHashMap<List<String>, RelationRow> rowsByFieldNames = new IdentityHashMap<>();

    public void addRelation(RelationRow row) {
        rowsByFields.put(row.fields(), row);
    }

    /** @param rowFields those of the NamedItem whose whole row has type, which need not be a relation */
    public void addRowType(DataType type, List<Field> rowFields) {
        RelationRow row = rowsByFields.get(rowFields);
        if (row != null) {
            rowsByFieldNames.put(type.fieldNames(), row);
            if (row.view() != null) {
                row.view().recordWholeRow(row);
            }
        }
    }

    /** Returns the relations of all whole rows within type, in the order of its fields. */
    public List<Integer> listRelationIds(DataType type) {
        RelationRow row = type.kind() == TypeKind.RECORD ? findRow(type) : null;
        return Stream.concat(
                        Stream.ofNullable(row).map(RelationRow::relationId),
                        type.children().stream().flatMap(child -> listRelationIds(child).stream()))
                .toList();
    }

    public @Nullable RelationRow findRow(DataType type) {
        return rowsByFieldNames.get(type.fieldNames());
    }
}
