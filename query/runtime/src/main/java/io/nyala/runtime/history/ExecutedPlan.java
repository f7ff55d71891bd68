package io.nyala.runtime.history;

import io.nyala.plan.DistributedPlan;
import org.jspecify.annotations.Nullable;

/** A statement's last plan. The components are those of QueryDetail. */
record ExecutedPlan(DistributedPlan plan, @Nullable AttemptProfile profile) {}
