package io.nyala.metadata.editing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.TableDefinition;
import io.nyala.metadata.table.TableState;

/** Applies the changes of optional fields and of the feature level. */
public record ExtensionEditor(MutableState state) {
    static void checkFeatureLevel(int level) {
        if (level > FeatureLevel.SUPPORTED) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the cluster has feature level %d, but this release supports levels up to %d"
                            .formatted(level, FeatureLevel.SUPPORTED));
        }
    }

    public void raiseFeatureLevel(int level) {
        checkFeatureLevel(level);
        state.featureLevel = Math.max(state.featureLevel, level);
    }

    public void setExtension(Change.SetExtension change) {
        Role role = state.definitions.roles.get(change.objectId());
        ViewMetadata view = state.definitions.views.get(change.objectId());
        if (change.objectId() == Change.SetExtension.CLUSTER_ID) {
            state.clusterExtensions = applyChange(change, state.clusterExtensions, "the cluster");
        } else if (role != null) {
            state.definitions.roles = state.definitions.roles.plus(
                    role.id(), role.withExtensions(applyChange(change, role.extensions(), "role " + role.name())));
        } else if (view != null) {
            Extensions extensions = applyChange(change, view.getExtensions(), "view " + view.getName());
            state.definitions.putRelation(
                    new ViewMetadata(view.getHeader(), view.getDefinition().withExtensions(extensions)));
        } else {
            TableState table = state.definitions.requireTable(change.objectId());
            TableDefinition definition = table.readDefinition();
            Extensions extensions = applyChange(change, definition.extensions(), "table " + table.getName());
            if (change.tag() == Extension.TABLE_MATERIALIZED_STATE.getTag()
                    && !extensions.equals(definition.extensions())
                    && state.hasFeature(Feature.MATERIALIZED_STATE_HISTORY)) {
                new ColumnEditor(state, table.getId()).recordPreviousDefinition();
            }
            state.definitions.putRelation(table.withDefinition(definition.withExtensions(extensions)));
        }
    }

    private static Extensions applyChange(Change.SetExtension change, Extensions extensions, String objectDescription) {
        if (change.baseValue() != null && !change.baseValue().equals(extensions.getValue(change.tag()))) {
            // One extension holds the grants on all columns, so a statement that lost to another column's runs again.
            throw change.tag() == Extension.RELATION_COLUMN_GRANTS.getTag()
                    ? Conflicts.createDefinitionConflict("the column privileges of " + objectDescription)
                    : new NyalaException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access due to a concurrent change of " + objectDescription);
        }
        return extensions.withValue(change.tag(), change.value());
    }
}
