package io.nyala.analyzer.context;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the names and literals in a view's text meant when the view was defined. The text is analyzed against these
 * bindings instead of the current catalog and session, so neither a rename nor a reader's setting changes its meaning.
 *
 * @param literalValues the value of each string literal whose input function reads the session
 * @param dialect stored after them, since release 6b86ebf ends before it
 * @param bindsRowFields whether relations also has the fields that the text selects from the whole rows of other views.
 *     Earlier releases recorded none
 * @param functionIdsByName the SQL functions that the text calls, by their names as written. A call that the rule of
 *     release 0.5 would not resolve to its function also has an entry under its name with the types of its arguments.
 *     FunctionCalls reads them too
 * @param rowRelations without bindsRowFields, the columns that a relation had before its first added, renamed or dropped one
 */
public record ViewBindings(
        List<BoundRelation> relations,
        Map<TypedText, Object> literalValues,
        ViewDialect dialect,
        boolean bindsRowFields,
        Map<String, List<Integer>> functionIdsByName,
        List<BoundRelation> rowRelations) {
    private static final int FORMAT_VERSION = 1;

    /** A table or view, and those of its columns that the text uses, under the names that the text knows. */
    public record BoundRelation(int relationId, String schemaName, String name, Map<Integer, String> columnNamesById) {}

    /** A string literal, with the OID of the type that it is read as. */
    public record TypedText(String text, int typeOid) {}

    /**
     * Binds dependencies to the names that they have in snapshot.
     *
     * @param isNamed whether the text names the relation with this id. Any other gets an empty name, which no lookup finds
     */
    public static ViewBindings create(
            MetadataSnapshot snapshot,
            List<Dependency> dependencies,
            IntPredicate isNamed,
            Map<TypedText, Object> literalValues,
            Map<String, List<Integer>> functionIdsByName) {
        List<BoundRelation> relations = new ArrayList<>();
        for (Dependency dependency : dependencies) {
            Relation relation = snapshot.findRelation(dependency.relationId()).orElseThrow();
            Map<Integer, String> columnNames = new TreeMap<>();
            for (Column column : relation.getColumns()) {
                if (dependency.columnIds().contains(column.id())) {
                    columnNames.put(column.id(), column.name());
                }
            }
            relations.add(new BoundRelation(
                    relation.getId(),
                    snapshot.getSchemaName(relation),
                    isNamed.test(relation.getId()) ? relation.getName() : "",
                    columnNames));
        }
        return new ViewBindings(relations, literalValues, ViewDialect.CURRENT, true, functionIdsByName, List.of());
    }

    /** A view stored without bindings blocks the renaming of its dependencies, so their current names are its own. */
    public static ViewBindings readBindings(MetadataSnapshot snapshot, ViewMetadata view) {
        ViewDefinition definition = view.getDefinition();
        if (!view.hasBindings()) {
            return new ViewBindings(
                    create(snapshot, definition.dependencies(), _ -> true, Map.of(), Map.of()).relations,
                    Map.of(),
                    ViewDialect.INITIAL,
                    false,
                    Map.of(),
                    List.of());
        }
        return decodeBindings(
                "view \"" + view.getName() + "\"", view.getExtensions().getValue(Extension.VIEW_RESOLVED_QUERY));
    }

    private static ViewBindings decodeBindings(String description, ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        int version = reader.readInt();
        if (version != FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "%s has format version %d, and this release reads version %d"
                            .formatted(description, version, FORMAT_VERSION));
        }
        return new ViewBindings(
                readRelations(reader),
                readLiteralValues(reader),
                reader.isAtEnd() ? ViewDialect.FIRST_BOUND : new ViewDialect(reader.readInt()),
                !reader.isAtEnd() && reader.readBoolean(),
                reader.isAtEnd() ? Map.of() : reader.readMap(reader::readString, reader::readInts),
                reader.isAtEnd() ? List.of() : readRelations(reader));
    }

    private static List<BoundRelation> readRelations(BinaryReader reader) {
        return reader.readList(() -> new BoundRelation(
                reader.readInt(),
                reader.readString(),
                reader.readString(),
                reader.readMap(reader::readInt, reader::readString)));
    }

    private static void writeRelations(BinaryWriter writer, List<BoundRelation> relations) {
        writer.writeFields(relations.size());
        for (BoundRelation relation : relations) {
            writer.writeFields(relation.relationId, relation.schemaName, relation.name, relation.columnNamesById);
        }
    }

    static Map<TypedText, Object> readLiteralValues(BinaryReader reader) {
        return reader.readMap(
                () -> new TypedText(reader.readString(), reader.readInt()), () -> requireNonNull(reader.readValue()));
    }

    static void writeLiteralValues(BinaryWriter writer, Map<TypedText, Object> values) {
        writer.writeFields(values.size());
        values.forEach((literal, value) ->
                writer.writeFields(literal.text, literal.typeOid).writeValue(value));
    }

    public ByteString toBytes() {
        BinaryWriter writer = new BinaryWriter().writeFields(FORMAT_VERSION);
        writeRelations(writer, relations);
        writeLiteralValues(writer, literalValues);
        writer.writeFields(dialect.version(), bindsRowFields);
        if (!functionIdsByName.isEmpty() || !rowRelations.isEmpty()) {
            writer.writeFields(functionIdsByName);
        }
        if (!rowRelations.isEmpty()) {
            writeRelations(writer, rowRelations);
        }
        return writer.toBytes();
    }

    /** Returns these bindings with the current columns of relation in rowRelations, unless they already bind its row fields. */
    public ViewBindings addRowRelation(Relation relation) {
        if (bindsRowFields || rowRelations.stream().anyMatch(row -> row.relationId == relation.getId())) {
            return this;
        }
        Map<Integer, String> columnNames = new TreeMap<>();
        relation.getColumns().forEach(column -> columnNames.put(column.id(), column.name()));
        List<BoundRelation> rows = new ArrayList<>(rowRelations);
        rows.add(new BoundRelation(relation.getId(), "", "", columnNames));
        return new ViewBindings(relations, literalValues, dialect, false, functionIdsByName, rows);
    }

    public @Nullable BoundRelation findRelation(String schemaName, String name) {
        for (BoundRelation relation : relations) {
            if (relation.name.equals(name)
                    && relation.schemaName.equals(
                            Schema.isTemporaryName(schemaName) ? Schema.TEMPORARY.name() : schemaName)) {
                return relation;
            }
        }
        return null;
    }
}
