package io.nyala.metadata;

import io.nyala.metadata.format.Tagged;
import io.nyala.metadata.object.ObjectKind;

/**
 * Names one fact about the definitions in a snapshot, whose value Change.Verify compares. The fields that an
 * aspect does not use are 0 or empty.
 */
public record DefinitionKey(Aspect aspect, int objectId, int secondaryId, String name) implements ReadKey {
    /** Log entries store the tag and the value, so never change how a value is computed. */
    public enum Aspect implements Tagged {
        /** The id of the schema with name. */
        SCHEMA_NAME(0),
        /** The id of the relation with name in the schema objectId. */
        RELATION_NAME(1),
        /** The id of the column with name in the relation objectId. */
        COLUMN_NAME(2),
        /** The id of the role with name. */
        ROLE_NAME(3),
        /** The name, type and NOT NULL constraint of the column secondaryId of the relation objectId. */
        COLUMN(4),
        /** All columns of the relation objectId, and the query and comments of a view. */
        RELATION_DEFINITION(5),
        /** The privileges and the ownership that the role secondaryId has of objectId. A gained one is no conflict. */
        RIGHTS(6),
        /** Whether the role objectId is a superuser, and otherwise the roles that it inherits from. */
        ROLE(7),
        /** The default privileges of the role objectId. */
        DEFAULT_PRIVILEGES(8),
        /** The version of the last drop of the table objectId, or of any table with name in the schema secondaryId. */
        LAST_DROP(9),
        /** The comments on the relation objectId and on its columns. */
        COMMENTS(10),
        /** Whether the role objectId has the privileges of the role secondaryId. */
        MEMBERSHIP(11),
        /** The id of the CatalogObject with name in the parent objectId, whose kind has the tag secondaryId. */
        OBJECT_NAME(12),
        /** All fields of the CatalogObject objectId. */
        OBJECT(13),
        /** Each CatalogObject in the parent objectId whose kind has the tag secondaryId. */
        CHILD_OBJECTS(14),
        /** The RoleAttributes of the role objectId. */
        ROLE_ATTRIBUTES(40),
        /** The permanent definitions that call the function objectId. */
        CALLERS(41),
        /** The policies of other tables that a drop of the relation, schema or role objectId can affect. */
        READING_POLICIES(42),
        /** The rollups or indexes with name on the tables of the schema objectId, whose kind has the tag secondaryId. */
        TABLE_OBJECT_NAME(43),
        /** The relations in the schema objectId that the role secondaryId owns, or that have a grant, and its count in TransferCounts. */
        OWNED_RELATIONS(50);

        private final int tag;

        Aspect(int tag) {
            this.tag = tag;
        }

        @Override
        public int getTag() {
            return tag;
        }
    }

    public static DefinitionKey ofObject(Aspect aspect, int objectId) {
        return new DefinitionKey(aspect, objectId, 0, "");
    }

    public static DefinitionKey ofSchemaName(String name) {
        return new DefinitionKey(Aspect.SCHEMA_NAME, 0, 0, name);
    }

    public static DefinitionKey ofRelationName(int schemaId, String name) {
        return new DefinitionKey(Aspect.RELATION_NAME, schemaId, 0, name);
    }

    public static DefinitionKey ofColumnName(int relationId, String name) {
        return new DefinitionKey(Aspect.COLUMN_NAME, relationId, 0, name);
    }

    public static DefinitionKey ofRoleName(String name) {
        return new DefinitionKey(Aspect.ROLE_NAME, 0, 0, name);
    }

    public static DefinitionKey ofColumn(int relationId, int columnId) {
        return new DefinitionKey(Aspect.COLUMN, relationId, columnId, "");
    }

    public static DefinitionKey ofMembership(int memberId, int groupId) {
        return new DefinitionKey(Aspect.MEMBERSHIP, memberId, groupId, "");
    }

    public static DefinitionKey ofObjectName(ObjectKind kind, int parentId, String name) {
        return new DefinitionKey(Aspect.OBJECT_NAME, parentId, kind.getTag(), name);
    }

    public static DefinitionKey ofChildObjects(ObjectKind kind, int parentId) {
        return new DefinitionKey(Aspect.CHILD_OBJECTS, parentId, kind.getTag(), "");
    }

    public static DefinitionKey ofRights(int objectId, int roleId) {
        return new DefinitionKey(Aspect.RIGHTS, objectId, roleId, "");
    }
}
