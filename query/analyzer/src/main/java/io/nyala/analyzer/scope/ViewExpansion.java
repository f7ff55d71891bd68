package io.nyala.analyzer.scope;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.analyzer.context.ViewDialect;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One reference to a view, while its text is being analyzed. */
public final class ViewExpansion {
    private final ViewMetadata view;
    private final ViewBindings bindings;
    private final LiteralBinder literalBinder;

    /** For the current fields of each relation: the name of each field that the text knows, by its index. */
    private final Map<List<Field>, Map<Integer, String>> namesByRow = new HashMap<>();

    /** The entries of namesByRow for the whole-row references so far, by their current field names. */
    private final Map<List<String>, Map<Integer, String>> boundRowFields = new HashMap<>();

    public ViewExpansion(ViewMetadata view, AnalysisContext context) {
        this.view = view;
        this.bindings = ViewBindings.readBindings(context.snapshot(), view);
        this.literalBinder = LiteralBinder.createForView(view, bindings, context);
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
        Map<Integer, String> namesByIndex = new TreeMap<>();
        for (int index = 0; index < currentFields.size(); index++) {
            String name = relation.columnNamesById()
                    .get(requireNonNull(currentFields.get(index).origin()).columnId());
            if (name != null) {
                namesByIndex.put(index, name);
            }
        }
        namesByRow.put(currentFields, namesByIndex);
        return selectFields(currentFields, namesByIndex);
    }

    public void recordWholeRow(List<Field> rowFields) {
        Map<Integer, String> namesByIndex = namesByRow.get(rowFields);
        if (namesByIndex != null) {
            boundRowFields.put(listNames(rowFields), namesByIndex);
        }
    }

    /** Like bindRelationFields for the fields of a record, which are unchanged unless it is a relation's whole row. */
    public List<Field> bindRecordFields(List<Field> currentFields) {
        Map<Integer, String> namesByIndex = boundRowFields.get(listNames(currentFields));
        return namesByIndex == null ? currentFields : selectFields(currentFields, namesByIndex);
    }

    private static List<String> listNames(List<Field> fields) {
        return fields.stream().map(Field::name).toList();
    }

    private static List<Field> selectFields(List<Field> fields, Map<Integer, String> namesByIndex) {
        List<Field> selected = new ArrayList<>();
        namesByIndex.forEach((index, name) -> selected.add(
                new Field(name, fields.get(index).value(), fields.get(index).origin())));
        return selected;
    }
}
