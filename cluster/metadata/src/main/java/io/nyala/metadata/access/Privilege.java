package io.nyala.metadata.access;

/** USAGE and CREATE apply to schemas, and the others to relations. Stored formats use the ordinal, so only append. */
public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    USAGE,
    CREATE
}
