package io.nyala.metadata.editing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.object.CatalogObjects;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.TableState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.pcollections.TreePMap;

/** The schemas, relations, roles and grants of a MutableState, with their indexes. */
public final class Definitions {
    private static final int IDS_PER_BUCKET = 64;

    public int nextObjectId = MetadataSnapshot.FIRST_OBJECT_ID;
    public TreePMap<Integer, Schema> schemas = TreePMap.empty();
    public TreePMap<String, Integer> schemaIdsByName = TreePMap.empty();
    public TreePMap<Integer, Relation> relations = TreePMap.empty();
    public TreePMap<RelationName, Relation> relationsByName = TreePMap.empty();
    public TreePMap<Integer, ViewMetadata> views = TreePMap.empty();
    public TreePMap<Integer, Role> roles = TreePMap.empty();
    public TreePMap<Integer, List<Grant>> grants = TreePMap.empty();
    public CatalogObjects objects = CatalogObjects.EMPTY;

    /** By the first of IDS_PER_BUCKET relation ids, an object that each putRelation with one of those ids replaces. */
    private TreePMap<Integer, Object> bucketStamps = TreePMap.empty();

    public record RelationName(int schemaId, String name) implements Comparable<RelationName> {
        @Override
        public int compareTo(RelationName other) {
            return schemaId != other.schemaId ? Integer.compare(schemaId, other.schemaId) : name.compareTo(other.name);
        }
    }

    Definitions() {}

    Definitions(Definitions base) {
        nextObjectId = base.nextObjectId;
        schemas = base.schemas;
        schemaIdsByName = base.schemaIdsByName;
        relations = base.relations;
        relationsByName = base.relationsByName;
        views = base.views;
        roles = base.roles;
        grants = base.grants;
        objects = base.objects;
        bucketStamps = base.bucketStamps;
    }

    public Optional<Schema> findSchema(String name) {
        return Optional.ofNullable(schemaIdsByName.get(name)).map(schemas::get);
    }

    public Optional<Schema> findSchema(int schemaId) {
        return Optional.ofNullable(schemas.get(schemaId));
    }

    public Optional<Relation> findRelation(int relationId) {
        return Optional.ofNullable(relations.get(relationId));
    }

    public Optional<Relation> findRelation(int schemaId, String name) {
        return Optional.ofNullable(relationsByName.get(new RelationName(schemaId, name)));
    }

    /** Implements MetadataSnapshot.listChangedTables, and visits only the buckets whose stamps differ. */
    @SuppressWarnings("ReferenceEquality")
    public List<TableMetadata> listChangedTables(Definitions previous) {
        List<TableMetadata> tables = new ArrayList<>();
        bucketStamps.forEach((firstId, stamp) -> {
            if (stamp != previous.bucketStamps.get(firstId)) {
                for (int offset = 0; offset < IDS_PER_BUCKET; offset++) {
                    if (relations.get(firstId + offset) instanceof TableMetadata table
                            && table != previous.relations.get(table.getId())) {
                        tables.add(table);
                    }
                }
            }
        });
        return tables;
    }

    public Optional<Role> findRole(String name) {
        return roles.values().stream().filter(role -> role.name().equals(name)).findFirst();
    }

    public Optional<Role> findRole(int roleId) {
        return Optional.ofNullable(roles.get(roleId));
    }

    public List<Grant> getGrants(int objectId) {
        return grants.getOrDefault(objectId, List.of());
    }

    public boolean hasRole(int roleId, int groupId) {
        Role role = roles.get(roleId);
        return role != null
                && (role.superuser() || collectInheritedRoleIds(roleId).contains(groupId));
    }

    public Set<Integer> collectInheritedRoleIds(int roleId) {
        Set<Integer> roleIds = new HashSet<>();
        Deque<Integer> pendingIds = new ArrayDeque<>(List.of(roleId));
        while (!pendingIds.isEmpty()) {
            int nextId = pendingIds.pop();
            if (roleIds.add(nextId)) {
                findRole(nextId).ifPresent(role -> pendingIds.addAll(role.memberOfIds()));
            }
        }
        return roleIds;
    }

    public Schema requireSchema(int schemaId) {
        return findSchema(schemaId)
                .orElseThrow(() -> new NyalaException(
                        SqlState.INVALID_SCHEMA_NAME, "schema with OID " + schemaId + " does not exist"));
    }

    public Role requireRole(int roleId) {
        return findRole(roleId)
                .orElseThrow(() ->
                        new NyalaException(SqlState.UNDEFINED_OBJECT, "role with OID " + roleId + " does not exist"));
    }

    public Relation requireRelation(int relationId) {
        return findRelation(relationId)
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_TABLE,
                        "relation with OID " + relationId + " does not exist: it was dropped concurrently"));
    }

    public TableState requireTable(int tableId) {
        Relation relation = requireRelation(tableId);
        if (relation instanceof TableState table) {
            return table;
        }
        throw new NyalaException(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.getName() + "\" is not a table");
    }

    public void claimObjectId(int objectId) {
        if (relations.containsKey(objectId)
                || schemas.containsKey(objectId)
                || roles.containsKey(objectId)
                || objects.findObject(objectId).isPresent()) {
            throw new NyalaException(SqlState.SERIALIZATION_FAILURE, "OID " + objectId + " is already in use");
        }
        nextObjectId = Math.max(nextObjectId, objectId + 1);
    }

    /** Adds relation, or replaces the one with the same id and name. */
    public void putRelation(Relation relation) {
        relations = relations.plus(relation.getId(), relation);
        bucketStamps = bucketStamps.plus(relation.getId() & -IDS_PER_BUCKET, new Object());
        relationsByName = relationsByName.plus(new RelationName(relation.getSchemaId(), relation.getName()), relation);
        if (relation instanceof ViewMetadata view) {
            views = views.plus(view.getId(), view);
        }
    }

    public void removeRelation(Relation relation) {
        relations = relations.minus(relation.getId());
        relationsByName = relationsByName.minus(new RelationName(relation.getSchemaId(), relation.getName()));
        views = views.minus(relation.getId());
    }

    public void putSchema(Schema schema) {
        schemas = schemas.plus(schema.id(), schema);
        schemaIdsByName = schemaIdsByName.plus(schema.name(), schema.id());
    }
}
