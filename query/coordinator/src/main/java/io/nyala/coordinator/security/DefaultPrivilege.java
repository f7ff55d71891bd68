package io.nyala.coordinator.security;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A grant on each new object of the role that has it. Its privilege tells whether it is for schemas or for relations.
 *
 * @param schemaId the schema of the new relations, or ALL_SCHEMAS
 */
public record DefaultPrivilege(int schemaId, Grant grant) {
    public static final int ALL_SCHEMAS = 0;

    /** Omits the entries of dropped schemas and grantees. */
    public static List<DefaultPrivilege> listEntries(MetadataSnapshot snapshot, Role owner) {
        BinaryReader reader = new BinaryReader(owner.extensions().getValue(Extension.ROLE_DEFAULT_PRIVILEGES));
        List<DefaultPrivilege> entries = new ArrayList<>();
        while (!reader.isAtEnd()) {
            DefaultPrivilege entry = new DefaultPrivilege(reader.readInt(), reader.readGrant());
            if ((entry.schemaId == ALL_SCHEMAS
                            || snapshot.findSchema(entry.schemaId).isPresent())
                    && (entry.grant.granteeId() == Role.PUBLIC_ID
                            || snapshot.findRole(entry.grant.granteeId()).isPresent())) {
                entries.add(entry);
            }
        }
        return entries;
    }

    public boolean coversSchema(int otherSchemaId) {
        return schemaId == ALL_SCHEMAS || schemaId == otherSchemaId;
    }

    public static boolean isRoleReferenced(MetadataSnapshot snapshot, int roleId) {
        return snapshot.getRoles().stream()
                .anyMatch(owner -> listEntries(snapshot, owner).stream()
                        .anyMatch(entry -> owner.id() == roleId || entry.grant.granteeId() == roleId));
    }

    /** Replaces the entries of owner. The change fails if another transaction has changed them. */
    public static Change createChange(Role owner, List<DefaultPrivilege> entries) {
        BinaryWriter writer = new BinaryWriter();
        entries.forEach(entry -> writer.writeFields(entry.schemaId, entry.grant));
        Extension extension = Extension.ROLE_DEFAULT_PRIVILEGES;
        return new Change.SetExtension(
                owner.id(),
                extension.getTag(),
                writer.toBytes(),
                owner.extensions().getValue(extension));
    }

    /**
     * Returns the grants on the new object objectId of owner.
     *
     * @param parentSchemaId ALL_SCHEMAS if the object is a schema
     * @param privileges those that apply to the kind of the object
     */
    public static List<Change> createGrants(
            MetadataSnapshot snapshot, Role owner, int objectId, int parentSchemaId, Set<Privilege> privileges) {
        return listEntries(snapshot, owner).stream()
                .filter(entry -> entry.coversSchema(parentSchemaId) && privileges.contains(entry.grant.privilege()))
                .<Change>map(entry -> new Change.SetPrivileges(
                        objectId, entry.grant.granteeId(), Set.of(entry.grant.privilege()), true))
                .toList();
    }
}
