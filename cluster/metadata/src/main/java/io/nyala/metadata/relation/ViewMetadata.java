package io.nyala.metadata.relation;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import java.util.List;

/** An immutable version of one view. */
public final class ViewMetadata implements Relation {
    private final RelationHeader header;
    private final ViewDefinition definition;

    public ViewMetadata(RelationHeader header, ViewDefinition definition) {
        this.header = header;
        this.definition = definition;
    }

    @Override
    public RelationHeader getHeader() {
        return header;
    }

    @Override
    public List<Column> getColumns() {
        return definition.columns();
    }

    public ViewDefinition getDefinition() {
        return definition;
    }

    @Override
    public Extensions getExtensions() {
        return definition.extensions();
    }

    /** Whether the names in the view's text are bound to ids. Releases without view bindings stored only the text. */
    public boolean hasBindings() {
        return !getExtensions().getValue(Extension.VIEW_RESOLVED_QUERY).isEmpty();
    }
}
