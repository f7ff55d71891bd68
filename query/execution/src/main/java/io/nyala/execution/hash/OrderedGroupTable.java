package io.nyala.execution.hash;

import io.nyala.vector.Vector;

/** A GroupTable that can take over the groups of another one with their ids. */
interface OrderedGroupTable extends GroupTable {
    /** Adds keys that differ from each other and from every group, and numbers them in row order. */
    void addDistinctKeys(Vector[] keys, int rowCount);
}
