package io.nyala.coordinator.session;

import io.nyala.coordinator.derived.DerivedDataService;
import io.nyala.coordinator.driver.QueryServices;
import io.nyala.coordinator.security.AuditLog;
import io.nyala.external.cache.ExternalFiles;
import io.nyala.health.MembershipService;
import io.nyala.metadata.MetadataService;
import io.nyala.runtime.admission.WorkerMemory;
import io.nyala.runtime.attempt.QueryRunner;
import io.nyala.runtime.cache.PreparedPlans;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.storage.FileStore;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a worker that its sessions share.
 *
 * @param queryMemoryBytes the memory that one query may use on one worker
 * @param externalFiles null during the warm-up
 */
public record SessionServices(
        MetadataService metadata,
        MembershipService membership,
        FileStore fileStore,
        QueryRunner runner,
        PreparedPlans preparedPlans,
        DerivedDataService derivedData,
        QueryHistory history,
        WritePath writePath,
        AuditLog auditLog,
        WorkerMemory memory,
        long queryMemoryBytes,
        @Nullable ExternalFiles externalFiles) {
    QueryServices getQueryServices() {
        return new QueryServices(metadata, membership, fileStore, runner, preparedPlans, derivedData, queryMemoryBytes);
    }
}
