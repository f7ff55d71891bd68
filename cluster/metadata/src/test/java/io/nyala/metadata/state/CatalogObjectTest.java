package io.nyala.metadata.state;

import static io.nyala.metadata.TestLog.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.store.StateArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogObjectTest {
    private static final int OWNER_ID = 30_000;
    private static final int READER_ID = 30_001;
    private static final int SCHEMA_ID = 30_002;
    private static final CatalogObject POLICY = createPolicy(31_000, "own", "weight > 0");
    private static final CatalogObject FUNCTION = new CatalogObject(
            31_001, ObjectKind.FUNCTION, SCHEMA_ID, "f", OWNER_ID, List.of(), ByteString.copyFromUtf8("1"));

    private final TestLog log = new TestLog();

    CatalogObjectTest() {
        log.commit(
                new Change.CreateRole(new Role(OWNER_ID, "owner", false, true, null, List.of())),
                new Change.CreateRole(new Role(READER_ID, "reader", false, true, null, List.of())),
                new Change.CreateSchema(SCHEMA_ID, "s", Role.ADMINISTRATOR_ID),
                new Change.CreateObject(POLICY),
                new Change.CreateObject(FUNCTION));
    }

    @Test
    void nameIsUniquePerKindAndParent() {
        log.assertRejected(SqlState.DUPLICATE_OBJECT, new Change.CreateObject(createPolicy(31_002, "own", "")));
        log.commit(
                new Change.CreateObject(
                        new CatalogObject(31_003, ObjectKind.INDEX, TABLE_ID, "own", 0, List.of(4), ByteString.EMPTY)),
                new Change.ReplaceObject(createPolicy(POLICY.id(), "former", "")),
                new Change.CreateObject(createPolicy(31_002, "own", "")));

        assertThat(log.getState().getObjects().listChildren(TABLE_ID))
                .map(CatalogObject::id)
                .containsExactly(31_003, POLICY.id(), 31_002);
    }

    @Test
    void dependenciesNeedCascade() {
        log.assertRejected(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, new Change.DropColumn(TABLE_ID, 1, false));
        log.assertRejected(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, new Change.DropSchema(SCHEMA_ID, false));
        log.assertRejected(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, new Change.DropRole(OWNER_ID));

        log.commit(
                new Change.DropColumn(TABLE_ID, 1, true),
                new Change.DropSchema(SCHEMA_ID, true),
                new Change.DropRole(OWNER_ID));
        assertThat(log.getState().getObjects().getObjectsById()).isEmpty();
        log.assertRejected(SqlState.UNDEFINED_COLUMN, new Change.CreateObject(POLICY));
        log.assertRejected(SqlState.UNDEFINED_OBJECT, new Change.ReplaceObject(POLICY));
    }

    @Test
    void rightsFollowTheOwnerAndTheGrants() {
        assertThat(log.getState().hasPrivilege(OWNER_ID, FUNCTION.id(), Privilege.USAGE))
                .isTrue();
        assertThat(log.getState().hasPrivilege(READER_ID, FUNCTION.id(), Privilege.USAGE))
                .isFalse();

        log.commit(
                new Change.SetPrivileges(FUNCTION.id(), READER_ID, Set.of(Privilege.USAGE), true),
                new Change.SetOwner(TABLE_ID, OWNER_ID));
        assertThat(log.getState().hasPrivilege(READER_ID, FUNCTION.id(), Privilege.USAGE))
                .isTrue();
        assertThat(log.getState().findOwnerId(POLICY.id())).contains(OWNER_ID);

        log.commit(new Change.DropObject(FUNCTION.id()));
        assertThat(log.getState().getGrants(FUNCTION.id())).isEmpty();
    }

    @Test
    void backupAndUndropRestoreObjects(@TempDir Path directory) throws IOException {
        log.commit(new Change.DropRelation(TABLE_ID, false));
        StateArchive.writeArchive(directory.resolve("backup"), log.getState());
        MetadataState restored = StateArchive.readArchive(directory.resolve("backup"));
        assertThat(restored.getObjects().getObjectsById().values()).containsExactly(FUNCTION);

        MetadataState undropped = restored.withUncommitted(
                List.of(new Change.UndropTable(TABLE_ID, Schema.PUBLIC_ID, Role.ADMINISTRATOR_ID)));
        assertThat(undropped.getObjects().findObject(ObjectKind.POLICY, TABLE_ID, "own"))
                .contains(POLICY);
    }

    @Test
    void keysConflictOnlyWithChangesOfTheirValues() {
        Change definition = createVerification(DefinitionKey.ofObject(DefinitionKey.Aspect.OBJECT, POLICY.id()));
        Change freeName = createVerification(DefinitionKey.ofObjectName(ObjectKind.POLICY, TABLE_ID, "other"));
        Change policies = createVerification(DefinitionKey.ofChildObjects(ObjectKind.POLICY, TABLE_ID));
        Change indexes = createVerification(DefinitionKey.ofChildObjects(ObjectKind.INDEX, TABLE_ID));

        log.commit(freeName, policies, new Change.CreateObject(createPolicy(31_002, "other", "")));
        log.assertRejected(SqlState.SERIALIZATION_FAILURE, freeName);
        log.assertRejected(SqlState.SERIALIZATION_FAILURE, policies);

        log.commit(definition, indexes, new Change.ReplaceObject(createPolicy(POLICY.id(), "own", "true")));
        log.assertRejected(SqlState.SERIALIZATION_FAILURE, definition);
    }

    private Change createVerification(DefinitionKey key) {
        return ReadVerifier.createVerification(log.getState(), key);
    }

    private static CatalogObject createPolicy(int objectId, String name, String condition) {
        return new CatalogObject(
                objectId, ObjectKind.POLICY, TABLE_ID, name, 0, List.of(1), ByteString.copyFromUtf8(condition));
    }
}
