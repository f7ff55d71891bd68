package io.nyala.metadata.access;

import io.nyala.metadata.format.Tagged;

/** USAGE and CREATE apply to schemas, and the others to relations. */
public enum Privilege implements Tagged {
    SELECT(0),
    INSERT(1),
    UPDATE(2),
    DELETE(3),
    TRUNCATE(4),
    USAGE(5),
    CREATE(6);

    private final int tag;

    Privilege(int tag) {
        this.tag = tag;
    }

    @Override
    public int getTag() {
        return tag;
    }
}
