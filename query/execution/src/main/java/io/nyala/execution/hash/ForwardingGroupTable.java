package io.nyala.execution.hash;

import io.nyala.vector.Vector;

/** Resolves some keys itself, and leaves the groups to table. */
abstract class ForwardingGroupTable implements GroupTable {
    final GroupTable table;

    ForwardingGroupTable(GroupTable table) {
        this.table = table;
    }

    @Override
    public void expectGroups(int groupCount) {
        table.expectGroups(groupCount);
    }

    @Override
    public void freezeGroups() {
        table.freezeGroups();
    }

    @Override
    public boolean hasDenseKeys() {
        return table.hasDenseKeys();
    }

    @Override
    public int getGroupCount() {
        return table.getGroupCount();
    }

    @Override
    public Vector[] getKeys(int firstGroup, int groupCount) {
        return table.getKeys(firstGroup, groupCount);
    }
}
