package io.nyala.coordinator.system;

import io.nyala.metadata.Column;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Relation;
import io.nyala.metadata.Schema;
import io.nyala.metadata.TableMetadata;
import io.nyala.metadata.TableStatistics;
import io.nyala.metadata.ViewMetadata;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table, a view or a system table, as the catalog relations list it.
 *
 * @param stored null for a system table
 */
public record CatalogRelation(
        int oid,
        Schema schema,
        String name,
        int ownerId,
        List<Column> columns,
        @Nullable Relation stored) {
    record Attribute(CatalogRelation relation, Column column) {}

    static CatalogRelation of(MetadataSnapshot snapshot, Relation relation) {
        return new CatalogRelation(
                relation.getId(),
                snapshot.findSchema(relation.getSchemaId()).orElseThrow(),
                relation.getName(),
                relation.getOwnerId(),
                relation.getColumns(),
                relation);
    }

    public List<Column> getPartitionKey() {
        return stored instanceof TableMetadata table ? table.getPartitionKey() : List.of();
    }

    boolean isTable() {
        return stored instanceof TableMetadata;
    }

    TableStatistics getStatistics() {
        return stored instanceof TableMetadata table ? table.getStatistics() : new TableStatistics(0, 0, 0, Map.of());
    }

    @Nullable
    String getViewText() {
        return stored instanceof ViewMetadata view ? view.getDefinition().sqlText() : null;
    }

    Stream<Attribute> streamAttributes() {
        return columns.stream().map(column -> new Attribute(this, column));
    }
}
