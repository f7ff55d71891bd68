package io.nyala.optimizer;

import io.nyala.plan.RowLimit;
import java.util.List;

/**
 * How the coordinator may test the estimates of a plan. The result is the same without these checks.
 *
 * @param isSampledFirst whether the plan is costly enough to be checked by samples before it starts
 */
public record PlanChecks(boolean isSampledFirst, List<RowLimit> rowLimits) {
    public static final PlanChecks NONE = new PlanChecks(false, List.of());
}
