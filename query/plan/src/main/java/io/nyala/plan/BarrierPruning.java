package io.nyala.plan;

/** How the operators above a SecurityBarrier may skip rows below it, from the least to the most restricted. */
public enum BarrierPruning {
    /** The view excludes no row. */
    UNRESTRICTED,
    /** What is skipped must not affect the plan. RestrictBarrierPruning leaves this only on a view that reads no hidden row. */
    DEFERRED,
    /** Like DEFERRED, but only by the barrier's visibleKeys. The run time would show the bounds that hidden rows set on other columns. */
    VISIBLE_KEYS,
    /** The view can fail on a row or an external file that it hides, so its error would show what was skipped. */
    NONE
}
