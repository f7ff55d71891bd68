package io.nyala.metadata;

import java.util.List;

/** An immutable version of one view. */
public final class ViewMetadata implements Relation {
    private final int id;
    private final int schemaId;
    private final String name;
    private final int ownerId;
    private final ViewDefinition definition;

    public ViewMetadata(int id, int schemaId, String name, int ownerId, ViewDefinition definition) {
        this.id = id;
        this.schemaId = schemaId;
        this.name = name;
        this.ownerId = ownerId;
        this.definition = definition;
    }

    @Override
    public int getId() {
        return id;
    }

    @Override
    public int getSchemaId() {
        return schemaId;
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public int getOwnerId() {
        return ownerId;
    }

    @Override
    public List<Column> getColumns() {
        return definition.columns();
    }

    public ViewDefinition getDefinition() {
        return definition;
    }
}
