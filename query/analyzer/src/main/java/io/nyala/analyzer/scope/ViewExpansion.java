package io.nyala.analyzer.scope;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.analyzer.context.ViewDialect;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** One reference to a view, while its text is being analyzed. */
public final class ViewExpansion {
    /** Tells how many of the last fields of a relation's row an asterisk did not have when the view was defined. */
    public interface GainedFieldCounter {
        GainedFieldCounter NONE = (_, _) -> 0;

        int countFields(int relationId, List<Field> fields);
    }

    private final ViewMetadata view;
    private final ViewBindings bindings;
    private final LiteralBinder literalBinder;
    private final GainedFieldCounter gainedFieldCounter;
    private final Map<Integer, GainedFieldCounter> countersByViewId;

    /** The relations whose whole row the text has used so far. Their bindings have all columns that the text knows. */
    private final Set<Integer> wholeRowRelationIds = new HashSet<>();

    public ViewExpansion(ViewMetadata view, AnalysisContext context) {
        this(view, context, GainedFieldCounter.NONE, new HashMap<>());
    }

    /**
     * @param gainedFieldCounter asked only about the rows of other views, and only without ViewBindings.bindsRowFields
     * @param countersByViewId those that have been inferred, shared by all expansions within the outermost one
     */
    public ViewExpansion(
            ViewMetadata view,
            AnalysisContext context,
            GainedFieldCounter gainedFieldCounter,
            Map<Integer, GainedFieldCounter> countersByViewId) {
        this.countersByViewId = countersByViewId;
        this.view = view;
        this.gainedFieldCounter = gainedFieldCounter;
        this.bindings = ViewBindings.readBindings(context.snapshot(), view);
        this.literalBinder = LiteralBinder.createForView(view, bindings, context);
    }

    public Map<Integer, GainedFieldCounter> getCountersByViewId() {
        return countersByViewId;
    }

    public ViewMetadata getView() {
        return view;
    }

    public ViewBindings getBindings() {
        return bindings;
    }

    /** Returns the view's query in the current grammar. */
    public String getQueryText() {
        return bindings.dialect().translateQuery(view.getDefinition().sqlText());
    }

    /** Whether the system table existed when the view was defined. */
    public boolean knowsSystemTable(String schemaName, String name) {
        return bindings.dialect().equals(ViewDialect.CURRENT)
                || bindings.dialect().findSystemColumns(schemaName, name).isPresent();
    }

    /** Returns those of a system table's currentFields that it had when the view was defined, in their order at that time. */
    public List<Field> bindSystemFields(String schemaName, String name, List<Field> currentFields) {
        if (bindings.dialect().equals(ViewDialect.CURRENT)) {
            return currentFields;
        }
        return Stream.concat(
                        bindings.dialect().findSystemColumns(schemaName, name).orElseThrow().stream()
                                .flatMap(columnName -> currentFields.stream()
                                        .filter(field -> field.name().equals(columnName))),
                        currentFields.stream().filter(Field::isHidden))
                .toList();
    }

    public LiteralBinder getLiteralBinder() {
        return literalBinder;
    }

    /** Returns those of a relation's currentFields that the text knows, under the names that it knows. */
    public List<Field> bindRelationFields(ViewBindings.BoundRelation relation, List<Field> currentFields) {
        List<Field> knownFields = new ArrayList<>();
        for (Field field : currentFields) {
            String name = relation.columnNamesById()
                    .get(requireNonNull(field.origin()).columnId());
            if (name != null) {
                knownFields.add(new Field(name, field.value(), field.origin()));
            }
        }
        return knownFields;
    }

    /** Release 6b86ebf alone ignored the column aliases of p in (p).kg, and its views keep that meaning. */
    public boolean appliesAliasesToRowFields() {
        return bindings.bindsRowFields() || bindings.dialect().equals(ViewDialect.INITIAL);
    }

    /** In the initial dialect, a function in FROM that returns rows has one column. */
    public boolean expandsFunctionRows() {
        return !bindings.dialect().equals(ViewDialect.INITIAL);
    }

    public boolean subscriptsVectorsFromZero() {
        return bindings.dialect().version() >= ViewDialect.VECTOR_SUBSCRIPTS.version();
    }

    public void recordWholeRow(RelationRows.RelationRow row) {
        wholeRowRelationIds.add(row.relationId());
    }

    /** Like bindRelationFields for the fields of a whole row. They are unchanged if the view has no record of them. */
    public List<Field> bindRecordFields(RelationRows.RelationRow row, List<Field> currentFields, boolean isAsterisk) {
        boolean isRecorded = bindings.bindsRowFields() || wholeRowRelationIds.contains(row.relationId());
        List<Field> fields = (isRecorded ? bindings.relations() : bindings.rowRelations())
                .stream()
                        .filter(relation -> relation.relationId() == row.relationId())
                        .findFirst()
                        .map(relation -> bindRelationFields(relation, currentFields))
                        .orElse(currentFields);
        return isRecorded || !isAsterisk
                ? fields
                : fields.subList(0, fields.size() - gainedFieldCounter.countFields(row.relationId(), fields));
    }
}
