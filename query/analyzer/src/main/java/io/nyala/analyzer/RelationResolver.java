package io.nyala.analyzer;

import io.nyala.analyzer.Namespace.Field;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Privilege;
import io.nyala.metadata.Relation;
import io.nyala.metadata.Role;
import io.nyala.metadata.Schema;
import io.nyala.metadata.TableMetadata;
import io.nyala.metadata.ViewDefinition.Dependency;
import io.nyala.metadata.ViewMetadata;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.VirtualTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a name in FROM to a WITH query, a table, a view or a virtual table, and checks the privilege to read it.
 *
 * <p>A view's text is analyzed at each use. It sees only the relations and columns that it used when it was created, so
 * that a later table or column changes neither its names nor its asterisks.
 */
final class RelationResolver {
    private static final String CATALOG_SCHEMA = "pg_catalog";

    private final Scope scope;
    private final AnalysisContext context;
    private final MetadataSnapshot snapshot;
    private final @Nullable ViewMetadata view;
    /** The role whose privileges apply: the user's, or inside a view its owner's. */
    private final int roleId;

    private RelationResolver(Scope scope) {
        this.scope = scope;
        this.context = scope.state().getContext();
        this.snapshot = context.snapshot();
        this.view = scope.views().isEmpty() ? null : scope.views().getLast();
        this.roleId = view != null
                ? view.getOwnerId()
                : snapshot.findRole(context.userName()).map(Role::id).orElse(Role.PUBLIC_ID);
    }

    static FromItem resolveRelation(Scope scope, QualifiedName name) {
        CommonTableBinding commonTable = name.getQualifier() == null ? scope.findCommonTable(name.getName()) : null;
        if (commonTable == null) {
            return new RelationResolver(scope).resolveStoredName(name);
        }
        QueryPlan plan = commonTable.planReference();
        return new FromItem(plan.root(), Namespace.ofItem(name.getName(), null, plan.getFields()));
    }

    private FromItem resolveStoredName(QualifiedName name) {
        checkDatabaseName(name);
        List<String> schemaNames = name.getQualifier() != null ? List.of(name.getQualifier()) : getSearchPath();
        for (String schemaName : schemaNames) {
            VirtualTable virtualTable = context.virtualTables().findTable(schemaName, name.getName());
            if (virtualTable != null) {
                return planVirtualTable(virtualTable, schemaName, name.getName());
            }
            Schema schema = snapshot.findSchema(schemaName).orElse(null);
            if (schema != null && canUseSchema(schema)) {
                Relation relation =
                        snapshot.findRelation(schema.id(), name.getName()).orElse(null);
                if (relation != null && (view == null || findDependency(view, relation) != null)) {
                    return planRelation(relation, schemaName);
                }
            } else if (schema != null && name.getQualifier() != null) {
                throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + schemaName);
            }
        }
        throw new NyalaException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist")
                .withHint(suggestRelation(name.getName(), schemaNames));
    }

    private void checkDatabaseName(QualifiedName name) {
        if (name.parts().size() == 3
                && view == null
                && !name.parts()
                        .getFirst()
                        .equals(context.evaluationContext()
                                .sessionFunctions()
                                .invokeFunction("current_database", List.of()))) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "cross-database references are not implemented: \"" + name + "\"");
        }
    }

    private List<String> getSearchPath() {
        List<String> path = new ArrayList<>(
                view == null ? context.searchPath() : view.getDefinition().searchPath());
        if (!path.contains(CATALOG_SCHEMA)) {
            path.addFirst(CATALOG_SCHEMA);
        }
        return path;
    }

    private boolean canUseSchema(Schema schema) {
        return view != null || snapshot.hasPrivilege(roleId, schema.id(), Privilege.USAGE);
    }

    private @Nullable String suggestRelation(String name, List<String> schemaNames) {
        Set<Integer> schemaIds = schemaNames.stream()
                .flatMap(schemaName -> snapshot.findSchema(schemaName).stream())
                .filter(this::canUseSchema)
                .map(Schema::id)
                .collect(Collectors.toSet());
        List<String> names = snapshot.getRelations().stream()
                .filter(relation -> schemaIds.contains(relation.getSchemaId()))
                .map(Relation::getName)
                .toList();
        return Errors.suggestName("table", name, names);
    }

    private static @Nullable Dependency findDependency(ViewMetadata dependentView, Relation relation) {
        return dependentView.getDefinition().dependencies().stream()
                .filter(dependency -> dependency.relationId() == relation.getId())
                .findFirst()
                .orElse(null);
    }

    private FromItem planVirtualTable(VirtualTable table, String schemaName, String name) {
        List<Column> columns = new ArrayList<>();
        for (String columnName : table.getColumnNames()) {
            columns.add(scope.allocateColumn(columnName, table.getColumnTypes().get(columns.size())));
        }
        PlanNode scan = new VirtualScan(
                table, columns, IntStream.range(0, columns.size()).boxed().toList(), Literal.TRUE);
        return new FromItem(
                scan,
                Namespace.ofItem(
                        name, schemaName, QueryPlan.ofColumns(scan, columns).getFields()));
    }

    private FromItem planRelation(Relation relation, String schemaName) {
        if (!snapshot.hasPrivilege(roleId, relation.getId(), Privilege.SELECT)) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for " + (relation instanceof ViewMetadata ? "view " : "table ")
                            + relation.getName());
        }
        if (view == null) {
            scope.state().recordRelationUse(relation.getId());
        }
        PlanNode plan = switch (relation) {
            case TableMetadata table -> planTable(table);
            case ViewMetadata nestedView -> planView(nestedView);
        };
        Dependency dependency = view == null ? null : findDependency(view, relation);
        List<Column> columns = plan.getOutputColumns();
        List<Field> fields = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            var column = relation.getColumns().get(index);
            if (dependency == null || dependency.columnIds().contains(column.id())) {
                fields.add(
                        new Field(column.name(), columns.get(index), new ColumnOrigin(relation.getId(), column.id())));
            }
        }
        return new FromItem(plan, Namespace.ofItem(relation.getName(), schemaName, fields));
    }

    private PlanNode planTable(TableMetadata table) {
        scope.state().recordTableRead(table.getId());
        List<Integer> partitionKeyIds =
                table.getPartitionKey().stream().map(column -> column.id()).toList();
        List<ScanColumn> scanColumns = new ArrayList<>();
        List<Column> outputs = new ArrayList<>();
        for (var column : table.getColumns()) {
            Column output = scope.allocateColumn(column.name(), column.type());
            outputs.add(output);
            scanColumns.add(new ScanColumn(output, column.id(), partitionKeyIds.indexOf(column.id())));
        }
        return new TableScan(0, table.getId(), table.getName(), scanColumns, Literal.TRUE, outputs, false);
    }

    private PlanNode planView(ViewMetadata nestedView) {
        if (scope.views().contains(nestedView) || scope.views().size() >= AnalyzerLimits.MAX_VIEW_DEPTH) {
            throw new NyalaException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "view \"" + nestedView.getName() + "\" refers to itself or is nested more than "
                            + AnalyzerLimits.MAX_VIEW_DEPTH + " levels deep");
        }
        List<ViewMetadata> views = new ArrayList<>(scope.views());
        views.add(nestedView);
        Scope viewScope = Scope.createRoot(scope.state(), views);
        try {
            QueryPlan plan = QueryAnalyzer.analyzeQuery(
                    viewScope, SqlParser.parseQuery(nestedView.getDefinition().sqlText()));
            return QueryAnalyzer.coerceOutputs(
                    viewScope,
                    plan,
                    nestedView.getColumns().stream()
                            .map(column -> column.type())
                            .toList());
        } catch (NyalaException exception) {
            // Drops the position, which refers to the view's text.
            throw new NyalaException(exception.getSqlState(), exception.getMessage(), exception)
                    .withHint(exception.getHint());
        }
    }
}
