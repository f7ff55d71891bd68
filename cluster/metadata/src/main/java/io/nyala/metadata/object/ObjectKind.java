package io.nyala.metadata.object;

import io.nyala.metadata.format.Tagged;

/** The kinds of CatalogObject. A constant that is added after a release needs a Feature of its own. */
public enum ObjectKind implements Tagged {
    ROLLUP(0, "rollup", Parent.TABLE),
    INDEX(1, "index", Parent.TABLE),
    POLICY(2, "policy", Parent.TABLE),
    /** The audit records of one commit, until the table of system.audit_log has them. */
    AUDIT_RECORDS(9, "audit records", Parent.CLUSTER),
    /** See MaterializedViews. */
    MATERIALIZED_QUERY(5, "query of a materialized view", Parent.TABLE),
    FUNCTION(3, "function", Parent.SCHEMA),
    RESOURCE_GROUP(4, "resource group", Parent.CLUSTER),
    EXTERNAL_NAMESPACE(8, "external namespace", Parent.SCHEMA);

    /** What contains an object. It is the scope of the object's name, and its drop removes the object. */
    public enum Parent {
        CLUSTER,
        SCHEMA,
        TABLE
    }

    private final int tag;
    private final String sqlName;
    private final Parent parent;

    ObjectKind(int tag, String sqlName, Parent parent) {
        this.tag = tag;
        this.sqlName = sqlName;
        this.parent = parent;
    }

    @Override
    public int getTag() {
        return tag;
    }

    public String getSqlName() {
        return sqlName;
    }

    public Parent getParent() {
        return parent;
    }
}
