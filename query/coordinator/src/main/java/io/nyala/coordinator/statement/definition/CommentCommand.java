package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.Comments;
import io.nyala.metadata.Change;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;

/** COMMENT ON, which only the owner of the object may run. */
public record CommentCommand(Statement.Comment comment) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("COMMENT");
        context.addChange(createChange(context.getScope().catalog()));
        return CommandResult.ofTag("COMMENT");
    }

    private Change createChange(CatalogView catalog) {
        QualifiedName name = comment.name();
        return switch (comment.target()) {
            case TABLE, VIEW, MATERIALIZED_VIEW -> {
                Relation relation = getOwnedRelation(catalog, name);
                CatalogView.checkKind(
                        relation, Statement.ObjectKind.valueOf(comment.target().name()));
                yield Comments.createRelationChange(relation.getId(), Comments.WHOLE_RELATION, comment.text());
            }
            case COLUMN -> {
                if (name.getQualifier() == null) {
                    throw new NyalaException(SqlState.SYNTAX_ERROR, "column name must be qualified");
                }
                Relation relation = getOwnedRelation(
                        catalog,
                        new QualifiedName(name.parts().subList(0, name.parts().size() - 1), name.position()));
                yield Comments.createRelationChange(
                        relation.getId(),
                        Definitions.getColumn(relation, name.getName()).id(),
                        comment.text());
            }
            case SCHEMA -> {
                Schema schema = catalog.getSchema(name.toString());
                catalog.checkOwner(schema);
                yield Comments.createClusterChange(schema.id(), comment.text());
            }
            case ROLE -> {
                catalog.checkSuperuser("comment on roles");
                yield Comments.createClusterChange(
                        catalog.getRole(name.toString()).id(), comment.text());
            }
            case DATABASE -> {
                if (!name.toString().equals(CatalogView.DATABASE_NAME)) {
                    throw new NyalaException(SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
                }
                catalog.checkSuperuser("comment on the database");
                yield Comments.createClusterChange(CatalogView.DATABASE_OID, comment.text());
            }
        };
    }

    private static Relation getOwnedRelation(CatalogView catalog, QualifiedName name) {
        Relation relation = catalog.getRelation(name);
        catalog.checkOwner(relation);
        return relation;
    }
}
