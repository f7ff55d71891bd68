package io.nyala.metadata.dependency;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    /**
     * Returns the sorted ids of the policies whose subqueries read the relation objectId, or any relation of the schema objectId,
     * directly or through views.
     */
    public static List<Integer> listReadingPolicyIds(MetadataSnapshot snapshot, int objectId) {
        List<RowPolicy> policies = RowPolicy.listAllPolicies(snapshot);
        if (policies.isEmpty()) {
            return List.of();
        }
        Map<Integer, List<Integer>> readerIdsById = new HashMap<>();
        snapshot.getRelations()
                .forEach(relation -> readerIdsById
                        .computeIfAbsent(relation.getSchemaId(), _ -> new ArrayList<>())
                        .add(relation.getId()));
        streamQueries(snapshot)
                .forEach(view -> view.getDefinition()
                        .dependencies()
                        .forEach(dependency -> readerIdsById
                                .computeIfAbsent(dependency.relationId(), _ -> new ArrayList<>())
                                .add(view.getId())));
        Set<Integer> affectedIds = new HashSet<>();
        for (Deque<Integer> pendingIds = new ArrayDeque<>(List.of(objectId)); !pendingIds.isEmpty(); ) {
            int id = pendingIds.pop();
            if (affectedIds.add(id)) {
                pendingIds.addAll(readerIdsById.getOrDefault(id, List.of()));
            }
        }
        return policies.stream()
                .filter(policy -> policy.streamDependencies()
                        .anyMatch(dependency -> dependency.relationId() != policy.tableId()
                                && affectedIds.contains(dependency.relationId())))
                .map(RowPolicy::id)
                .sorted()
                .toList();
    }

    /** Returns the views, and the queries of the materialized views. */
    public static Stream<ViewMetadata> streamQueries(MetadataSnapshot snapshot) {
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
