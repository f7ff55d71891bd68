package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.FunctionRegistry;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.Fragment;
import io.nyala.plan.Fragment.Placement;
import io.nyala.plan.PlanCodec;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the contracts of Fragment and PlanNode on a finished plan. */
final class PlanValidator {
    private PlanValidator() {}

    static void validatePlan(PlannedQuery query) {
        List<Fragment> fragments = query.plan().fragments();
        List<Integer> receivedIds = new ArrayList<>();
        for (Fragment fragment : fragments) {
            assertThat(fragments.get(fragment.id())).isSameAs(fragment);
            assertThat(fragment.root().getOutputColumns()).containsAll(fragment.hashColumns());
            assertThat(PlanTraversal.containsNode(
                            fragment.root(), node -> node instanceof TableScan scan && !scan.isReplicated()))
                    .as("fragment %d has its own files", fragment.id())
                    .isEqualTo(fragment.placement() == Placement.SOURCE);
            assertThat(PlanCodec.decodeFragment(PlanCodec.encodeFragment(fragment)))
                    .isEqualTo(fragment);
            for (PlanNode node : PlanTraversal.listNodes(fragment.root())) {
                validateColumns(node);
                validatePlacement(node, fragment, fragments);
                if (node instanceof RemoteSource source) {
                    receivedIds.add(source.fragmentId());
                }
            }
        }
        assertThat(receivedIds)
                .containsExactlyInAnyOrderElementsOf(fragments.stream()
                        .filter(fragment -> fragment.output() == Fragment.Output.HASH
                                || fragment.output() == Fragment.Output.BROADCAST)
                        .map(Fragment::id)
                        .toList());
        assertThat(query.plan().getRootFragment().placement()).isEqualTo(Placement.COORDINATOR);
    }

    private static void validateColumns(PlanNode node) {
        Set<Column> available = new HashSet<>();
        node.getInputs().forEach(input -> available.addAll(input.getOutputColumns()));
        Set<Column> used = new HashSet<>();
        switch (node) {
            case Aggregate aggregate
            when aggregate.step() == AggregateStep.FINAL || aggregate.step() == AggregateStep.MERGE -> {
                used.addAll(aggregate.keys());
                aggregate.calls().forEach(call -> used.addAll(call.inputStates()));
            }
            case TableScan scan -> {
                scan.columns().forEach(column -> available.add(column.column()));
                used.addAll(Expressions.getColumns(scan.filter()));
                used.addAll(scan.outputs());
            }
            case UnionAll union -> union.inputColumns().forEach(used::addAll);
            default -> NodeExpressions.collectUsedColumns(node, used);
        }
        assertThat(available).as("inputs of %s", PlanPrinter.formatNode(node)).containsAll(used);
        assertThat(node.getOutputColumns()).doesNotHaveDuplicates();
    }

    private static void validatePlacement(PlanNode node, Fragment fragment, List<Fragment> fragments) {
        if (node instanceof Sort
                || node instanceof RecursiveUnion
                || node instanceof WorkTableScan
                || NodeExpressions.containsExpression(node, FunctionRegistry::requiresCoordinator)) {
            assertThat(fragment.placement()).as(PlanPrinter.formatNode(node)).isEqualTo(Placement.COORDINATOR);
        }
        if (node instanceof RemoteSource source) {
            Fragment sender = fragments.get(source.fragmentId());
            assertThat(Plans.mapList(source.outputs(), Column::type))
                    .isEqualTo(Plans.mapList(sender.root().getOutputColumns(), Column::type));
            assertThat(sender.output() == Fragment.Output.BROADCAST || fragment.placement() == Placement.HASH)
                    .isTrue();
        }
        if (node instanceof SharedScan scan) {
            Fragment producer = fragments.get(scan.sharedId());
            assertThat(producer.output()).isEqualTo(Fragment.Output.LOCAL);
            assertThat(
                            producer.placement() == Placement.COORDINATOR
                                    ? fragment.placement() == Placement.COORDINATOR
                                    : fragment.hashGroup() == producer.hashGroup())
                    .as("fragment %d runs where fragment %d does", fragment.id(), producer.id())
                    .isTrue();
            assertThat(Plans.mapList(
                            scan.columnIndexes(),
                            index -> producer.root()
                                    .getOutputColumns()
                                    .get(index)
                                    .type()))
                    .isEqualTo(Plans.mapList(scan.outputs(), Column::type));
        }
    }
}
