package io.nyala.common.share;

/**
 * Whose share of a worker's resources a query uses. Groups divide a resource by weight, and a group's roles divide its part equally.
 *
 * @param groupId the id of the role's resource group, or roleId if it has none
 */
public record ShareOwner(int roleId, int groupId, int weight) {
    /** Work of no client. */
    public static final ShareOwner SYSTEM = ofRole(0);

    public static ShareOwner ofRole(int roleId) {
        return new ShareOwner(roleId, roleId, 1);
    }

    public boolean hasGroup() {
        return groupId != roleId;
    }
}
