package io.nyala.metadata;

import java.util.List;
import java.util.Optional;

/** A TableMetadata or a ViewMetadata. Tables and views share one namespace per schema. */
public sealed interface Relation permits TableMetadata, ViewMetadata {
    /** Returns an id that is unique among all objects and serves as the OID. */
    int getId();

    int getSchemaId();

    String getName();

    int getOwnerId();

    /** Returns the columns in declaration order, partition key columns included. */
    List<Column> getColumns();

    default Optional<Column> findColumn(String name) {
        return getColumns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst();
    }

    default Optional<Column> findColumn(int columnId) {
        return getColumns().stream().filter(column -> column.id() == columnId).findFirst();
    }
}
