package io.nyala.optimizer.adaptive;

import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.SharedScan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the joins whose row counts may affect a plan. Those below a security barrier would reveal the rows that it hides. */
public final class VisibleJoins {
    private final SharedPlans sharedPlans;
    private final List<Join> joins = new ArrayList<>();
    private final Set<Integer> visitedIds = new HashSet<>();

    private VisibleJoins(SharedPlans sharedPlans) {
        this.sharedPlans = sharedPlans;
    }

    /** Returns the joins of root and of the shared plans that it reads, each after those in its inputs. */
    public static List<Join> listJoins(PlanNode root, SharedPlans sharedPlans) {
        VisibleJoins search = new VisibleJoins(sharedPlans);
        search.visitNode(root);
        return search.joins;
    }

    private void visitNode(PlanNode node) {
        if (node instanceof SecurityBarrier barrier && barrier.hidesRows()) {
            return;
        }
        if (node instanceof SharedScan scan && visitedIds.add(scan.sharedId())) {
            visitNode(sharedPlans.getPlan(scan.sharedId()));
        }
        node.getInputs().forEach(this::visitNode);
        if (node instanceof Join join) {
            joins.add(join);
        }
    }
}
