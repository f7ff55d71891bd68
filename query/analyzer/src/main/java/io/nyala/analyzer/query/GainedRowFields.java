package io.nyala.analyzer.query;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.StatementState;
import io.nyala.analyzer.scope.ViewExpansion;
import io.nyala.analyzer.scope.ViewExpansion.GainedFieldCounter;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.SqlParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Releases 0.2 and 0.3 did not record which fields (row).* selects from another view's row, and releases before 0.6 added columns
 * without recording them. This infers those fields from the columns of the view.
 */
public final class GainedRowFields {
    private final ViewMetadata view;
    private final AnalysisContext context;
    private final List<ViewExpansion> enclosingViews;
    private final Map<Integer, GainedFieldCounter> countersByViewId;
    private final List<String> columnNames;

    private GainedRowFields(
            ViewMetadata view,
            AnalysisContext context,
            List<ViewExpansion> enclosingViews,
            Map<Integer, GainedFieldCounter> countersByViewId) {
        this.countersByViewId = countersByViewId;
        this.view = view;
        this.context = context;
        this.enclosingViews = enclosingViews;
        this.columnNames =
                view.getColumns().stream().map(column -> column.name()).toList();
    }

    /** Returns an expansion of view that omits such fields. If they are ambiguous, its analysis fails with 55000. */
    public static ViewExpansion createExpansion(
            ViewMetadata view, AnalysisContext context, List<ViewExpansion> enclosingViews) {
        Map<Integer, GainedFieldCounter> countersByViewId = enclosingViews.isEmpty()
                ? new HashMap<>()
                : enclosingViews.getLast().getCountersByViewId();
        // An inference analyzes the nested views, which adds their counters to the map.
        GainedFieldCounter counter = countersByViewId.get(view.getId());
        if (counter == null) {
            counter = mayExpandRows(view, context.snapshot())
                    ? new GainedRowFields(view, context, enclosingViews, countersByViewId).inferCounter()
                    : GainedFieldCounter.NONE;
            countersByViewId.put(view.getId(), counter);
        }
        return new ViewExpansion(view, context, counter, countersByViewId);
    }

    /** Whether view reads a view that returns rows, and has no record of their fields from its definition. */
    public static boolean mayExpandRows(ViewMetadata view, MetadataSnapshot snapshot) {
        return view.getDefinition().dependencies().stream()
                        .flatMap(dependency -> snapshot.findRelation(dependency.relationId()).stream())
                        .filter(ViewMetadata.class::isInstance)
                        .flatMap(relation -> relation.getColumns().stream())
                        .anyMatch(column -> RelationResolver.containsRecord(column.type()))
                && !ViewBindings.readBindings(snapshot, view).bindsRowFields();
    }

    private GainedFieldCounter inferCounter() {
        Map<Integer, Integer> fieldCountsByRelationId = new HashMap<>();
        List<String> currentNames = findOutputNames((relationId, fields) -> {
            fieldCountsByRelationId.put(relationId, fields.size());
            return 0;
        });
        if (fieldCountsByRelationId.isEmpty() || (currentNames != null && currentNames.size() <= columnNames.size())) {
            return GainedFieldCounter.NONE;
        }
        if (fieldCountsByRelationId.size() == 1) {
            for (int count = 1;
                    count < fieldCountsByRelationId.values().iterator().next();
                    count++) {
                int gainedCount = count;
                GainedFieldCounter counter = (_, fields) -> Math.min(gainedCount, fields.size());
                List<String> names = findOutputNames(counter);
                if (names != null && names.size() == columnNames.size()) {
                    return counter;
                }
            }
        } else if (columnNames.equals(findOutputNames(this::countUnknownFields))) {
            return this::countUnknownFields;
        }
        if (currentNames == null) {
            return GainedFieldCounter.NONE;
        }
        return (_, _) -> {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "view \"" + view.getName()
                                    + "\" expands rows that have gained fields, and has no record of their former ones")
                    .withHint("Define it again with CREATE OR REPLACE VIEW, and list the fields.");
        };
    }

    /** Counts the last fields whose names no column of the view has. */
    private int countUnknownFields(int relationId, List<Field> fields) {
        return (int) fields.reversed().stream()
                .takeWhile(field -> !columnNames.contains(field.name()))
                .count();
    }

    /** Returns null if the text is invalid with counter. Checks no privilege. */
    private @Nullable List<String> findOutputNames(GainedFieldCounter counter) {
        List<ViewExpansion> views = new ArrayList<>(enclosingViews);
        views.add(new ViewExpansion(view, context, counter, countersByViewId));
        StatementState state = StatementState.createForPrinting(context, null, QueryAnalyzer::analyzeQuery);
        try {
            return QueryAnalyzer.analyzeQuery(
                            Scope.createRoot(state, views),
                            SqlParser.parseQuery(views.getLast().getQueryText()))
                    .getFields()
                    .stream()
                    .map(Field::name)
                    .toList();
        } catch (NyalaException e) {
            if (e.hasKind(ErrorKind.CANCELLATION) || e.hasKind(ErrorKind.NO_MEMORY)) {
                throw e;
            }
            return null;
        }
    }
}
