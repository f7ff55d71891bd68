package io.nyala.coordinator.statement.access;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.definition.Definitions;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.parser.SourceToken;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.List;
import java.util.Optional;

/** CREATE POLICY, ALTER POLICY and DROP POLICY, which only the table's owner may run. */
public final class PolicyStatements {
    private PolicyStatements() {}

    public static CommandResult createPolicy(Statement.CreatePolicy create, StatementContext context) {
        context.checkWritable("CREATE POLICY");
        TableMetadata table = getOwnedTable(create.table(), context);
        Privilege command = create.command().equals("ALL") ? null : Privilege.valueOf(create.command());
        RowPolicy defaults = new RowPolicy(
                context.allocateObjectId(),
                table.getId(),
                create.name(),
                command,
                create.isPermissive(),
                List.of(Role.PUBLIC_ID),
                null,
                null);
        context.addChange(
                new Change.CreateObject(applyClauses(defaults, create.name(), create.clauses(), table, context)
                        .toObject()));
        return CommandResult.ofTag("CREATE POLICY");
    }

    public static CommandResult alterPolicy(Statement.AlterPolicy alter, StatementContext context) {
        context.checkWritable("ALTER POLICY");
        TableMetadata table = getOwnedTable(alter.table(), context);
        RowPolicy policy =
                findPolicy(table, alter.name(), context).orElseThrow(() -> createUndefinedError(table, alter.name()));
        context.addChange(
                new Change.ReplaceObject(applyClauses(policy, alter.newName(), alter.clauses(), table, context)
                        .toObject()));
        return CommandResult.ofTag("ALTER POLICY");
    }

    public static CommandResult dropPolicy(Statement.DropPolicy drop, StatementContext context) {
        context.checkWritable("DROP POLICY");
        if (context.getScope().catalog().findRelation(drop.table()).isEmpty()) {
            Definitions.skipAbsentRelation(
                    context, drop.table(), drop.ifExists(), CatalogView.createUndefinedRelationError(drop.table()));
        } else {
            TableMetadata table = getOwnedTable(drop.table(), context);
            findPolicy(table, drop.name(), context)
                    .ifPresentOrElse(
                            policy -> context.addChange(new Change.DropObject(policy.id())),
                            () -> Definitions.skipOrThrow(
                                    context,
                                    drop.ifExists(),
                                    createUndefinedError(table, drop.name()),
                                    List.of(DefinitionKey.ofObjectName(ObjectKind.POLICY, table.getId(), drop.name())),
                                    table.isTemporary()));
        }
        return CommandResult.ofTag("DROP POLICY");
    }

    private static TableMetadata getOwnedTable(QualifiedName name, StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        TableMetadata table = catalog.getTable(name);
        catalog.checkOwner(table);
        return table;
    }

    private static Optional<RowPolicy> findPolicy(TableMetadata table, String name, StatementContext context) {
        return RowPolicy.listPolicies(context.getScope().getSnapshot(), table.getId()).stream()
                .filter(policy -> policy.name().equals(name))
                .findFirst();
    }

    private static RowPolicy applyClauses(
            RowPolicy policy,
            String name,
            Statement.PolicyClauses clauses,
            TableMetadata table,
            StatementContext context) {
        if (clauses.checkText() != null
                && (policy.command() == Privilege.SELECT || policy.command() == Privilege.DELETE)) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
        } else if (clauses.usingText() != null && policy.command() == Privilege.INSERT) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
        }
        List<Integer> roleIds = clauses.roleNames().isEmpty()
                ? policy.roleIds()
                : GrantCommand.resolveRoleIds(context.getScope().catalog(), clauses.roleNames());
        return new RowPolicy(
                policy.id(),
                policy.tableId(),
                name,
                policy.command(),
                policy.isPermissive(),
                roleIds.contains(Role.PUBLIC_ID) ? List.of(Role.PUBLIC_ID) : roleIds,
                clauses.usingText() == null
                        ? policy.usingCondition()
                        : bindCondition(clauses.usingText(), table, context),
                clauses.checkText() == null
                        ? policy.checkCondition()
                        : bindCondition(clauses.checkText(), table, context));
    }

    /** A dump has the stored parentheses of a condition inside those of USING, so each restore would add a level of nesting. */
    private static boolean isParenthesized(String conditionText) {
        int depth = 0;
        for (SourceToken token : SourceToken.listTokens(conditionText)) {
            depth += token.syntax().equals("(") ? 1 : token.syntax().equals(")") ? -1 : 0;
            if (depth == 0) {
                return token.syntax().equals(")") && token.endIndex() == conditionText.length();
            }
        }
        return false;
    }

    private static ViewDefinition bindCondition(String conditionText, TableMetadata table, StatementContext context) {
        if (context.getParameters() instanceof Parameters.Bound bound
                && !bound.values().isEmpty()) {
            throw new NyalaException(SqlState.UNDEFINED_PARAMETER, "the condition of a policy cannot have parameters");
        }
        SnapshotScope scope = context.getScope();
        String queryText = "SELECT 1 FROM %s.%s WHERE %s"
                .formatted(
                        SqlQuoting.quoteIdentifier(scope.getSnapshot().getSchemaName(table)),
                        SqlQuoting.quoteIdentifier(table.getName()),
                        isParenthesized(conditionText) ? conditionText : "(" + conditionText + ")");
        Analyzer.AnalyzedView view;
        try {
            view = scope.analyzer().analyzeView(SqlParser.parseQuery(queryText));
        } catch (NyalaException exception) {
            // Drops the position, which refers to queryText.
            throw new NyalaException(exception.getSqlState(), exception.getMessage(), exception)
                    .withHint(exception.getHint());
        }
        if (view.query().dependencies().stream()
                .flatMap(dependency -> scope.getSnapshot().findRelation(dependency.relationId()).stream())
                .anyMatch(Relation::isTemporary)) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "a policy cannot use a temporary table or view");
        }
        return new ViewDefinition(
                queryText,
                List.of(),
                scope.catalog().getSearchPath(),
                view.query().dependencies(),
                Extensions.EMPTY.withValue(
                        Extension.VIEW_RESOLVED_QUERY, view.bindings().toBytes()));
    }

    private static NyalaException createUndefinedError(TableMetadata table, String name) {
        return new NyalaException(
                SqlState.UNDEFINED_OBJECT,
                "policy \"%s\" for table \"%s\" does not exist".formatted(name, table.getName()));
    }
}
