package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.AccessDependencies;
import io.nyala.coordinator.security.DefaultPrivilege;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.Comments;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** DROP TABLE, VIEW, SCHEMA, INDEX and ROLE. */
public record DropCommand(Statement.Drop drop) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        String tag = "DROP " + drop.kind();
        context.checkWritable(tag);
        CatalogView catalog = context.getScope().catalog();
        List<Relation> relations = new ArrayList<>();
        List<Schema> schemas = new ArrayList<>();
        for (QualifiedName name : drop.names()) {
            switch (drop.kind()) {
                case TABLE, VIEW, MATERIALIZED_VIEW ->
                    catalog.findRelation(name)
                            .ifPresentOrElse(
                                    relations::add,
                                    () -> Definitions.skipAbsentRelation(
                                            context,
                                            name,
                                            drop.ifExists(),
                                            createAbsenceError(name, SqlState.UNDEFINED_TABLE)));
                case SCHEMA -> findSchema(context, name).ifPresent(schemas::add);
                case ROLE -> dropRole(context, name);
                case ROLLUP -> TableObjects.dropObject(context, ObjectKind.ROLLUP, name, drop.ifExists());
                case INDEX -> TableObjects.dropObject(context, ObjectKind.INDEX, name, drop.ifExists());
            }
        }
        for (Relation relation : relations) {
            CatalogView.checkKind(relation, drop.kind());
            if (!catalog.hasRole(catalog.getSnapshot()
                    .findSchema(relation.getSchemaId())
                    .orElseThrow()
                    .ownerId())) {
                catalog.checkOwner(relation);
            }
        }
        List<Change> changes = new ArrayList<>();
        MetadataSnapshot snapshot = catalog.getSnapshot();
        for (Relation relation : relations) {
            snapshot = addRelationDrops(snapshot, relation, relations, changes);
        }
        schemas.stream()
                .distinct()
                .forEach(schema -> changes.add(new Change.DropSchema(schema.id(), drop.isCascade())));
        if (!changes.isEmpty()) {
            // Added together, so that a listed table keeps its policies for UNDROP if they read another listed one.
            context.addChanges(changes);
        }
        schemas.forEach(schema -> removeComment(context, schema.id()));
        return CommandResult.ofTag(tag);
    }

    /**
     * Adds the drop of relation to changes, after those of the listedRelations that depend on it, unless a cascade has dropped it
     * already. Returns snapshot with the added changes.
     */
    private MetadataSnapshot addRelationDrops(
            MetadataSnapshot snapshot, Relation relation, List<Relation> listedRelations, List<Change> changes) {
        if (snapshot.findRelation(relation.getId()).isEmpty()) {
            return snapshot;
        }
        MetadataSnapshot result = snapshot;
        for (Relation other : listedRelations) {
            ViewMetadata view = MaterializedViews.findQuery(result.getObjects(), other);
            if (view != null
                    && view.getDefinition().dependencies().stream()
                            .anyMatch(dependency -> dependency.relationId() == relation.getId())) {
                // A replaced view can read a materialized view of itself, so dependencies can form a cycle.
                result = addRelationDrops(
                        result,
                        other,
                        listedRelations.stream()
                                .filter(listed -> listed.getId() != relation.getId())
                                .toList(),
                        changes);
            }
        }
        if (result.findRelation(relation.getId()).isEmpty()) {
            return result;
        }
        changes.add(new Change.DropRelation(relation.getId(), drop.isCascade()));
        return result.withUncommitted(List.of(changes.getLast()));
    }

    private Optional<Schema> findSchema(StatementContext context, QualifiedName name) {
        CatalogView catalog = context.getScope().catalog();
        Optional<Schema> schema = catalog.findSchema(name.toString());
        schema.ifPresentOrElse(
                catalog::checkOwner,
                () -> skipAbsent(
                        context,
                        name,
                        SqlState.INVALID_SCHEMA_NAME,
                        List.of(DefinitionKey.ofSchemaName(name.toString()))));
        return schema;
    }

    private void dropRole(StatementContext context, QualifiedName name) {
        CatalogView catalog = context.getScope().catalog();
        RoleAuthority authority = new RoleAuthority(context);
        authority.checkCreateRoles("drop roles");
        Role role = catalog.getSnapshot().findRole(name.toString()).orElse(null);
        if (role == null) {
            skipAbsent(context, name, SqlState.UNDEFINED_OBJECT, List.of(DefinitionKey.ofRoleName(name.toString())));
        } else if (role.id() == catalog.getRole().id()
                || role.id() == catalog.getSessionRole().id()) {
            throw new NyalaException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
        } else if (DefaultPrivilege.isRoleReferenced(catalog.getSnapshot(), role.id())) {
            throw new NyalaException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "role \"" + role.name() + "\" cannot be dropped because default privileges depend on it");
        } else {
            authority.checkManageable(role, "drop");
            AccessDependencies.checkRoleIsUnused(catalog.getSnapshot(), role);
            context.addChange(new Change.DropRole(role.id()));
            removeComment(context, role.id());
        }
    }

    private static void removeComment(StatementContext context, int objectId) {
        if (Comments.hasClusterComment(context.getScope().getSnapshot(), objectId)) {
            context.addChange(Comments.createClusterChange(objectId, ""));
        }
    }

    private void skipAbsent(StatementContext context, QualifiedName name, SqlState sqlState, List<DefinitionKey> keys) {
        Definitions.skipOrThrow(context, drop.ifExists(), createAbsenceError(name, sqlState), keys, false);
    }

    private NyalaException createAbsenceError(QualifiedName name, SqlState sqlState) {
        String message =
                "%s \"%s\" does not exist".formatted(drop.kind().toString().toLowerCase(Locale.ROOT), name);
        return new NyalaException(sqlState, message);
    }
}
