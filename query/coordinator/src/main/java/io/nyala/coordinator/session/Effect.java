package io.nyala.coordinator.session;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * One property of the definitions and privileges that a transaction assigns. Labels store a hash of description and of the
 * value, so neither may ever change.
 *
 * @param valueFinder gives the property's value in a snapshot, or nothing if its object is absent
 */
record Effect(String description, Function<MetadataSnapshot, Optional<?>> valueFinder) {
    /** The property whose value is the id of the object with name. */
    static Effect ofName(ObjectName name) {
        return new Effect(name.formatName(), name::findId);
    }

    /**
     * Returns the properties that change assigns. They belong to whichever object has the name that the target has in result.
     *
     * @param result base with all changes of the transaction
     */
    static List<Effect> listEffects(Change change, MetadataSnapshot base, MetadataSnapshot result) {
        if (change instanceof Change.SetWorkerLifecycle set) {
            return List.of(new Effect(
                    "the lifecycle of worker \"%s\"".formatted(set.workerName()),
                    snapshot -> Optional.of(snapshot.getWorkerLifecycle(set.workerName()))));
        }
        int targetId = ChangeTargets.getObjectId(change);
        List<Effect> effects = new ArrayList<>();
        Optional<ObjectName> previousName = ObjectName.findName(base, targetId);
        Optional<ObjectName> newName = ObjectName.findName(result, targetId);
        if (!previousName.equals(newName)) {
            Stream.concat(previousName.stream(), newName.stream()).forEach(name -> effects.add(ofName(name)));
        }
        newName.ifPresent(name -> {
            streamColumnNames(change, base, result)
                    .forEach(columnName -> effects.add(ofProperty(
                            "column \"%s\"".formatted(columnName),
                            name,
                            (snapshot, id) ->
                                    snapshot.findRelation(id).flatMap(table -> table.findColumn(columnName)))));
            effects.addAll(listProperties(change, name, result));
        });
        return effects;
    }

    long hashValue(MetadataSnapshot snapshot) {
        return ContentDigest.hashFields(
                description, valueFinder.apply(snapshot).stream().toList());
    }

    private static Stream<String> streamColumnNames(Change change, MetadataSnapshot base, MetadataSnapshot result) {
        IntFunction<Stream<String>> nameFinder = columnId -> Stream.of(base, result)
                .flatMap(snapshot -> snapshot.findRelation(ChangeTargets.getObjectId(change)).stream())
                .flatMap(relation -> relation.findColumn(columnId).stream())
                .map(Column::name);
        return switch (change) {
            case Change.AddColumn add -> nameFinder.apply(add.columnId());
            case Change.DropColumn drop -> nameFinder.apply(drop.columnId());
            case Change.RenameColumn rename -> nameFinder.apply(rename.columnId());
            case Change.AlterColumnType alter -> nameFinder.apply(alter.columnId());
            case Change.DropNotNull drop -> nameFinder.apply(drop.columnId());
            default -> Stream.empty();
        };
    }

    /** Returns the effects on the object with name, other than on names and columns. */
    private static List<Effect> listProperties(Change change, ObjectName name, MetadataSnapshot result) {
        return switch (change) {
            case Change.SetPrivileges set -> {
                Optional<ObjectName> grantee = ObjectName.findName(result, set.granteeId());
                yield set.privileges().stream()
                        .map(privilege -> ofProperty(
                                "the grant of %s to %s"
                                        .formatted(
                                                privilege.name(),
                                                grantee.map(ObjectName::formatName)
                                                        .orElse("PUBLIC")),
                                name,
                                (snapshot, id) -> grantee.map(role -> role.findId(snapshot))
                                        .orElse(Optional.of(set.granteeId()))
                                        .filter(granteeId ->
                                                snapshot.getGrants(id).contains(new Grant(granteeId, privilege)))))
                        .toList();
            }
            case Change.SetMembership set ->
                ObjectName.findName(result, set.groupId()).stream()
                        .map(group -> ofProperty(
                                "the membership in " + group.formatName(),
                                name,
                                (snapshot, id) -> group.findId(snapshot)
                                        .filter(snapshot.findRole(id)
                                                .orElseThrow()
                                                .memberOfIds()::contains)))
                        .toList();
            case Change.SetOwner _ -> List.of(ofProperty("the owner", name, Effect::findOwnerId));
            case Change.CreateView _ -> List.of(ofProperty("the query", name, Effect::findViewQuery));
            case Change.AlterRole alter -> listRoleProperties(alter, name);
            case Change.SetExtension set
            when set.objectId() == Change.SetExtension.CLUSTER_ID ->
                List.of(ofProperty(
                        "the comment",
                        name,
                        (snapshot, id) ->
                                Optional.of(snapshot.getClusterExtensions().getValue(~id))));
            case Change.SetExtension set -> List.of(ofExtension(name, set.tag()));
            default -> List.of();
        };
    }

    /** AlterRole has all attributes of its role, but its statement assigns only some. */
    private static List<Effect> listRoleProperties(Change.AlterRole alter, ObjectName name) {
        List<Effect> effects = new ArrayList<>();
        Map.<String, Function<Role, ?>>of(
                        "SUPERUSER", Role::superuser,
                        "LOGIN", Role::canLogin,
                        "the password", role -> Objects.toString(role.scramVerifier()))
                .forEach((attribute, getter) -> {
                    if (!getter.apply(alter.role()).equals(getter.apply(alter.baseRole()))) {
                        effects.add(ofProperty(
                                attribute,
                                name,
                                (snapshot, id) -> snapshot.findRole(id).map(getter)));
                    }
                });
        Stream.of(alter.role(), alter.baseRole())
                .flatMap(role -> role.extensions().valuesByTag().keySet().stream())
                .filter(tag -> !alter.role()
                        .extensions()
                        .getValue(tag)
                        .equals(alter.baseRole().extensions().getValue(tag)))
                .forEach(tag -> effects.add(ofExtension(name, tag)));
        return effects;
    }

    private static Effect ofExtension(ObjectName name, int tag) {
        return ofProperty(
                tag < 0 ? "comment " + ~tag : "option " + tag,
                name,
                (snapshot, id) -> snapshot.findRelation(id)
                        .map(Relation::getExtensions)
                        .or(() -> snapshot.findRole(id).map(Role::extensions))
                        .map(extensions -> extensions.getValue(tag)));
    }

    /** @param valueFinder receives the id of the object that has name in the snapshot */
    private static Effect ofProperty(
            String property, ObjectName name, BiFunction<MetadataSnapshot, Integer, Optional<?>> valueFinder) {
        return new Effect(
                "%s (%s)".formatted(name.formatName(), property),
                snapshot -> name.findId(snapshot).flatMap(id -> valueFinder.apply(snapshot, id)));
    }

    private static Optional<Integer> findOwnerId(MetadataSnapshot snapshot, int objectId) {
        return snapshot.findRelation(objectId)
                .map(Relation::getOwnerId)
                .or(() -> snapshot.findSchema(objectId).map(Schema::ownerId));
    }

    private static Optional<?> findViewQuery(MetadataSnapshot snapshot, int relationId) {
        return snapshot.findRelation(relationId).orElse(null) instanceof ViewMetadata view
                ? Optional.of(List.of(
                        view.getDefinition().sqlText(),
                        view.getDefinition().dependencies(),
                        new TreeMap<>(view.getExtensions().valuesByTag()).tailMap(0)))
                : Optional.empty();
    }
}
