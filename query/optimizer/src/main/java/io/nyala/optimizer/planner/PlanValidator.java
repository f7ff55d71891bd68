package io.nyala.optimizer.planner;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.Fragment.Placement;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.routing.BoundsRouting;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Checks the contracts of PlanNode and Fragment. The methods return true, for use in assert, or throw IllegalStateException. */
final class PlanValidator {
    private PlanValidator() {}

    static boolean validateRewrite(OptimizerRule rule, PlanNode original, PlanNode result, SharedPlans sharedPlans) {
        try {
            checkCondition(
                    result.getOutputColumns().equals(original.getOutputColumns()), () -> "the result columns changed");
            Set<PlanNode> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
            validateTree(result, Set.of(), visitedNodes);
            for (int sharedId : sharedPlans.listReadIds(result)) {
                validateTree(sharedPlans.getPlan(sharedId), Set.of(), visitedNodes);
            }
            for (SharedScan scan : PlanTraversal.findNodes(result, SharedScan.class)) {
                checkCondition(
                        Plans.getOutputSet(sharedPlans.getPlan(scan.sharedId()))
                                .containsAll(sharedPlans.getSourceColumns(scan)),
                        () -> "the shared plan lacks a column of " + PlanPrinter.formatNode(scan));
            }
            return true;
        } catch (IllegalStateException e) {
            throw new IllegalStateException(
                    "invalid plan after %s: %s\n%s"
                            .formatted(
                                    rule.getClass().getSimpleName(),
                                    e.getMessage(),
                                    String.join("\n", PlanPrinter.formatTree(result))),
                    e);
        }
    }

    static boolean validateFragments(DistributedPlan plan) {
        List<Fragment> fragments = plan.fragments();
        List<Integer> receivedIds = new ArrayList<>();
        List<Integer> sentIds = new ArrayList<>();
        for (Fragment fragment : fragments) {
            checkFragment(fragments.get(fragment.id()) == fragment, fragment, "is at another index");
            checkFragment(
                    fragment.root().getOutputColumns().containsAll(fragment.hashColumns()),
                    fragment,
                    "lacks a hash column");
            checkFragment(
                    PlanTraversal.containsNode(
                                    fragment.root(), node -> node instanceof TableScan scan && !scan.isReplicated())
                            == (fragment.placement() == Placement.SOURCE),
                    fragment,
                    "must run on source nodes if and only if it has files of its own");
            for (PlanNode node : PlanTraversal.listNodes(fragment.root())) {
                validateColumns(node, Set.of());
                validatePlacement(node, fragment, fragments);
                if (node instanceof RemoteSource source) {
                    receivedIds.add(source.fragmentId());
                }
            }
            if (fragment.output() != Fragment.Output.RESULT && fragment.output() != Fragment.Output.LOCAL) {
                sentIds.add(fragment.id());
            }
        }
        Collections.sort(receivedIds);
        checkCondition(
                receivedIds.equals(sentIds),
                () -> "fragments " + sentIds + " send, and " + receivedIds + " are received");
        checkFragment(
                plan.getRootFragment().placement() == Placement.COORDINATOR,
                plan.getRootFragment(),
                "must run on the coordinator");
        return true;
    }

    /** @param outerColumns the columns of the left inputs of the enclosing dependent joins */
    private static void validateTree(PlanNode node, Set<Column> outerColumns, Set<PlanNode> visitedNodes) {
        if (!visitedNodes.add(node)) {
            return;
        }
        validateColumns(node, outerColumns);
        if (node instanceof DependentJoin join) {
            validateTree(join.left(), outerColumns, visitedNodes);
            Set<Column> visibleColumns = Plans.getOutputSet(join.left());
            visibleColumns.addAll(outerColumns);
            validateTree(join.right(), visibleColumns, visitedNodes);
        } else {
            node.getInputs().forEach(input -> validateTree(input, outerColumns, visitedNodes));
        }
    }

    private static void validateColumns(PlanNode node, Set<Column> outerColumns) {
        Set<Column> used = new HashSet<>();
        switch (node) {
            case Aggregate aggregate
            when aggregate.step() == AggregateStep.FINAL || aggregate.step() == AggregateStep.MERGE -> {
                used.addAll(aggregate.keys());
                aggregate.calls().forEach(call -> used.addAll(call.inputStates()));
            }
            case TableScan scan -> {
                used.addAll(Expressions.getColumns(scan.filter()));
                used.addAll(scan.outputs());
                scan.columns().forEach(column -> used.remove(column.column()));
            }
            case VirtualScan scan -> {
                used.addAll(Expressions.getColumns(scan.filterHint()));
                scan.outputs().forEach(used::remove);
            }
            case UnionAll union -> union.inputColumns().forEach(used::addAll);
            default -> NodeExpressions.collectUsedColumns(node, used);
        }
        node.getInputs().forEach(input -> input.getOutputColumns().forEach(used::remove));
        used.removeIf(outerColumns::contains);
        checkCondition(used.isEmpty(), () -> "no input of " + PlanPrinter.formatNode(node) + " emits " + used);
        List<Column> outputs = node.getOutputColumns();
        checkCondition(
                new HashSet<>(outputs).size() == outputs.size(),
                () -> PlanPrinter.formatNode(node) + " emits a column twice");
    }

    private static void validatePlacement(PlanNode node, Fragment fragment, List<Fragment> fragments) {
        checkFragment(
                !(node instanceof DependentJoin || node instanceof SecurityBarrier), fragment, "has a logical node");
        if ((node instanceof Sort && node != fragment.root())
                || (node instanceof RemoteSource merge && !merge.mergeKeys().isEmpty())
                || node instanceof RecursiveUnion
                || node instanceof WorkTableScan
                || NodeExpressions.containsExpression(node, FunctionRegistry::requiresCoordinator)) {
            checkFragment(fragment.placement() == Placement.COORDINATOR, fragment, "must run on the coordinator");
        }
        if (node instanceof RemoteSource source) {
            Fragment sender = fragments.get(source.fragmentId());
            checkFragment(
                    listTypes(source.outputs()).equals(listTypes(sender.root().getOutputColumns())),
                    sender,
                    "sends other types than its receiver reads");
            checkFragment(
                    sender.output() != Fragment.Output.HASH || fragment.placement() == Placement.HASH,
                    fragment,
                    "receives a shuffle, and must run on hash nodes");
            BoundsRouting routing = sender.routing();
            checkFragment(
                    routing == null
                            || PlanTraversal.containsNode(
                                    fragment.root(),
                                    other -> other instanceof TableScan scan
                                            && scan.scanId()
                                                    == routing.receiverFiles().scanId()),
                    fragment,
                    "lacks the scan by whose bounds its input is routed");
        }
        if (node instanceof PlanNode.GroupBounds bounds) {
            Fragment producer = fragments.get(bounds.fragmentId());
            checkFragment(
                    producer.root() instanceof PlanNode.TopGroupFilter && fragment.hashGroup() == producer.hashGroup(),
                    fragment,
                    "must run where the filter with its bounds runs");
        }
        if (node instanceof SharedScan scan) {
            Fragment producer = fragments.get(scan.sharedId());
            checkFragment(producer.output() == Fragment.Output.LOCAL, producer, "must keep its rows");
            checkFragment(
                    producer.placement() == Placement.COORDINATOR
                            ? fragment.placement() == Placement.COORDINATOR
                            : fragment.hashGroup() == producer.hashGroup(),
                    fragment,
                    "must run where its shared rows are");
            checkFragment(
                    listTypes(Plans.mapList(
                                    scan.columnIndexes(), producer.root().getOutputColumns()::get))
                            .equals(listTypes(scan.outputs())),
                    producer,
                    "keeps other types than its scan reads");
        }
    }

    private static List<DataType> listTypes(List<Column> columns) {
        return Plans.mapList(columns, Column::type);
    }

    private static void checkFragment(boolean isValid, Fragment fragment, String problem) {
        checkCondition(
                isValid,
                () -> "fragment " + fragment.id() + " " + problem + ":\n"
                        + String.join("\n", PlanPrinter.formatTree(fragment.root())));
    }

    private static void checkCondition(boolean isValid, Supplier<String> message) {
        if (!isValid) {
            throw new IllegalStateException(message.get());
        }
    }
}
