package io.nyala.coordinator.driver;

import io.nyala.coordinator.derived.DerivedDataService;
import io.nyala.health.MembershipService;
import io.nyala.metadata.MetadataService;
import io.nyala.runtime.attempt.QueryRunner;
import io.nyala.runtime.cache.PreparedPlans;
import io.nyala.storage.FileStore;

/**
 * The parts of a worker that plan and run queries.
 *
 * @param queryMemoryBytes the memory that one query may use on one worker
 */
public record QueryServices(
        MetadataService metadata,
        MembershipService membership,
        FileStore fileStore,
        QueryRunner runner,
        PreparedPlans preparedPlans,
        DerivedDataService derivedData,
        long queryMemoryBytes) {}
