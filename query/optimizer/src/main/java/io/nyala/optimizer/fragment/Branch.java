package io.nyala.optimizer.fragment;

import io.nyala.plan.Fragment.Placement;
import io.nyala.plan.PlanNode;

/**
 * The top of a fragment under construction.
 *
 * @param inputBytes the estimated bytes that its remote sources receive
 * @param nodeCount the estimated number of nodes that will run it
 * @param nodeGroup the fragment on whose nodes it must run, because it reads rows that are kept there; or ANY_GROUP
 */
record Branch(PlanNode node, Placement placement, double inputBytes, int nodeCount, int nodeGroup) {
    static final int ANY_GROUP = -1;

    static Branch createOnCoordinator(PlanNode node) {
        return new Branch(node, Placement.COORDINATOR, 0, 1, ANY_GROUP);
    }

    Branch withNode(PlanNode newNode) {
        return new Branch(newNode, placement, inputBytes, nodeCount, nodeGroup);
    }

    /** Whether one fragment can run both branches. */
    boolean canMerge(Branch other) {
        return placement == other.placement
                && (nodeGroup == ANY_GROUP || other.nodeGroup == ANY_GROUP || nodeGroup == other.nodeGroup);
    }
}
