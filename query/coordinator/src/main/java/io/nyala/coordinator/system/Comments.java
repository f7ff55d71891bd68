package io.nyala.coordinator.system;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.relation.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The texts of COMMENT ON. Each is an extension of its own, so that a delta holds only the changed text. A relation has
 * its comment and those of its columns, and the cluster those of the database, schemas and roles.
 */
public final class Comments {
    public static final int MAX_BYTES = 64 << 10;

    /** The column id of the comment on a whole relation. */
    public static final int WHOLE_RELATION = 0;

    /** @param catalogName the table of pg_catalog that lists the object */
    record Description(int objectId, String catalogName, int columnId, String text) {}

    private Comments() {}

    /** An empty text removes the comment. */
    public static Change createRelationChange(int relationId, int columnId, String text) {
        ByteString value = ByteString.copyFromUtf8(text);
        if (value.size() > MAX_BYTES) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the comment has %d bytes, and the limit is %d".formatted(value.size(), MAX_BYTES));
        }
        return new Change.SetExtension(relationId, ~columnId, value, null);
    }

    /** @param objectId the id of the database, a schema or a role */
    public static Change createClusterChange(int objectId, String text) {
        return createRelationChange(Change.SetExtension.CLUSTER_ID, objectId, text);
    }

    /** Returns those of extensions that are comments. */
    public static Extensions retainComments(Extensions extensions) {
        Map<Integer, ByteString> values = new HashMap<>(extensions.valuesByTag());
        values.keySet().removeIf(tag -> tag >= 0);
        return new Extensions(values);
    }

    public static boolean hasClusterComment(MetadataSnapshot snapshot, int objectId) {
        return findText(snapshot.getClusterExtensions(), objectId) != null;
    }

    public static @Nullable String findRelationComment(MetadataSnapshot snapshot, int relationId, int columnId) {
        return snapshot.findRelation(relationId)
                .filter(relation -> hasColumn(relation, columnId))
                .map(relation -> findText(relation.getExtensions(), columnId))
                .orElse(null);
    }

    /** @param catalogName null for any kind of object */
    static @Nullable String findObjectComment(MetadataSnapshot snapshot, int objectId, @Nullable String catalogName) {
        return findCatalogName(snapshot, objectId)
                .filter(name -> catalogName == null || name.equals(catalogName))
                .map(name -> name.equals("pg_class")
                        ? findRelationComment(snapshot, objectId, WHOLE_RELATION)
                        : findText(snapshot.getClusterExtensions(), objectId))
                .orElse(null);
    }

    static List<SystemTable<?>> defineTables() {
        return List.of(
                addObjectColumns(SystemTable.ofRelations(
                                "pg_description",
                                1,
                                (catalog, restrictions) -> Stream.concat(
                                        streamClusterComments(catalog.getSnapshot(), Set.of("pg_namespace")),
                                        catalog.streamRelations(restrictions, "objoid", "")
                                                .flatMap(relation -> Stream.ofNullable(relation.stored()))
                                                .flatMap(Comments::streamComments))))
                        .addColumns("objsubid int4", Description::columnId)
                        .addColumns("description text", Description::text),
                addObjectColumns(SystemTable.ofSmall(
                                "pg_shdescription",
                                catalog -> streamClusterComments(
                                        catalog.getSnapshot(), Set.of("pg_authid", "pg_database"))))
                        .addColumns("description text", Description::text));
    }

    private static SystemTable<Description> addObjectColumns(SystemTable<Description> table) {
        return table.addColumns("objoid oid", Description::objectId)
                .addColumns("classoid oid", description -> SystemTables.getCatalogOid(description.catalogName()));
    }

    private static Stream<Description> streamComments(Relation relation) {
        return streamIds(relation.getExtensions())
                .filter(columnId -> hasColumn(relation, columnId))
                .map(columnId -> new Description(
                        relation.getId(),
                        "pg_class",
                        columnId,
                        requireNonNull(findText(relation.getExtensions(), columnId))));
    }

    private static Stream<Description> streamClusterComments(MetadataSnapshot snapshot, Set<String> catalogNames) {
        Extensions extensions = snapshot.getClusterExtensions();
        return streamIds(extensions)
                .flatMap(objectId -> findCatalogName(snapshot, objectId)
                        .filter(catalogNames::contains)
                        .map(name -> new Description(objectId, name, 0, requireNonNull(findText(extensions, objectId))))
                        .stream());
    }

    private static Optional<String> findCatalogName(MetadataSnapshot snapshot, int objectId) {
        return objectId == CatalogView.DATABASE_OID
                ? Optional.of("pg_database")
                : snapshot.findRelation(objectId)
                        .map(_ -> "pg_class")
                        .or(() -> snapshot.findSchema(objectId).map(_ -> "pg_namespace"))
                        .or(() -> snapshot.findRole(objectId).map(_ -> "pg_authid"));
    }

    private static boolean hasColumn(Relation relation, int columnId) {
        return columnId == WHOLE_RELATION || relation.findColumn(columnId).isPresent();
    }

    private static Stream<Integer> streamIds(Extensions extensions) {
        return extensions.valuesByTag().keySet().stream()
                .filter(tag -> tag < 0)
                .map(tag -> ~tag)
                .sorted();
    }

    private static @Nullable String findText(Extensions extensions, int id) {
        ByteString value = extensions.getValue(~id);
        return value.isEmpty() ? null : value.toStringUtf8();
    }
}
