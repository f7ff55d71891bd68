package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.common.Release;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.optimizer.Rollup;
import io.nyala.plan.ExpressionPrinter;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.runtime.cache.Cacheability;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's definition of an automatic rollup: an encoded RollupDefinition. It is valid only for its release, and while its
 * columns exist with their types. The catalog knows none of those, so the rollup never blocks a schema change.
 */
public final class AutomaticRollups {
    /** RollupQuery has version 1. */
    private static final ByteString FORMAT_PREFIX =
            new BinaryWriter().writeFields(2).toBytes();

    private static final ByteString RELEASE_PREFIX =
            FORMAT_PREFIX.concat(new BinaryWriter().writeFields(Release.VERSION).toBytes());

    private AutomaticRollups() {}

    public static boolean isAutomatic(CatalogObject object) {
        return object.kind() == ObjectKind.ROLLUP && object.definition().startsWith(FORMAT_PREFIX);
    }

    /** Describes the definition in the notation of EXPLAIN. Returns null if it is not valid. */
    public static @Nullable String formatDefinition(CatalogObject object, MetadataSnapshot snapshot) {
        RollupDefinition definition = findDefinition(object.definition(), snapshot);
        if (definition == null) {
            return null;
        }
        Map<Column, Column> namedColumns = new HashMap<>();
        definition.listScans().forEach(scan -> namedColumns.putAll(findNamedColumns(scan, snapshot)));
        Function<List<Expression>, String> formatter = expressions -> expressions.stream()
                .map(expression ->
                        ExpressionPrinter.formatExpression(Expressions.replaceColumns(expression, namedColumns)))
                .collect(Collectors.joining(", "));
        Function<Expression, String> whereFormatter =
                filter -> filter.equals(Literal.TRUE) ? "" : " where " + formatter.apply(List.of(filter));
        List<String> calls = definition.measures().stream()
                .map(measure -> "%s(%s%s)"
                        .formatted(
                                measure.name(),
                                formatter.apply(measure.arguments()),
                                whereFormatter.apply(measure.filter())))
                .toList();
        JoinedScan joined = definition.joined();
        return "%s by [%s]%s%s"
                .formatted(
                        calls,
                        formatter.apply(definition.keys()),
                        whereFormatter.apply(definition.source().filter()),
                        joined == null
                                ? ""
                                : " joined with %s%s"
                                        .formatted(
                                                snapshot.findTable((int)
                                                                joined.scan().tableId())
                                                        .orElseThrow()
                                                        .getName(),
                                                whereFormatter.apply(
                                                        joined.scan().filter())));
    }

    static ByteString encodeDefinition(Rollup rollup) {
        return RELEASE_PREFIX.concat(rollup.encodedDefinition());
    }

    /** Returns null unless the definition is valid. */
    static @Nullable RollupDefinition findDefinition(ByteString bytes, MetadataSnapshot snapshot) {
        if (!bytes.startsWith(RELEASE_PREFIX)) {
            return null;
        }
        ByteString encodedDefinition = bytes.substring(RELEASE_PREFIX.size());
        RollupDefinition definition = RollupDefinition.decodeDefinition(encodedDefinition);
        return definition.listScans().stream().allMatch(scan -> hasColumns(scan, snapshot))
                        && definition.listExpressions().stream().noneMatch(Cacheability::hasHiddenInput)
                ? definition
                : null;
    }

    /** Whether the columns of a definition's scan exist with their types. */
    static boolean hasColumns(PlanNode.TableScan scan, MetadataSnapshot snapshot) {
        return findNamedColumns(scan, snapshot).size() == scan.columns().size();
    }

    private static Map<Column, Column> findNamedColumns(PlanNode.TableScan scan, MetadataSnapshot snapshot) {
        Map<Column, Column> namedColumns = new HashMap<>();
        for (ScanColumn source : scan.columns()) {
            snapshot.findTable((int) scan.tableId()).stream()
                    .flatMap(table -> table.getColumns().stream())
                    .filter(column -> column.id() == source.tableColumnId()
                            && column.type().equals(source.column().type()))
                    .forEach(column ->
                            namedColumns.put(source.column(), new Column(column.id(), column.name(), column.type())));
        }
        return namedColumns;
    }
}
