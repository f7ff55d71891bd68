package io.nyala.common.share;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The amount of one resource that each role and group holds. It orders owners from the least served. Not thread-safe. */
public final class ShareUsage implements Comparator<ShareOwner> {
    private final Map<Integer, Long> amountsByRoleId = new HashMap<>();
    private final Map<Integer, Long> amountsByGroupId = new HashMap<>();

    public void addAmount(ShareOwner owner, long delta) {
        amountsByRoleId.merge(owner.roleId(), delta, ShareUsage::addOrRemove);
        amountsByGroupId.merge(owner.groupId(), delta, ShareUsage::addOrRemove);
    }

    public long getRoleAmount(ShareOwner owner) {
        return amountsByRoleId.getOrDefault(owner.roleId(), 0L);
    }

    /** Returns the amount of owner's group, divided by its weight. */
    public double getWeightedAmount(ShareOwner owner) {
        return (double) amountsByGroupId.getOrDefault(owner.groupId(), 0L) / owner.weight();
    }

    public int getRoleCount() {
        return amountsByRoleId.size();
    }

    @Override
    public int compare(ShareOwner left, ShareOwner right) {
        if (left.equals(right)) {
            return 0;
        }
        int groupOrder = Double.compare(getWeightedAmount(left), getWeightedAmount(right));
        return groupOrder != 0 ? groupOrder : Long.compare(getRoleAmount(left), getRoleAmount(right));
    }

    private static @Nullable Long addOrRemove(long left, long right) {
        return left + right == 0 ? null : left + right;
    }
}
