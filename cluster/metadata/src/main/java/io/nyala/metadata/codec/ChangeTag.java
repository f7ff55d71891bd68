package io.nyala.metadata.codec;

import io.nyala.metadata.format.Tagged;

/**
 * Identifies the layout of an encoded change. docs/formats.md reserves ranges for new tags. A change that an earlier
 * tag can express must keep that tag, since replaying the catalog's log has to reproduce the hash of each delta.
 */
public enum ChangeTag implements Tagged {
    CREATE_SCHEMA(0),
    RENAME_SCHEMA(1),
    DROP_SCHEMA(2),
    CREATE_TABLE(3),
    CREATE_VIEW(4),
    DROP_RELATION(5),
    RENAME_RELATION(6),
    SET_OWNER(7),
    ADD_COLUMN(8),
    DROP_COLUMN(9),
    RENAME_COLUMN(10),
    ALTER_COLUMN_TYPE(11),
    DROP_NOT_NULL(12),
    CREATE_ROLE(13),
    ALTER_ROLE(14),
    DROP_ROLE(15),
    SET_MEMBERSHIP(16),
    SET_PRIVILEGES(17),
    ADD_FILES(18),
    FINGERPRINTED_OVERWRITE(19),
    DROP_PARTITIONS(20),
    FINGERPRINTED_VERIFY(21),
    REPLACE_FILES(22),
    RECORD_LABEL(23),
    UPDATE_REPLICA_SET(24),
    SET_WORKER_LIFECYCLE(25),
    REGISTER_REPLICA_SET(26),
    REGISTER_COLUMN_MAPPING(27),
    APPEND_MANIFESTS(28),
    REMOVE_FILES(29),
    SET_STATISTICS(30),
    RECORD_COMMIT_ID(31),
    ALLOCATE_OBJECT_IDS(32),
    BEGIN_WRITE(33),
    CLOSE_WRITE(34),
    PURGE_RETIRED(35),
    SET_WITNESSES(36),
    CONFIRM_WITNESSES(37),
    BEGIN_EPOCH(38),
    CREATE_EXTENDED_VIEW(39),
    CREATE_EXTENDED_ROLE(40),
    ALTER_EXTENDED_ROLE(41),
    SET_EXTENSION(42),
    RAISE_FEATURE_LEVEL(43),
    START_EPOCH(44),
    OVERWRITE_PARTITIONS(45),
    DROP_PARTITION_RANGE(46),
    VERIFY_ROWS(47),
    VERIFY_TABLES(48),
    RECORD_DIGESTED_LABEL(49),
    RECORD_MERGE(50),
    RECORD_IMPORT(51),
    SET_FILE_ATTRIBUTES(52),
    DELETE_FILES(53),
    LOCK_FILES(54),
    AWAIT_LOCK(55),
    UNDROP_TABLE(56),
    RECORD_TIME(57),
    VERIFY_DEFINITION(58),
    VERIFY_APPEND(59),
    QUEUE_LOCK(60),
    VERIFY_REPLICAS(61),
    SPLIT_REPLICA_SET(62),
    CREATE_OBJECT(63),
    REPLACE_OBJECT(64),
    DROP_OBJECT(65),
    BEGIN_TEMPORARY_WRITE(66),
    DELETE_ROWS(104),
    SET_PRIMARY_KEY(105),
    RECORD_SEQUENCE(106);

    private final int tag;

    ChangeTag(int tag) {
        this.tag = tag;
    }

    @Override
    public int getTag() {
        return tag;
    }
}
