package io.nyala.daemon.web;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.attempt.AttemptProfile;
import io.nyala.coordinator.history.QueryDetail;
import io.nyala.coordinator.security.VisibleQueries;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.PlanPrinter;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The content of one statement's page: its figures, its plan, and the timeline of its fragments. */
final class QueryPage {
    private QueryPage() {}

    static Map<String, Object> describeQuery(VisibleQueries queries, String queryId) {
        QueryDetail detail = queries.findLocalDetail(queryId)
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_OBJECT, "the coordinator no longer has the details of this query"));
        Map<String, Object> fields = new HashMap<>();
        detail.info().getAllFields().forEach((field, value) -> fields.put(field.getName(), value));
        DistributedPlan plan = detail.plan();
        AttemptProfile profile = detail.profile();
        if (plan != null) {
            fields.put("plan", PlanPrinter.formatPlan(plan, profile == null ? PlanPrinter.Annotations.NONE : profile));
        }
        if (profile != null) {
            fields.put(
                    "timeline",
                    profile.nodes().stream()
                            .flatMap(QueryPage::describeFragments)
                            .toList());
        }
        return fields;
    }

    private static Stream<Map<String, Object>> describeFragments(AttemptProfile.NodeProfile node) {
        return node.statistics().getFragmentsList().stream()
                .map(fragment -> Map.of(
                        "node", node.workerName(),
                        "fragment_id", fragment.getFragmentId(),
                        "instance_count", fragment.getInstanceCount(),
                        "start_nanos", node.arrivalNanos() + fragment.getStartNanos(),
                        "end_nanos", node.arrivalNanos() + fragment.getEndNanos()));
    }
}
