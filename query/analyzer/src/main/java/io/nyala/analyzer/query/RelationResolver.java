package io.nyala.analyzer.query;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.AnalyzerLimits;
import io.nyala.analyzer.context.ViewBindings.BoundRelation;
import io.nyala.analyzer.context.VirtualTableLookup;
import io.nyala.analyzer.expression.AsOfBinder;
import io.nyala.analyzer.scope.ColumnOrigin;
import io.nyala.analyzer.scope.CommonTableSource;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.RelationNames;
import io.nyala.analyzer.scope.RelationRows.RelationRow;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.analyzer.scope.ViewExpansion;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.NamedRelation;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.VirtualTable;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a name in FROM to a WITH query, a table, a view or a virtual table, and checks the privilege to read it.
 *
 * <p>A view's text is analyzed at each use, against its ViewBindings. It sees only the relations and columns that it
 * used when it was created, under the names that they had then.
 */
public final class RelationResolver {

    private final Scope scope;
    private final AnalysisContext context;
    private final MetadataSnapshot snapshot;
    private final @Nullable ViewExpansion view;
    private final NamedRelation syntax;
    /** The role whose privileges apply: the user's, or inside a view its owner's. */
    private final int roleId;

    private RelationResolver(Scope scope, NamedRelation syntax) {
        this.syntax = syntax;
        this.scope = scope;
        this.context = scope.state().getContext();
        this.snapshot = context.snapshot();
        this.view = scope.views().isEmpty() ? null : scope.views().getLast();
        this.roleId = scope.getRoleId();
    }

    static FromItem resolveRelation(Scope scope, NamedRelation syntax) {
        QualifiedName name = syntax.name();
        CommonTableSource commonTable = name.getQualifier() == null ? scope.findCommonTable(name.getName()) : null;
        if (syntax.asOf() != null) {
            return new RelationResolver(scope, syntax).resolveVersion(syntax.asOf(), commonTable != null);
        } else if (commonTable == null) {
            return new RelationResolver(scope, syntax).resolveStoredName(name);
        }
        QueryPlan plan = commonTable.planReference();
        return new FromItem(plan.root(), Namespace.ofItem(name.getName(), null, plan.getFields()));
    }

    /** The name and the privileges are those of the statement's snapshot. */
    private FromItem resolveVersion(TableReference.AsOf asOf, boolean isCommonTable) {
        Relation relation = isCommonTable
                ? null
                : resolveStoredName(syntax.name()).namespace().fields().stream()
                        .findFirst()
                        .map(Field::origin)
                        .flatMap(origin -> snapshot.findRelation(origin.relationId()))
                        .orElse(null);
        if (!(relation instanceof TableMetadata) || relation.isTemporary()) {
            throw AsOfBinder.createUnsupportedError("for \"" + syntax.name() + "\", which is not a permanent table");
        }
        long version = AsOfBinder.bindVersion(scope, asOf);
        TableMetadata table = snapshot.getHistory().getTable(relation.getId(), version);
        return nameColumns(
                new RelationPrivileges(scope, relation)
                        .hideUnreadableColumns(
                                planTable(table, ScanTableIds.createId(snapshot, table.getId(), version)), table),
                table,
                snapshot.getSchemaName(table),
                null);
    }

    private FromItem resolveStoredName(QualifiedName name) {
        checkDatabaseName(name);
        List<String> schemaNames = name.getQualifier() != null ? List.of(name.getQualifier()) : getSearchPath();
        for (String schemaName : schemaNames) {
            VirtualTable virtualTable = getVirtualTables().findTable(schemaName, name.getName());
            if (virtualTable != null && (view == null || view.knowsSystemTable(schemaName, name.getName()))) {
                return planVirtualTable(virtualTable, schemaName, name.getName());
            }
            BoundRelation bound = view == null ? null : view.getBindings().findRelation(schemaName, name.getName());
            Relation relation = view == null
                    ? findStoredRelation(schemaName, name)
                    : bound == null
                            ? null
                            : snapshot.findRelation(bound.relationId()).orElse(null);
            if (relation != null) {
                return planRelation(relation, schemaName, bound);
            }
        }
        throw RelationNames.createUndefinedError(name).withHint(suggestRelation(name.getName(), schemaNames));
    }

    private VirtualTableLookup getVirtualTables() {
        return view == null || !scope.state().checksPrivileges(true)
                ? context.virtualTables()
                : context.virtualTables()
                        .withViewOwners(scope.views().stream()
                                .map(enclosing -> enclosing.getView().getOwnerId())
                                .toList());
    }

    private @Nullable Relation findStoredRelation(String schemaName, QualifiedName name) {
        Schema schema = snapshot.findSchema(schemaName)
                .filter(found -> found.id() != Schema.LOGS.id())
                .orElse(null);
        if (schema != null && canUseSchema(schema)) {
            return snapshot.findRelation(schema.id(), name.getName()).orElse(null);
        } else if (schema != null && name.getQualifier() != null) {
            throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + schemaName);
        }
        return null;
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
        return RelationNames.addCatalogSchema(
                view == null
                        ? context.searchPath()
                        : view.getView().getDefinition().searchPath());
    }

    private boolean canUseSchema(Schema schema) {
        return !scope.state().checksPrivileges(view != null)
                || snapshot.hasPrivilege(roleId, schema.id(), Privilege.USAGE);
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

    private FromItem planVirtualTable(VirtualTable table, String schemaName, String name) {
        List<Column> columns = new ArrayList<>();
        for (String columnName : table.getColumnNames()) {
            columns.add(scope.allocateColumn(columnName, table.getColumnTypes().get(columns.size())));
        }
        PlanNode scan = getVirtualTables()
                .planScan(
                        new VirtualScan(
                                table,
                                columns,
                                IntStream.range(0, columns.size()).boxed().toList(),
                                Literal.TRUE),
                        context.columnAllocator());
        List<Field> currentFields = QueryPlan.ofColumns(scan, columns).getFields().stream()
                .map(field -> new Field(
                        field.name(),
                        field.value(),
                        field.origin(),
                        field.name().equals(VirtualTable.TABLE_OID_COLUMN),
                        false))
                .toList();
        List<Field> fields = view == null ? currentFields : view.bindSystemFields(schemaName, name, currentFields);
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null && !fields.equals(currentFields)) {
            sourceMap.changedSystemTables.add(
                    new SourceMap.SystemTableUse(syntax, schemaName, Namespace.removeHidden(fields)));
        }
        return new FromItem(scan, Namespace.ofItem(name, schemaName, fields, Namespace.removeHidden(fields)));
    }

    /** @param bound null unless the name is in the text of a view */
    private FromItem planRelation(Relation relation, String schemaName, @Nullable BoundRelation bound) {
        RelationPrivileges privileges = new RelationPrivileges(scope, relation);
        boolean isChecked = scope.state().checksPrivileges(view != null);
        if (isChecked) {
            privileges.checkReadable(List.of());
        }
        if (view == null) {
            scope.state().recordRelationUse(relation.getId());
        }
        PlanNode plan = switch (relation) {
            case TableMetadata table -> planTable(table, table.getId());
            case ViewMetadata nestedView ->
                needsBarrier(nestedView)
                        ? ViewBarriers.createBarrier(planView(nestedView), nestedView.getName(), scope)
                        : planView(nestedView);
        };
        return nameColumns(
                isChecked ? privileges.hideUnreadableColumns(plan, relation) : plan, relation, schemaName, bound);
    }

    private FromItem nameColumns(PlanNode plan, Relation relation, String schemaName, @Nullable BoundRelation bound) {
        List<Field> rowFields = new ArrayList<>();
        for (Column output : plan.getOutputColumns()) {
            var column = relation.getColumns().get(rowFields.size());
            rowFields.add(new Field(column.name(), output, new ColumnOrigin(relation.getId(), column.id())));
        }
        scope.state().getRelationRows().addRelation(new RelationRow(relation.getId(), rowFields, view));
        List<Field> fields = view == null || bound == null ? rowFields : view.bindRelationFields(bound, rowFields);
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null) {
            sourceMap.relations.add(new SourceMap.RelationUse(syntax, relation, fields, rowFields));
        }
        return new FromItem(plan, Namespace.ofItem(syntax.name().getName(), schemaName, fields, rowFields));
    }

    /** Whether the user, or the owner of an enclosing view, could not read the relations of nestedView directly. */
    private boolean needsBarrier(ViewMetadata nestedView) {
        if (!scope.state().checksPrivileges(view != null)) {
            return false;
        }
        List<Integer> readerIds = new ArrayList<>(List.of(scope.state().getUserId()));
        scope.views().forEach(enclosing -> readerIds.add(enclosing.getView().getOwnerId()));
        return nestedView.getDefinition().dependencies().stream()
                .flatMap(dependency -> snapshot.findRelation(dependency.relationId()).stream())
                .anyMatch(relation -> readerIds.stream().anyMatch(readerId -> !canReadDirectly(readerId, relation)));
    }

    private boolean canReadDirectly(int readerId, Relation relation) {
        return snapshot.hasPrivilege(readerId, relation.getId(), Privilege.SELECT)
                && snapshot.hasPrivilege(readerId, relation.getSchemaId(), Privilege.USAGE)
                && !RowSecurity.restrictsRole(snapshot, readerId, relation)
                && context.revocationCheck().isReadable(readerId, relation.getId());
    }

    private PlanNode planTable(TableMetadata table, long scanTableId) {
        // AS OF could select a version from before the restriction.
        if (table.isExternal()
                && scope.state().readsRows()
                && snapshot.findTable(table.getId()).orElse(table).isRestrictedAtSource()) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "cannot read table \"" + table.getName() + "\", because its Iceberg catalog restricts it")
                    .withHint("Give the catalog's credentials unrestricted access, and run REFRESH TABLE.");
        }
        scope.state().recordTableRead(scanTableId);
        return new PolicyPlanner(scope, table)
                .filterRows(
                        TableScans.createScan(table, scanTableId, context.columnAllocator()),
                        List.of(Privilege.SELECT));
    }

    private PlanNode planView(ViewMetadata nestedView) {
        if (scope.views().stream().anyMatch(enclosing -> enclosing.getView().getId() == nestedView.getId())
                || scope.views().size() >= AnalyzerLimits.MAX_VIEW_DEPTH) {
            throw new NyalaException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "view \"" + nestedView.getName() + "\" refers to itself or is nested more than "
                            + AnalyzerLimits.MAX_VIEW_DEPTH + " levels deep");
        }
        List<ViewExpansion> views = new ArrayList<>(scope.views());
        views.add(GainedRowFields.createExpansion(nestedView, context, scope.views()));
        Scope viewScope = Scope.createRoot(scope.state(), views);
        try {
            QueryPlan plan = QueryAnalyzer.analyzeQuery(
                    viewScope,
                    SqlParser.parseQuery(
                            scope.state().reserveSyntaxTree(views.getLast().getQueryText())));
            List<DataType> types = new ArrayList<>();
            for (var column : nestedView.getColumns()) {
                DataType type = plan.getColumns().get(types.size()).type();
                // The type of a table's whole row follows the table, and that of a vector is stored as an array.
                types.add(containsRecord(column.type()) || type.isCatalogVector() ? type : column.type());
            }
            return views.getLast().getLiteralBinder().bindPlan(QueryAnalyzer.coerceOutputs(viewScope, plan, types));
        } catch (NyalaException exception) {
            // Drops the position, which refers to the view's text.
            throw new NyalaException(exception.getSqlState(), exception.getMessage(), exception)
                    .withHint(exception.getHint());
        }
    }

    static boolean containsRecord(DataType type) {
        return type.kind() == TypeKind.RECORD || type.children().stream().anyMatch(RelationResolver::containsRecord);
    }
}
