package io.nyala.coordinator.session;

import io.nyala.coordinator.admission.WorkerMemory;
import io.nyala.coordinator.attempt.QueryRunner;
import io.nyala.coordinator.history.QueryHistory;
import io.nyala.health.MembershipService;
import io.nyala.metadata.MetadataService;
import io.nyala.storage.FileStore;

/**
 * The parts of a worker that its sessions share.
 *
 * @param queryMemoryBytes the memory that one query may use on one worker
 */
public record Services(
        MetadataService metadata,
        MembershipService membership,
        FileStore fileStore,
        QueryRunner runner,
        QueryHistory history,
        WorkerMemory memory,
        long queryMemoryBytes) {}
