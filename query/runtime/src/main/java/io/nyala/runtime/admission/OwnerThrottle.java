package io.nyala.runtime.admission;

import io.nyala.common.share.ShareOwner;
import io.nyala.runtime.schedule.LoadLevels;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the reads of the roles or resource groups that overload a cluster which others are using too. Wide queries reach
 * every worker, so the demand on this one identifies those owners whichever coordinators they use. Each has an admission
 * level, which feedback holds where the workers' queues are short. See journal/shedding-by-owner.md. Not thread-safe.
 */
final class OwnerThrottle {
    /** An owner is active for this many views after its last demand. */
    static final int ACTIVE_VIEW_COUNT = 30;

    private static final double DEMAND_DECAY = 0.5;

    /** An owner with less than the largest demand divided by this is never throttled. */
    private static final double DOMINANT_DEMAND_RATIO = 2;

    /** Low enough to drain the backlog of ten times the capacity. */
    private static final double INITIAL_LEVEL = 0.03;

    private static final double MIN_LEVEL = 0.002;

    /** Throttling ends at this level, which admits every read of up to 16 times the reference cost. */
    private static final double MAX_LEVEL = 4;

    /** Each view multiplies the level by this power of the load ratio. Loads are seconds old, so a higher gain oscillates. */
    private static final double LEVEL_EXPONENT = -0.25;

    private static final double MIN_LEVEL_FACTOR = 0.8;
    private static final double MAX_LEVEL_FACTOR = 1.3;

    /** An owner is starved if another has this many times its demand. */
    private static final double STARVED_DEMAND_RATIO = 4;

    /** The least factor for a starved owner, so that it regains a share of a cluster that the others keep busy. */
    private static final double STARVED_LEVEL_FACTOR = 1.03;

    /** The target load is below what a cluster sustains. So after this many views, a probe tries to admit all reads. */
    static final int PROBE_INTERVAL_VIEW_COUNT = 120;

    /** The factor for the level in each view of a probe. It bounds the excess that arrives before the loads show it. */
    private static final double PROBE_LEVEL_FACTOR = 1.05;

    /** A probe also fails at this load ratio, since isOverloaded is false while workers leave or return. */
    private static final double MAX_PROBE_LOAD_RATIO = 10;

    private static final class OwnerState {
        int weight = 1;
        int idleViewCount;

        /** The owner's part of this worker's load since the last view. */
        double pendingLoad;

        /** The moving average of pendingLoad. */
        double load;

        /** The highest weighted load since throttling began. Admitted reads no longer show what the owner offers. */
        double peakWeightedLoad;

        /** The probability that a read of the reference cost is admitted at the target load. */
        double level = MAX_LEVEL;

        /** The views since throttling began or the cluster was last overloaded. All coordinators count alike. */
        int calmViewCount;

        /** The level to which a failed probe returns. */
        double levelBeforeProbe;

        boolean isThrottled() {
            return level < MAX_LEVEL;
        }

        boolean isProbing() {
            return calmViewCount > PROBE_INTERVAL_VIEW_COUNT;
        }

        /** Multiplies the level by factor, unless a probe is due, or fails because isOverloaded. */
        void updateLevel(double factor, boolean isOverloaded) {
            if (!isProbing()) {
                levelBeforeProbe = level;
            }
            calmViewCount = isOverloaded ? 0 : calmViewCount + 1;
            double newLevel = isProbing() ? Math.max(factor, PROBE_LEVEL_FACTOR) * level : factor * levelBeforeProbe;
            level = Math.clamp(newLevel, MIN_LEVEL, MAX_LEVEL);
        }

        double getWeightedLoad() {
            return load / weight;
        }

        double getOfferedLoad() {
            return Math.max(peakWeightedLoad, getWeightedLoad());
        }
    }

    private final Map<Integer, OwnerState> statesByGroupId = new HashMap<>();
    private double loadRatio;
    private boolean hasThrottledOwner;

    /** Marks owner as active, and adds load, on the scale of LoadLevels, to its part of the current view. */
    void recordLoad(ShareOwner owner, double load) {
        OwnerState state = statesByGroupId.computeIfAbsent(owner.groupId(), _ -> new OwnerState());
        state.weight = Math.max(1, owner.weight());
        state.idleViewCount = 0;
        state.pendingLoad += load;
    }

    /**
     * Call it once a second.
     *
     * @param isOverloaded whether owners that are not throttled yet may become so
     * @param loadRatio the load of the busy workers divided by its target
     */
    void recordView(boolean isOverloaded, double loadRatio) {
        this.loadRatio = loadRatio;
        statesByGroupId.values().removeIf(state -> ++state.idleViewCount > ACTIVE_VIEW_COUNT);
        double maxWeightedLoad = 0;
        double maxOfferedLoad = 0;
        double minOfferedLoad = Double.MAX_VALUE;
        for (OwnerState state : statesByGroupId.values()) {
            state.load = DEMAND_DECAY * state.load + (1 - DEMAND_DECAY) * state.pendingLoad;
            state.pendingLoad = 0;
            maxWeightedLoad = Math.max(maxWeightedLoad, state.getWeightedLoad());
            maxOfferedLoad = Math.max(maxOfferedLoad, state.getOfferedLoad());
            minOfferedLoad = Math.min(minOfferedLoad, state.getOfferedLoad());
        }
        double dominantLoad = maxOfferedLoad / DOMINANT_DEMAND_RATIO;
        boolean hasLightOwner = minOfferedLoad < dominantLoad;
        double levelFactor = Math.clamp(Math.pow(loadRatio, LEVEL_EXPONENT), MIN_LEVEL_FACTOR, MAX_LEVEL_FACTOR);
        hasThrottledOwner = false;
        for (OwnerState state : statesByGroupId.values()) {
            if (state.isThrottled()) {
                boolean isStarved = STARVED_DEMAND_RATIO * state.getWeightedLoad() < maxWeightedLoad;
                double factor = isStarved ? Math.max(STARVED_LEVEL_FACTOR, levelFactor) : levelFactor;
                state.updateLevel(factor, isOverloaded || loadRatio >= MAX_PROBE_LOAD_RATIO);
                state.level = statesByGroupId.size() == 1 ? MAX_LEVEL : state.level;
            } else if (isOverloaded
                    && hasLightOwner
                    && state.load >= LoadLevels.CONGESTED
                    && state.getWeightedLoad() >= dominantLoad) {
                state.level = INITIAL_LEVEL;
                state.calmViewCount = 0;
            }
            state.peakWeightedLoad = state.isThrottled() ? state.getOfferedLoad() : 0;
            hasThrottledOwner |= state.isThrottled();
        }
    }

    boolean hasThrottledOwner() {
        return hasThrottledOwner;
    }

    /** Whether an owner is throttled, and most of the demand on this worker is nevertheless that of the others. */
    boolean isDemandMostlyUnthrottled() {
        double excessLoad = statesByGroupId.values().stream()
                .mapToDouble(state -> state.isThrottled() ? -state.load : state.load)
                .sum();
        return hasThrottledOwner && excessLoad > 0;
    }

    boolean isThrottled(ShareOwner owner) {
        OwnerState state = statesByGroupId.get(owner.groupId());
        return state != null && state.isThrottled();
    }

    /**
     * Returns the probability that a read of owner is admitted, which may exceed 1.
     *
     * @param costRatio the read's estimated cost divided by the reference cost
     */
    double getAdmissionProbability(ShareOwner owner, double costRatio) {
        OwnerState state = statesByGroupId.get(owner.groupId());
        return state == null || !state.isThrottled()
                ? 1
                : state.level
                        / (state.isProbing() ? 1 : Math.max(1, loadRatio))
                        / Math.min(costRatio, Math.sqrt(costRatio));
    }
}
