package io.nyala.metadata.object;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.pcollections.TreePMap;

/** All catalog objects of one version. Immutable. */
public final class CatalogObjects {
    private static final Comparator<Name> NAME_ORDER = Comparator.comparingInt(Name::parentId)
            .thenComparingInt(Name::kindTag)
            .thenComparing(Name::name);

    public static final CatalogObjects EMPTY = new CatalogObjects(TreePMap.empty(), TreePMap.empty(NAME_ORDER));

    private final TreePMap<Integer, CatalogObject> objectsById;
    private final TreePMap<Name, CatalogObject> objectsByName;

    private record Name(int parentId, int kindTag, String name) {
        Name(CatalogObject object) {
            this(object.parentId(), object.kind().getTag(), object.name());
        }
    }

    private CatalogObjects(TreePMap<Integer, CatalogObject> objectsById, TreePMap<Name, CatalogObject> objectsByName) {
        this.objectsById = objectsById;
        this.objectsByName = objectsByName;
    }

    public SortedMap<Integer, CatalogObject> getObjectsById() {
        return objectsById;
    }

    public Optional<CatalogObject> findObject(int objectId) {
        return Optional.ofNullable(objectsById.get(objectId));
    }

    public Optional<CatalogObject> findObject(ObjectKind kind, int parentId, String name) {
        return Optional.ofNullable(objectsByName.get(new Name(parentId, kind.getTag(), name)));
    }

    /** Returns the objects of parentId, ordered by kind and name. */
    public List<CatalogObject> listChildren(int parentId) {
        return List.copyOf(objectsByName
                .subMap(new Name(parentId, 0, ""), new Name(parentId, Integer.MAX_VALUE, ""))
                .values());
    }

    /** Replaces the object with the same id, if there is one. */
    public CatalogObjects withObject(CatalogObject object) {
        return new CatalogObjects(
                objectsById.plus(object.id(), object),
                withoutObject(object.id()).objectsByName.plus(new Name(object), object));
    }

    public CatalogObjects withoutObject(int objectId) {
        return findObject(objectId)
                .map(object -> new CatalogObjects(objectsById.minus(objectId), objectsByName.minus(new Name(object))))
                .orElse(this);
    }
}
