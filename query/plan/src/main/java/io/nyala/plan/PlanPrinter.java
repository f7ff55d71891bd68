package io.nyala.plan;

import static io.nyala.plan.ExpressionPrinter.formatExpression;
import static io.nyala.plan.ExpressionPrinter.formatExpressions;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.StateAggregates;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats plans as the lines of EXPLAIN. */
public final class PlanPrinter {
    private static final String INDENT = "  ";

    /** Deeper lines state their depth instead. The indentation of 4,000 set operations would take 300 MB. */
    private static final int MAX_INDENTED_DEPTH = 200;

    /** Supplies estimates or measurements. An empty string adds nothing; any other is appended in parentheses. */
    public interface Annotations {
        Annotations NONE = new Annotations() {};

        default String describeFragment(Fragment fragment) {
            return "";
        }

        /** @param nodeIndex the index of node in PlanTraversal.listNodes(fragment.root()) */
        default String describeNode(Fragment fragment, int nodeIndex, PlanNode node) {
            return "";
        }
    }

    private final List<String> lines = new ArrayList<>();
    private int nodeIndex;

    private PlanPrinter() {}

    public static List<String> formatPlan(DistributedPlan plan, Annotations annotations) {
        PlanPrinter printer = new PlanPrinter();
        for (Fragment fragment : plan.fragments()) {
            printer.lines.add(appendAnnotation(formatFragment(fragment), annotations.describeFragment(fragment)));
            printer.nodeIndex = 0;
            printer.appendTree(
                    fragment.root(), 1, node -> annotations.describeNode(fragment, printer.nodeIndex++, node));
        }
        return printer.lines;
    }

    /** Formats a plan that has no fragments. */
    public static List<String> formatTree(PlanNode root) {
        PlanPrinter printer = new PlanPrinter();
        printer.appendTree(root, 0, _ -> "");
        return printer.lines;
    }

    public static String formatFragment(Fragment fragment) {
        String placement = switch (fragment.placement()) {
            case COORDINATOR -> "coordinator";
            case SOURCE -> "source nodes";
            case HASH -> "hash nodes";
            case COLOCATED -> "the nodes of fragment " + fragment.hashGroup();
        };
        String output = switch (fragment.output()) {
            case RESULT -> "result";
            case LOCAL -> "shared";
            case BROADCAST -> "broadcast";
            case BOUNDS -> "bounds(" + formatExpressions(fragment.hashColumns()) + ")";
            case HASH -> "hash(" + formatExpressions(fragment.hashColumns()) + ")";
        };
        FrequentKeys frequentKeys = fragment.frequentKeys();
        if (frequentKeys != null) {
            output += (frequentKeys.isCopied() ? ", copied where " : ", spread where ")
                    + formatExpressions(List.of(frequentKeys.condition()));
        }
        return "Fragment " + fragment.id() + " on " + placement + ", output: " + output;
    }

    /** Formats node, without its inputs, on one line. */
    public static String formatNode(PlanNode node) {
        return switch (node) {
            case PlanNode.TableScan scan ->
                (scan.isReplicated() ? "Replicated Scan " : "Scan ")
                        + scan.tableName()
                        + (scan.rollup() == null
                                ? ""
                                : " using rollup " + scan.rollup().name())
                        + formatColumns(scan.outputs())
                        + formatCondition(scan.filter());
            case PlanNode.VirtualScan scan -> "Virtual Scan " + scan.table().getName() + formatColumns(scan.outputs());
            case PlanNode.Values values ->
                "Values" + formatColumns(values.outputs()) + " rows: "
                        + values.rows().size();
            case PlanNode.Filter filter -> "Filter " + formatExpression(filter.condition());
            case PlanNode.Project project -> "Project [" + formatAssignments(project) + "]";
            case PlanNode.Unnest unnest ->
                "Unnest " + joinItems(unnest.calls(), call -> formatCall(call.name(), call.arguments()));
            case PlanNode.Aggregate aggregate -> formatAggregate(aggregate);
            case PlanNode.Expand expand ->
                "Expand" + formatColumns(expand.outputs()) + " projections: "
                        + expand.projections().size();
            case PlanNode.Join join ->
                formatWords(join.kind()) + " Join"
                        + (join.keys().isEmpty() ? "" : " on " + joinItems(join.keys(), PlanPrinter::formatJoinKey))
                        + formatAsofKey(join.asofKey()) + formatCondition(join.condition());
            case PlanNode.DependentJoin join ->
                "Dependent " + formatWords(join.kind()) + " Join" + formatCondition(join.condition());
            case PlanNode.Window window -> formatWindow(window);
            case PlanNode.RankFilter filter ->
                (filter.isDense() ? "Dense " : "") + "Rank Filter " + filter.maxRank() + " by "
                        + formatSortKeys(List.of(filter.key())) + " per" + formatColumns(filter.partitionBy());
            case PlanNode.SecurityBarrier barrier -> "Security Barrier " + barrier.viewName();
            case PlanNode.TopGroupFilter filter ->
                "Top Group Filter " + filter.ranking().groupLimit() + " by "
                        + formatExpression(filter.ranking().states().getFirst());
            case PlanNode.GroupBounds bounds -> "Group Bounds of fragment " + bounds.fragmentId();
            case PlanNode.CandidateBuckets _ -> "Candidate Buckets";
            case PlanNode.Sort sort -> "Sort by " + formatSortKeys(sort.keys());
            case PlanNode.TopN topN -> "Top " + topN.rowCount() + " by " + formatSortKeys(topN.keys());
            case PlanNode.Limit limit ->
                "Limit " + (limit.rowCount() == Long.MAX_VALUE ? "all" : Long.toString(limit.rowCount()))
                        + (limit.offset() == 0 ? "" : " offset " + limit.offset());
            case PlanNode.UnionAll union -> "Union All" + formatColumns(union.outputs());
            case PlanNode.RecursiveUnion union ->
                (union.isDistinct() ? "Recursive Union" : "Recursive Union All") + formatColumns(union.outputs());
            case PlanNode.WorkTableScan scan -> "Work Table Scan" + formatColumns(scan.outputs());
            case PlanNode.TableWrite write -> "Write [" + String.join(", ", write.columnNames()) + "]";
            case PlanNode.SharedScan scan ->
                "Shared Scan of fragment " + scan.sharedId() + formatColumns(scan.outputs());
            case PlanNode.RemoteSource source ->
                source.mergeKeys().isEmpty()
                        ? "Receive from fragment " + source.fragmentId()
                        : "Merge from fragment " + source.fragmentId() + " by " + formatSortKeys(source.mergeKeys());
        };
    }

    private void appendTree(PlanNode node, int depth, Function<PlanNode, String> annotator) {
        String indent = depth <= MAX_INDENTED_DEPTH
                ? INDENT.repeat(depth)
                : INDENT.repeat(MAX_INDENTED_DEPTH) + "[depth " + depth + "] ";
        lines.add(appendAnnotation(indent + formatNode(node), annotator.apply(node)));
        for (PlanNode input : node.getInputs()) {
            appendTree(input, depth + 1, annotator);
        }
    }

    private static String appendAnnotation(String line, String annotation) {
        return annotation.isEmpty() ? line : line + "  (" + annotation + ")";
    }

    private static String formatAssignments(PlanNode.Project project) {
        List<String> items = new ArrayList<>();
        for (int index = 0; index < project.outputs().size(); index++) {
            Column output = project.outputs().get(index);
            String text = formatExpression(project.expressions().get(index));
            items.add(text.equals(output.name()) ? text : output.name() + " := " + text);
        }
        return String.join(", ", items);
    }

    private static String formatAggregate(PlanNode.Aggregate aggregate) {
        String step = aggregate.step() == PlanNode.AggregateStep.SINGLE ? "" : formatWords(aggregate.step()) + " ";
        String calls = joinItems(
                aggregate.calls(),
                call -> formatCallStart(call)
                        + (call.orderBy().isEmpty() ? "" : " ORDER BY " + formatSortKeys(call.orderBy())) + ")"
                        + (call.filter() == null
                                ? ""
                                : " FILTER " + call.filter().name()));
        return step + "Aggregate [" + calls + "]"
                + (aggregate.keys().isEmpty() ? "" : " by " + formatExpressions(aggregate.keys()));
    }

    private static String formatCallStart(AggregateCall call) {
        int firstState = StateAggregates.findFirstState(call.name());
        return StateAggregates.getBaseName(call.name())
                + (firstState >= 0 ? "(states of " : call.isDistinct() ? "(DISTINCT " : "(")
                + formatExpressions(call.arguments()
                        .subList(Math.max(0, firstState), call.arguments().size()));
    }

    private static String formatWindow(PlanNode.Window window) {
        return "Window [" + joinItems(window.calls(), call -> formatCall(call.name(), call.arguments())) + "]"
                + (window.partitionBy().isEmpty() ? "" : " partition by " + formatExpressions(window.partitionBy()))
                + (window.orderBy().isEmpty() ? "" : " order by " + formatSortKeys(window.orderBy()));
    }

    private static String formatJoinKey(JoinKey key) {
        String operator = switch (key.nullMatching()) {
            case NEVER -> "=";
            case EQUAL -> ComparisonOperator.NOT_DISTINCT.getSymbol();
            case UNKNOWN -> "IN";
        };
        return key.left().name() + " " + operator + " " + key.right().name();
    }

    private static String formatAsofKey(@Nullable AsofKey key) {
        return key == null
                ? ""
                : " nearest " + key.left().name() + " " + key.operator().getSymbol() + " "
                        + key.right().name();
    }

    private static String formatSortKeys(List<SortKey> keys) {
        return joinItems(keys, key -> {
            String nullOrder = key.isNullsFirst() ? " NULLS FIRST" : " NULLS LAST";
            return key.column().name()
                    + (key.isDescending() ? " DESC" : "")
                    + (key.isNullsFirst() == key.isDescending() ? "" : nullOrder);
        });
    }

    private static String formatCall(String name, List<? extends Expression> arguments) {
        return name + "(" + formatExpressions(arguments) + ")";
    }

    private static String formatColumns(List<Column> columns) {
        return " [" + formatExpressions(columns) + "]";
    }

    private static String formatCondition(Expression condition) {
        return condition.equals(Literal.TRUE) ? "" : " where " + formatExpression(condition);
    }

    /** Formats RIGHT_SEMI as "Right Semi". */
    private static String formatWords(Enum<?> constant) {
        List<String> words = new ArrayList<>();
        for (String word : constant.name().split("_", -1)) {
            words.add(word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT));
        }
        return String.join(" ", words);
    }

    private static <T> String joinItems(List<T> items, Function<T, String> formatter) {
        return items.stream().map(formatter).collect(Collectors.joining(", "));
    }
}
