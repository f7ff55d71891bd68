package io.nyala.optimizer.fragment;

import io.nyala.plan.Fragment.Placement;
import io.nyala.plan.PlanNode;

/**
 * The top of a fragment under construction.
 *
 * @param inputBytes the estimated bytes that its remote sources receive
 * @param nodeCount the estimated number of nodes that will run it
 */
record Branch(PlanNode node, Placement placement, double inputBytes, int nodeCount) {
    static Branch createOnCoordinator(PlanNode node) {
        return new Branch(node, Placement.COORDINATOR, 0, 1);
    }

    Branch withNode(PlanNode newNode) {
        return new Branch(newNode, placement, inputBytes, nodeCount);
    }
}
