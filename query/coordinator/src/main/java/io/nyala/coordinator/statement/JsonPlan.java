package io.nyala.coordinator.statement;

import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanPrinter;
import io.nyala.runtime.proto.QueryInfo;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The document of EXPLAIN (FORMAT JSON), in PostgreSQL's shape. A fragment is the child of the first node that reads it. */
final class JsonPlan {
    private static final Pattern MEASUREMENT = Pattern.compile("(\\w+)=([\\d.]+)");
    private static final Pattern WORD_BOUNDARY = Pattern.compile("(?<=[a-z])(?=[A-Z])");

    private final PlannedQuery query;
    private final PlanPrinter.Annotations measurements;
    private final Map<Integer, Fragment> unprintedFragments = new HashMap<>();

    private JsonPlan(PlannedQuery query, PlanPrinter.Annotations measurements) {
        this.query = query;
        this.measurements = measurements;
        query.plan().fragments().forEach(fragment -> unprintedFragments.put(fragment.id(), fragment));
    }

    /** @param info null unless the statement has run */
    static String formatPlan(PlannedQuery query, PlanPrinter.Annotations measurements, @Nullable QueryInfo info) {
        ArrayNode document = JsonNodeFactory.instance.arrayNode();
        ObjectNode statement = document.addObject();
        new JsonPlan(query, info == null ? PlanPrinter.Annotations.NONE : measurements).writePlan(statement);
        for (KeyQuery keyQuery : query.keyQueries()) {
            new JsonPlan(keyQuery.getQuery(), PlanPrinter.Annotations.NONE)
                    .writePlan(statement
                            .withArrayProperty("Key Queries")
                            .addObject()
                            .put("Restricts", keyQuery.describeTargets()));
        }
        if (info != null) {
            statement
                    .put("Planning Time", toMillis(info.getPlanningNanos()))
                    .put("Execution Time", toMillis(info.getExecutionNanos()));
        }
        return document.toPrettyString();
    }

    /** Formats the lines of a plan that must reveal no estimate or measurement. */
    static String formatRestrictedPlan(List<String> lines) {
        ArrayNode document = JsonNodeFactory.instance.arrayNode();
        document.addObject()
                .putObject("Plan")
                .put("Node Type", "Security Barrier")
                .put("Description", String.join("\n", lines));
        return document.toPrettyString();
    }

    private void writePlan(ObjectNode parent) {
        writeFragment(parent.putObject("Plan"), query.plan().getRootFragment());
    }

    private void writeFragment(ObjectNode object, Fragment fragment) {
        writeNode(object.put("Fragment", PlanPrinter.formatFragment(fragment)), fragment, fragment.root(), 0);
    }

    /** Returns the index, in the pre-order of fragment, of the node after the subtree of node. */
    private int writeNode(ObjectNode object, Fragment fragment, PlanNode node, int nodeIndex) {
        object.put(
                        "Node Type",
                        WORD_BOUNDARY.matcher(node.getClass().getSimpleName()).replaceAll(" "))
                .put("Description", PlanPrinter.formatNode(node));
        if (node instanceof PlanNode.TableScan scan) {
            BoundScan files = query.scans().get(scan.scanId());
            object.put("Relation Name", files.table().getName())
                    .put("Files", files.files().getFileCount());
        }
        Double rowCount = query.estimatedRowCounts().get(node);
        if (rowCount != null) {
            object.put("Plan Rows", Math.round(rowCount));
        }
        MEASUREMENT
                .matcher(measurements.describeNode(fragment, nodeIndex, node))
                .results()
                .forEach(match -> {
                    BigDecimal value = new BigDecimal(match.group(2));
                    switch (match.group(1)) {
                        case "rows" -> object.put("Actual Rows", value);
                        case "cpu" -> object.put("CPU Time", value);
                        default -> object.withObjectProperty("Counters").put(match.group(1), value);
                    }
                });
        int nextIndex = nodeIndex + 1;
        for (PlanNode input : node.getInputs()) {
            nextIndex = writeNode(object.withArrayProperty("Plans").addObject(), fragment, input, nextIndex);
        }
        Fragment source = switch (node) {
            case PlanNode.RemoteSource remote -> unprintedFragments.remove(remote.fragmentId());
            case PlanNode.SharedScan shared -> unprintedFragments.remove(shared.sharedId());
            default -> null;
        };
        if (source != null) {
            writeFragment(object.withArrayProperty("Plans").addObject(), source);
        }
        return nextIndex;
    }

    private static BigDecimal toMillis(long nanos) {
        return BigDecimal.valueOf(nanos / 1000, 3);
    }
}
