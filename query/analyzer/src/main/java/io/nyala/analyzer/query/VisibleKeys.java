package io.nyala.analyzer.query;

import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.ViewExpansion;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TableReference;
import io.nyala.plan.PlanNode;
import io.nyala.plan.VisibleKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the partition keys that the user can read in every row, and by which it can therefore count the rows of each partition.
 * Pruning by them shows no more than that count. See journal/barrier-pruning.md.
 */
final class VisibleKeys {
    private final Scope scope;
    private final MetadataSnapshot snapshot;
    private final int userId;

    private VisibleKeys(Scope scope) {
        this.scope = scope;
        snapshot = scope.state().getContext().snapshot();
        userId = scope.state().getUserId();
    }

    static Set<VisibleKey> findKeys(PlanNode root, Scope scope) {
        VisibleKeys keys = new VisibleKeys(scope);
        Map<Integer, List<Integer>> keyIdsByTableId = new HashMap<>();
        return VisibleKey.findKeys(
                root,
                key -> keyIdsByTableId
                        .computeIfAbsent(
                                (int) key.tableId(),
                                tableId -> keys.snapshot
                                        .findTable(tableId)
                                        .map(keys::listVisibleKeyIds)
                                        .orElse(List.of()))
                        .contains(key.columnId()));
    }

    /** The keys come from one relation, since two views with one key each do not show the counts of their combinations. */
    private List<Integer> listVisibleKeyIds(TableMetadata table) {
        List<Integer> keyIds = table.getPartitionKey().stream().map(Column::id).toList();
        List<Integer> grantedIds =
                keyIds.stream().filter(id -> canRead(table, List.of(id))).toList();
        if (grantedIds.equals(keyIds)) {
            return keyIds;
        }
        Stream<List<Integer>> projectedIds = snapshot.getRelations().stream()
                .filter(relation -> relation instanceof ViewMetadata view && showsAllRows(view, table))
                .map(view -> ((ViewMetadata) view)
                        .getDefinition().dependencies().getFirst().columnIds().stream()
                                .filter(keyIds::contains)
                                .toList());
        return Stream.concat(Stream.of(grantedIds), projectedIds)
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    /** Whether the user can read each column of table that view uses, in every row, through view. */
    private boolean showsAllRows(ViewMetadata view, TableMetadata table) {
        List<Dependency> dependencies = view.getDefinition().dependencies();
        return dependencies.size() == 1
                && dependencies.getFirst().relationId() == table.getId()
                && view.hasBindings()
                && canRead(view, view.getColumns().stream().map(Column::id).toList())
                && ColumnGrant.canReadAllValues(
                        snapshot,
                        view.getOwnerId(),
                        table,
                        dependencies.getFirst().columnIds())
                && selectsOnlyColumns(SqlParser.parseQuery(scope.state()
                        .reserveSyntaxTree(new ViewExpansion(view, scope.state().getContext()).getQueryText())));
    }

    private boolean canRead(Relation relation, List<Integer> columnIds) {
        return snapshot.hasPrivilege(userId, relation.getSchemaId(), Privilege.USAGE)
                && ColumnGrant.canReadAllValues(snapshot, userId, relation, columnIds);
    }

    /** Whether query emits plain columns of each row of one relation, and uses no other column. */
    private static boolean selectsOnlyColumns(Query query) {
        return !query.hasClauses()
                && query.body() instanceof Query.SelectBlock select
                && select.from().size() == 1
                && select.from().getFirst() instanceof TableReference.NamedRelation relation
                && relation.asOf() == null
                && select.equals(new Query.SelectBlock(
                        false, List.of(), select.items(), select.from(), null, List.of(), false, null, List.of(), null))
                && select.items().stream()
                        .map(Query.SelectItem::expression)
                        .allMatch(item -> item instanceof SqlExpression.ColumnReference
                                || (item instanceof SqlExpression.Star star
                                        && star.excludedColumns().isEmpty()));
    }
}
