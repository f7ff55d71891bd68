package io.nyala.metadata.dependency;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists the dependents that the editors do not track. The values of some DefinitionKey aspects are computed from these lists. */
public final class Dependents {
    private Dependents() {}

    /** @param description such as view "late" */
    public record Dependent(int id, String description, boolean isTemporary) {}

    /** Returns the views, materialized views, policies and other functions that call functionId, ordered by id. */
    public static List<Dependent> listCallers(MetadataSnapshot snapshot, int functionId) {
        return Stream.concat(
                        streamQueries(snapshot)
                                .filter(view -> FunctionCalls.listCalledIds(view.getDefinition())
                                        .contains(functionId))
                                .map(view -> new Dependent(
                                        view.getId(), "view \"" + view.getName() + "\"", view.isTemporary())),
                        snapshot.getObjects().getObjectsById().values().stream()
                                .filter(object -> object.id() != functionId
                                        && FunctionCalls.listCalledIds(object).contains(functionId))
                                .map(object -> new Dependent(object.id(), object.formatName(), false)))
                .sorted(Comparator.comparingInt(Dependent::id))
                .toList();
    }

    /** Returns the queries of views and materialized views, and the conditions of policies, that call functionId at any depth. */
    public static List<ViewMetadata> listStoredQueryCallers(MetadataSnapshot snapshot, int functionId) {
        Set<Integer> callerIds = new HashSet<>(Set.of(functionId));
        for (Deque<Integer> pendingIds = new ArrayDeque<>(callerIds); !pendingIds.isEmpty(); ) {
            for (Dependent caller : listCallers(snapshot, pendingIds.pop())) {
                if (snapshot.getObjects().findObject(caller.id()).isPresent() && callerIds.add(caller.id())) {
                    pendingIds.add(caller.id());
                }
            }
        }
        return Stream.concat(
                        streamQueries(snapshot),
                        RowPolicy.listAllPolicies(snapshot).stream()
                                .flatMap(policy -> policy.streamConditions()
                                        .map(condition -> policy.toView(
                                                snapshot.findRelation(policy.tableId())
                                                        .orElseThrow(),
                                                condition))))
                .filter(query -> FunctionCalls.listCalledIds(query.getDefinition()).stream()
                        .anyMatch(callerIds::contains))
                .toList();
    }

    /**
     * Returns the sorted ids of the policies that name the role objectId, or whose subqueries read the relation objectId or any
     * relation of the schema objectId, directly or through views.
     */
    public static List<Integer> listReadingPolicyIds(MetadataSnapshot snapshot, int objectId) {
        return RowPolicy.listAllPolicies(snapshot).stream()
                .filter(policy -> policy.roleIds().contains(objectId) || readsObject(snapshot, policy, objectId))
                .map(RowPolicy::id)
                .sorted()
                .toList();
    }

    private static boolean readsObject(MetadataSnapshot snapshot, RowPolicy policy, int objectId) {
        Deque<Integer> pendingIds = policy.streamDependencies()
                .map(ViewDefinition.Dependency::relationId)
                .filter(id -> id != policy.tableId())
                .collect(Collectors.toCollection(ArrayDeque::new));
        Set<Integer> visitedIds = new HashSet<>();
        while (!pendingIds.isEmpty()) {
            Relation relation = snapshot.findRelation(pendingIds.pop()).orElse(null);
            if (relation == null || !visitedIds.add(relation.getId())) {
                continue;
            } else if (relation.getId() == objectId || relation.getSchemaId() == objectId) {
                return true;
            }
            ViewMetadata view = MaterializedViews.findQuery(snapshot.getObjects(), relation);
            if (view != null) {
                view.getDefinition().dependencies().forEach(dependency -> pendingIds.add(dependency.relationId()));
            }
        }
        return false;
    }

    /** Returns the views, and the queries of the materialized views. */
    private static Stream<ViewMetadata> streamQueries(MetadataSnapshot snapshot) {
        return snapshot.getRelations().stream()
                .map(relation -> MaterializedViews.findQuery(snapshot.getObjects(), relation))
                .filter(Objects::nonNull);
    }

    /**
     * Returns the rollups or indexes with name, ordered by id. Their names belong to the schema of their table, but release 0.5
     * could repeat one.
     */
    public static Stream<CatalogObject> streamTableObjects(
            MetadataSnapshot snapshot, ObjectKind kind, int schemaId, String name) {
        return snapshot.getObjects().getObjectsById().values().stream()
                .filter(object -> object.kind() == kind
                        && object.name().equals(name)
                        && snapshot.findRelation(object.parentId())
                                        .orElseThrow()
                                        .getSchemaId()
                                == schemaId)
                .sorted(Comparator.comparingInt(CatalogObject::id));
    }
}
