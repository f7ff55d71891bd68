package io.nyala.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.codec.ChangeTag;
import io.nyala.metadata.format.Tagged;
import io.nyala.metadata.format.Tags;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.undo.UndoLog;
import org.junit.jupiter.api.Test;

class TagsTest {
    @Test
    void releasedTagsKeepTheirMeaning() {
        assertTags(ChangeTag.class, """
                CREATE_SCHEMA RENAME_SCHEMA DROP_SCHEMA CREATE_TABLE CREATE_VIEW DROP_RELATION RENAME_RELATION
                SET_OWNER ADD_COLUMN DROP_COLUMN RENAME_COLUMN ALTER_COLUMN_TYPE DROP_NOT_NULL CREATE_ROLE
                ALTER_ROLE DROP_ROLE SET_MEMBERSHIP SET_PRIVILEGES ADD_FILES FINGERPRINTED_OVERWRITE DROP_PARTITIONS
                FINGERPRINTED_VERIFY REPLACE_FILES RECORD_LABEL UPDATE_REPLICA_SET SET_WORKER_LIFECYCLE
                REGISTER_REPLICA_SET REGISTER_COLUMN_MAPPING APPEND_MANIFESTS REMOVE_FILES SET_STATISTICS
                RECORD_COMMIT_ID ALLOCATE_OBJECT_IDS BEGIN_WRITE CLOSE_WRITE PURGE_RETIRED SET_WITNESSES
                CONFIRM_WITNESSES BEGIN_EPOCH CREATE_EXTENDED_VIEW CREATE_EXTENDED_ROLE ALTER_EXTENDED_ROLE
                SET_EXTENSION RAISE_FEATURE_LEVEL START_EPOCH OVERWRITE_PARTITIONS DROP_PARTITION_RANGE VERIFY_ROWS
                VERIFY_TABLES RECORD_DIGESTED_LABEL RECORD_MERGE RECORD_IMPORT SET_FILE_ATTRIBUTES DELETE_FILES
                LOCK_FILES AWAIT_LOCK UNDROP_TABLE RECORD_TIME VERIFY_DEFINITION VERIFY_APPEND QUEUE_LOCK
                VERIFY_REPLICAS SPLIT_REPLICA_SET""");
        assertTags(DefinitionKey.Aspect.class, """
                SCHEMA_NAME RELATION_NAME COLUMN_NAME ROLE_NAME COLUMN RELATION_DEFINITION RIGHTS ROLE
                DEFAULT_PRIVILEGES LAST_DROP COMMENTS""");
        assertTags(WorkerLifecycle.class, "ACTIVE DRAINING REMOVED");
        assertTags(Privilege.class, "SELECT INSERT UPDATE DELETE TRUNCATE USAGE CREATE");
        assertTags(KeyCondition.Comparison.class, "EQUAL NOT_EQUAL LESS LESS_OR_EQUAL GREATER GREATER_OR_EQUAL");
        assertTags(UndoLog.Kind.class, "CREATED DROPPED FILES_REMOVED COLUMNS_CHANGED");
    }

    @Test
    void unknownTagIsRefused() {
        assertThatThrownBy(() -> Tags.resolveTag(ChangeTag.class, 9999))
                .hasMessageContaining("ChangeTag 9999 is unknown");
    }

    /** @param expectedNames of the tags 0, 1, and so on */
    private static <E extends Enum<E> & Tagged> void assertTags(Class<E> enumClass, String expectedNames) {
        String[] names = expectedNames.split("\\s+", -1);
        for (int tag = 0; tag < names.length; tag++) {
            assertThat(Tags.resolveTag(enumClass, tag).name()).isEqualTo(names[tag]);
        }
    }
}
