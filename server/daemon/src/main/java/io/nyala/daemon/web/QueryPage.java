package io.nyala.daemon.web;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.VisibleQueries;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.history.QueryDetail;
import io.nyala.worker.proto.OperatorProfile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The content of one statement's page: its figures, its plan, and the timeline of its fragments. */
final class QueryPage {
    private QueryPage() {}

    static Map<String, Object> describeQuery(VisibleQueries queries, String queryId) {
        QueryDetail detail = queries.findLocalDetail(queryId)
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_OBJECT,
                        "The statement is unknown, or too old for its coordinator to have kept it."));
        Map<String, Object> fields = new HashMap<>();
        detail.info().getAllFields().forEach((field, value) -> fields.put(field.getName(), value));
        DistributedPlan plan = detail.plan();
        AttemptProfile profile = detail.profile();
        if (plan != null) {
            fields.put("plan", describeSteps(plan, profile));
        }
        if (profile != null) {
            fields.put(
                    "unreported_node_count",
                    profile.nodeCount()
                            - profile.nodes().stream()
                                    .filter(node -> !profile.backedUpNames().contains(node.workerName()))
                                    .filter(QueryPage::hasFinalFigures)
                                    .count());
            fields.put(
                    "timeline",
                    profile.nodes().stream()
                            .flatMap(QueryPage::describeFragments)
                            .toList());
        }
        return fields;
    }

    /** Returns the lines of the plan: each fragment, and then its operators with their totals. */
    private static List<Map<String, Object>> describeSteps(DistributedPlan plan, @Nullable AttemptProfile profile) {
        Iterator<String> lines =
                PlanPrinter.formatPlan(plan, PlanPrinter.Annotations.NONE).iterator();
        List<Map<String, Object>> steps = new ArrayList<>();
        for (Fragment fragment : plan.fragments()) {
            steps.add(Map.of("text", lines.next()));
            int nodeCount = PlanTraversal.listNodes(fragment.root()).size();
            for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
                List<OperatorProfile> operators =
                        profile == null ? List.of() : profile.listOperators(fragment, nodeIndex);
                steps.add(
                        operators.isEmpty()
                                ? Map.of("text", lines.next())
                                : Map.of(
                                        "text", lines.next(),
                                        "row_count",
                                                operators.stream()
                                                        .mapToLong(OperatorProfile::getRowCount)
                                                        .sum(),
                                        "nanos", sumNanos(operators)));
            }
        }
        return steps;
    }

    private static boolean hasFinalFigures(AttemptProfile.NodeProfile node) {
        return node.statistics().getFragmentsCount() > 0
                && node.statistics().getFragmentsList().stream().allMatch(fragment -> fragment.getEndNanos() > 0);
    }

    private static long sumNanos(List<OperatorProfile> operators) {
        return operators.stream().mapToLong(OperatorProfile::getCpuNanos).sum();
    }

    private static Stream<Map<String, Object>> describeFragments(AttemptProfile.NodeProfile node) {
        return node.statistics().getFragmentsList().stream()
                .map(fragment -> Map.of(
                        "node", node.workerName(),
                        "fragment_id", fragment.getFragmentId(),
                        "instance_count", fragment.getInstanceCount(),
                        "start_nanos", node.arrivalNanos() + fragment.getStartNanos(),
                        "end_nanos", node.getEndNanos(fragment),
                        "starved_nanos", node.statistics().getStarvedNanos(),
                        "work_nanos", sumNanos(fragment.getOperatorsList())));
    }
}
