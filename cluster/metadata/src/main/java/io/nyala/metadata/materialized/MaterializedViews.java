package io.nyala.metadata.materialized;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.CatalogObjects;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A materialized view is a table with an extension, which tells whether it is populated, and with a CatalogObject that holds its query. */
public final class MaterializedViews {
    private static final String QUERY_NAME = "_RETURN";
    private static final int FORMAT_VERSION = 1;
    private static final ByteString POPULATED = ByteString.copyFrom(new byte[] {1});
    private static final ByteString UNPOPULATED = ByteString.copyFrom(new byte[] {0});

    private MaterializedViews() {}

    public static boolean isMaterialized(@Nullable Relation relation) {
        return relation instanceof TableMetadata
                && !relation.getExtensions()
                        .getValue(Extension.TABLE_MATERIALIZED_STATE)
                        .isEmpty();
    }

    /** True for any relation other than a materialized view WITH NO DATA. */
    public static boolean isPopulated(@Nullable Relation relation) {
        return relation == null
                || !relation.getExtensions()
                        .getValue(Extension.TABLE_MATERIALIZED_STATE)
                        .equals(UNPOPULATED);
    }

    /** Returns a value of Extension.TABLE_MATERIALIZED_STATE. */
    public static ByteString encodeState(boolean isPopulated) {
        return isPopulated ? POPULATED : UNPOPULATED;
    }

    /** Returns the change that counts a refresh. It fails after a concurrent one, which may have changed no file. */
    public static Change createRefreshRecord(Relation view) {
        ByteString value = view.getExtensions().getValue(Extension.TABLE_REFRESH_COUNT);
        long count = value.isEmpty() ? 0 : new BinaryReader(value).readLong();
        return new Change.SetExtension(
                view.getId(),
                Extension.TABLE_REFRESH_COUNT.getTag(),
                new BinaryWriter().writeFields(count + 1).toBytes(),
                value);
    }

    public static CatalogObject createQueryObject(int objectId, int tableId, ViewDefinition query) {
        return new CatalogObject(
                objectId,
                ObjectKind.MATERIALIZED_QUERY,
                tableId,
                QUERY_NAME,
                0,
                List.of(),
                new BinaryWriter()
                        .writeFields(FORMAT_VERSION, query, query.extensions())
                        .toBytes());
    }

    /** Returns a view itself, and for a materialized view the view with its id, name, owner, columns and query. Otherwise returns null. */
    public static @Nullable ViewMetadata findQuery(CatalogObjects objects, @Nullable Relation relation) {
        if (!(relation instanceof TableMetadata table)) {
            return (ViewMetadata) relation;
        }
        return objects.findObject(ObjectKind.MATERIALIZED_QUERY, table.getId(), QUERY_NAME)
                .map(object -> decodeQuery(object, table))
                .orElse(null);
    }

    /** Returns the result of findQuery for each materialized view. */
    public static Stream<ViewMetadata> streamQueries(CatalogObjects objects, IntFunction<Relation> relationsById) {
        return objects.getObjectsById().values().stream()
                .filter(object -> object.kind() == ObjectKind.MATERIALIZED_QUERY)
                .map(object -> decodeQuery(object, relationsById.apply(object.parentId())));
    }

    private static ViewMetadata decodeQuery(CatalogObject object, Relation table) {
        BinaryReader reader = new BinaryReader(object.definition());
        int version = reader.readInt();
        if (version != FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "materialized view \"%s\" has format version %d, and this release reads version %d"
                            .formatted(table.getName(), version, FORMAT_VERSION));
        }
        ViewDefinition query = reader.readViewDefinition();
        return new ViewMetadata(
                table.getHeader(),
                new ViewDefinition(
                        query.sqlText(),
                        table.getColumns(),
                        query.searchPath(),
                        query.dependencies(),
                        reader.readExtensions()));
    }
}
