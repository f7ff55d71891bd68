package io.nyala.coordinator.conflict;

/** @param currentRoleId the role whose privileges apply, which SET ROLE changes */
public record ActingRoles(int sessionRoleId, int currentRoleId) {
    /** For appends and for changes of temporary relations, whose rights are not verified. */
    public static final ActingRoles NONE = new ActingRoles(0, 0);
}
