package io.nyala.runtime.setting;

import com.google.protobuf.ByteString;
import io.nyala.common.share.ShareOwner;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A weight and limits that roles share. See docs/resource-groups.md. */
public record ResourceGroup(int id, String name, Map<String, Long> valuesByOptionName) {
    /** Stands for the group of a role that has none. */
    public static final ResourceGroup NONE = new ResourceGroup(0, "", Map.of());

    private static final int CLUSTER_PARENT_ID = 0;

    public static Stream<ResourceGroup> streamGroups(MetadataSnapshot snapshot) {
        return snapshot.getObjects().listChildren(CLUSTER_PARENT_ID).stream()
                .filter(object -> object.kind() == ObjectKind.RESOURCE_GROUP)
                .map(ResourceGroup::decodeObject);
    }

    public static Optional<ResourceGroup> findByName(MetadataSnapshot snapshot, String name) {
        return snapshot.getObjects()
                .findObject(ObjectKind.RESOURCE_GROUP, CLUSTER_PARENT_ID, name)
                .map(ResourceGroup::decodeObject);
    }

    public static Optional<ResourceGroup> findById(MetadataSnapshot snapshot, int groupId) {
        return snapshot.getObjects().findObject(groupId).map(ResourceGroup::decodeObject);
    }

    /** Returns the group that ALTER ROLE has assigned to role itself. */
    public static Optional<ResourceGroup> findAssigned(MetadataSnapshot snapshot, Role role) {
        return findStored(snapshot, role, Extension.ROLE_RESOURCE_GROUP);
    }

    /**
     * Returns the group of roleId, or else of its nearest membership that has one, or else of its creator. Of equally near groups the
     * oldest applies.
     */
    public static ResourceGroup resolveForRole(MetadataSnapshot snapshot, int roleId) {
        if (snapshot.getObjects().getObjectsById().isEmpty()) {
            return NONE;
        }
        Set<Integer> visitedIds = new HashSet<>();
        List<Role> roles = snapshot.findRole(roleId).stream().toList();
        while (!roles.isEmpty()) {
            Optional<ResourceGroup> group = roles.stream()
                    .flatMap(role -> findAssigned(snapshot, role).stream())
                    .min(Comparator.comparingInt(ResourceGroup::id));
            if (group.isPresent()) {
                return group.get();
            }
            roles = roles.stream()
                    .flatMap(role -> role.memberOfIds().stream())
                    .filter(visitedIds::add)
                    .flatMap(parentId -> snapshot.findRole(parentId).stream())
                    .toList();
        }
        return snapshot.findRole(roleId)
                .flatMap(role -> findStored(snapshot, role, Extension.ROLE_CREATOR_RESOURCE_GROUP))
                .orElse(NONE);
    }

    public boolean isNone() {
        return id == 0;
    }

    public Optional<Long> findValue(GroupOption option) {
        return Optional.ofNullable(valuesByOptionName.get(option.getSqlName()));
    }

    /** Returns Long.MAX_VALUE if option is not set. */
    public long getLimit(GroupOption option) {
        return findValue(option).orElse(Long.MAX_VALUE);
    }

    public int getWeight() {
        return findValue(GroupOption.WEIGHT).orElse(1L).intValue();
    }

    public ShareOwner createOwner(int roleId) {
        return isNone() ? ShareOwner.ofRole(roleId) : new ShareOwner(roleId, id, getWeight());
    }

    /** Names option, its value and this group, for a message. */
    public String describeLimit(GroupOption option) {
        return "%s = %s of resource group \"%s\""
                .formatted(option.getSqlName(), option.formatValue(getLimit(option)), name);
    }

    /** Returns the sorted names of the roles to which this group is assigned, without their members. */
    public List<String> listRoleNames(MetadataSnapshot snapshot) {
        return snapshot.getRoles().stream()
                .filter(role -> findAssigned(snapshot, role)
                        .filter(group -> group.id == id)
                        .isPresent())
                .map(Role::name)
                .sorted()
                .toList();
    }

    /** @param text null to remove the option */
    public ResourceGroup withOption(String optionName, @Nullable String text) {
        GroupOption option = GroupOption.getByName(optionName);
        Map<String, Long> newValues = new HashMap<>(valuesByOptionName);
        newValues.compute(optionName, (_, _) -> text == null ? null : option.parseValue(text));
        return new ResourceGroup(id, name, newValues);
    }

    /** Also removes the group of the role's creator. */
    public Role assignToRole(Role role) {
        return storeInRole(NONE.storeAsCreatorGroup(role), Extension.ROLE_RESOURCE_GROUP);
    }

    /** Keeps a member with CREATEROLE from avoiding this group's limits through newRole. */
    public Role storeAsCreatorGroup(Role newRole) {
        return storeInRole(newRole, Extension.ROLE_CREATOR_RESOURCE_GROUP);
    }

    public CatalogObject encodeObject() {
        ByteString definition = new BinaryWriter()
                .writeFields(new TreeMap<>(valuesByOptionName))
                .toBytes();
        return new CatalogObject(
                id, ObjectKind.RESOURCE_GROUP, CLUSTER_PARENT_ID, name, Role.ADMINISTRATOR_ID, List.of(), definition);
    }

    private Role storeInRole(Role role, Extension extension) {
        ByteString bytes =
                isNone() ? ByteString.EMPTY : new BinaryWriter().writeFields(id).toBytes();
        return role.withExtensions(role.extensions().withValue(extension, bytes));
    }

    private static Optional<ResourceGroup> findStored(MetadataSnapshot snapshot, Role role, Extension extension) {
        ByteString bytes = role.extensions().getValue(extension);
        return bytes.isEmpty() ? Optional.empty() : findById(snapshot, new BinaryReader(bytes).readInt());
    }

    private static ResourceGroup decodeObject(CatalogObject object) {
        BinaryReader reader = new BinaryReader(object.definition());
        return new ResourceGroup(object.id(), object.name(), reader.readMap(reader::readString, reader::readLong));
    }
}
