package io.nyala.coordinator.label;

import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * One property of the definitions and privileges that a transaction assigns. Labels store a hash of description and of the
 * value, so neither may ever change.
 *
 * @param valueFinder gives the property's value in a snapshot, or nothing if its object is absent
 * @param isGenerated whether each execution assigns another value: an id, or a salted password
 */
record Effect(String description, Function<MetadataSnapshot, Optional<?>> valueFinder, boolean isGenerated) {
    private Effect(String description, Function<MetadataSnapshot, Optional<?>> valueFinder) {
        this(description, valueFinder, false);
    }

    /** The property whose value is the id of the object with name. */
    static Effect ofName(ObjectName name) {
        return new Effect(name.formatName(), name::findId, true);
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
        if (newName.isEmpty()
                && change instanceof Change.SetExtension set
                && set.objectId() == Change.SetExtension.CLUSTER_ID) {
            effects.add(new Effect(
                    "comment " + targetId,
                    snapshot -> Optional.of(snapshot.getClusterExtensions().getValue(set.tag()))));
        }
        newName.ifPresent(name -> {
            streamColumnNames(change, base, result)
                    .forEach(columnName -> effects.add(ofProperty(
                                    "column \"%s\"".formatted(columnName),
                                    name,
                                    (snapshot, id) ->
                                            snapshot.findRelation(id).flatMap(table -> table.findColumn(columnName)))
                            .asGenerated()));
            effects.addAll(listProperties(change, name, result));
            if (previousName.isEmpty()) {
                effects.add(ofProperty(
                        "the definition or the privileges",
                        name,
                        (snapshot, id) -> Optional.of(ObjectDefinitions.describeObject(snapshot, id))));
            }
        });
        return effects;
    }

    long hashValue(MetadataSnapshot snapshot) {
        return ContentDigest.hashFields(
                description, valueFinder.apply(snapshot).stream().toList());
    }

    private Effect asGenerated() {
        return new Effect(description, valueFinder, true);
    }

    private static Stream<String> streamColumnNames(Change change, MetadataSnapshot base, MetadataSnapshot result) {
        IntFunction<Stream<String>> nameFinder = columnId -> Stream.of(base, result)
                .flatMap(snapshot -> snapshot.findRelation(ChangeTargets.getObjectId(change)).stream())
                .flatMap(relation -> relation.findColumn(columnId).stream())
                .map(Column::name);
        return change instanceof Change.ColumnChange column ? nameFinder.apply(column.columnId()) : Stream.empty();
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
                                                snapshot.getGrants(id).contains(new Grant(granteeId, privilege)))
                                        .map(_ -> true)))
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
                                                .memberOfIds()::contains)
                                        .map(_ -> true)))
                        .toList();
            case Change.SetOwner _ -> List.of(ofProperty("the owner", name, ObjectDefinitions::findOwnerName));
            case Change.SetPrimaryKey _ ->
                List.of(ofProperty("the primary key", name, ObjectDefinitions::findPrimaryKey));
            case Change.CreateView _ -> List.of(ofProperty("the query", name, ObjectDefinitions::findViewQuery));
            case Change.CreateObject _, Change.ReplaceObject _ ->
                List.of(ofProperty("the definition", name, ObjectDefinitions::findObjectDefinition));
            case Change.CreateRole _ -> List.of(ofPassword(name));
            case Change.AlterRole alter -> listRoleProperties(alter, name);
            case Change.SetExtension set
            when set.objectId() == Change.SetExtension.CLUSTER_ID ->
                List.of(ofProperty(
                        "the comment",
                        name,
                        (snapshot, id) ->
                                Optional.of(snapshot.getClusterExtensions().getValue(~id))));
            // A repetition assigns the next count.
            case Change.SetExtension set when set.tag() == Extension.TABLE_REFRESH_COUNT.getTag() -> List.of();
            case Change.SetExtension set -> List.of(ofExtension(name, set.tag()));
            case Change.CreateSchema _,
                    Change.RenameSchema _,
                    Change.DropSchema _,
                    Change.CreateTable _,
                    Change.DropRelation _,
                    Change.UndropTable _,
                    Change.RenameRelation _,
                    Change.DropObject _,
                    Change.DropRole _,
                    Change.ColumnChange _,
                    Change.FileChange _,
                    Change.Bookkeeping _,
                    Change.FingerprintedRequest _,
                    Operation _ -> List.of();
        };
    }

    /** AlterRole has all attributes of its role, but its statement assigns only some. */
    private static List<Effect> listRoleProperties(Change.AlterRole alter, ObjectName name) {
        List<Effect> effects = new ArrayList<>();
        if (alter.role().superuser() != alter.baseRole().superuser()) {
            effects.add(ofProperty(
                    "SUPERUSER", name, (snapshot, id) -> snapshot.findRole(id).map(Role::superuser)));
        }
        if (alter.role().canLogin() != alter.baseRole().canLogin()) {
            effects.add(ofProperty(
                    "LOGIN", name, (snapshot, id) -> snapshot.findRole(id).map(Role::canLogin)));
        }
        if (!Objects.equals(alter.role().scramVerifier(), alter.baseRole().scramVerifier())) {
            effects.add(ofPassword(name));
        }
        Stream.of(alter.role(), alter.baseRole())
                .flatMap(role -> role.extensions().valuesByTag().keySet().stream())
                .filter(tag -> !alter.role()
                        .extensions()
                        .getValue(tag)
                        .equals(alter.baseRole().extensions().getValue(tag)))
                .forEach(tag -> effects.add(ofExtension(name, tag)));
        return effects;
    }

    private static Effect ofPassword(ObjectName name) {
        return ofProperty(
                        "the password",
                        name,
                        (snapshot, id) -> snapshot.findRole(id).map(Role::scramVerifier))
                .asGenerated();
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
}
