package io.nyala.optimizer.planner;

import io.nyala.plan.AggregateCall;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.EnumSet;
import java.util.Set;

/** What a plan must contain for a rule to change it. Skipping the other rules keeps the planning of simple queries short. */
enum PlanFeature {
    AGGREGATE_WITHOUT_KEYS,
    BARRIER,
    DISTINCT_CALL,
    EXPAND,
    FILTER,
    JOIN,
    LIMIT,
    NON_INNER_JOIN,
    RECURSION,
    SHARED_SCAN,
    SORT,
    SUBQUERY,
    TOP_N,
    WINDOW;

    /** A shared plan is assumed to have every feature. */
    static Set<PlanFeature> findFeatures(PlanNode root) {
        Set<PlanFeature> features = EnumSet.noneOf(PlanFeature.class);
        PlanTraversal.visitNodes(root, node -> addFeatures(node, features));
        return features.contains(SHARED_SCAN) ? EnumSet.allOf(PlanFeature.class) : features;
    }

    private static void addFeatures(PlanNode node, Set<PlanFeature> features) {
        switch (node) {
            case PlanNode.Aggregate aggregate -> {
                if (aggregate.keys().isEmpty()) {
                    features.add(AGGREGATE_WITHOUT_KEYS);
                }
                for (AggregateCall call : aggregate.calls()) {
                    if (call.isDistinct()) {
                        features.add(DISTINCT_CALL);
                    }
                }
            }
            case PlanNode.Join join -> {
                features.add(JOIN);
                if (join.kind() != JoinKind.INNER) {
                    features.add(NON_INNER_JOIN);
                }
            }
            case PlanNode.SecurityBarrier _ -> features.add(BARRIER);
            case PlanNode.Expand _ -> features.add(EXPAND);
            case PlanNode.Filter _ -> features.add(FILTER);
            case PlanNode.Limit _ -> features.add(LIMIT);
            case PlanNode.RecursiveUnion _ -> features.add(RECURSION);
            case PlanNode.SharedScan _ -> features.add(SHARED_SCAN);
            case PlanNode.Sort _ -> features.add(SORT);
            case PlanNode.DependentJoin _ -> features.add(SUBQUERY);
            case PlanNode.TopN _ -> features.add(TOP_N);
            case PlanNode.Window _ -> features.add(WINDOW);
            default -> {}
        }
    }
}
