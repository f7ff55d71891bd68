package io.nyala.runtime.history;

import io.nyala.plan.DistributedPlan;
import io.nyala.runtime.proto.QueryInfo;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows about one of its statements.
 *
 * @param plan null if the statement has run no plan, or if its plan is no longer retained
 * @param profile the latest sample until an attempt has succeeded; null also before the first
 */
public record QueryDetail(
        QueryInfo info,
        @Nullable DistributedPlan plan,
        @Nullable AttemptProfile profile) {}
