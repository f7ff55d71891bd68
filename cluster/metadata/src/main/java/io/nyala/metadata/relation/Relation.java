package io.nyala.metadata.relation;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extensions;
import java.util.List;
import java.util.Optional;

/** A TableMetadata or a ViewMetadata. Tables and views share one namespace per schema. */
public sealed interface Relation permits TableMetadata, ViewMetadata {
    RelationHeader getHeader();

    default int getId() {
        return getHeader().id();
    }

    default int getSchemaId() {
        return getHeader().schemaId();
    }

    default boolean isTemporary() {
        return getSchemaId() == Schema.TEMPORARY.id();
    }

    default String getName() {
        return getHeader().name();
    }

    default int getOwnerId() {
        return getHeader().ownerId();
    }

    /** Returns the columns in declaration order, partition key columns included. */
    List<Column> getColumns();

    Extensions getExtensions();

    default Optional<Column> findColumn(String name) {
        return getColumns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst();
    }

    default Optional<Column> findColumn(int columnId) {
        return getColumns().stream().filter(column -> column.id() == columnId).findFirst();
    }
}
