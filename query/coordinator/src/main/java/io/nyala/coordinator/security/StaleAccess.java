package io.nyala.coordinator.security;

import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.runtime.setting.RoleSettings;
import io.nyala.runtime.setting.Setting;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Decides whom a worker authorizes by metadata that it cannot verify, and that may lack a REVOKE or a new password: superusers,
 * who must be able to inspect an outage, and roles for which a superuser has stored allow_stale_reads.
 */
public final class StaleAccess {
    private StaleAccess() {}

    /** Returns a fenced snapshot, or the local one if the fence cannot be reached and the role may use it. */
    public static CompletableFuture<MetadataSnapshot> requestSnapshot(
            MetadataService metadata, long minVersion, Function<MetadataSnapshot, Optional<Role>> roleFinder) {
        if (!isAllowed(roleFinder.apply(metadata.getSnapshot()))) {
            return metadata.getFencedSnapshot(minVersion, false);
        }
        return metadata.getFencedSnapshot(minVersion, true)
                .thenCompose(snapshot -> isAllowed(roleFinder.apply(snapshot))
                        ? CompletableFuture.completedFuture(snapshot)
                        : metadata.getFencedSnapshot(minVersion, false));
    }

    static boolean hasStoredSetting(Role role) {
        return "on".equals(RoleSettings.getValues(role).get(Setting.ALLOW_STALE_READS.getSqlName()));
    }

    static boolean isAllowed(Optional<Role> role) {
        return role.isPresent() && (role.get().superuser() || hasStoredSetting(role.get()));
    }
}
