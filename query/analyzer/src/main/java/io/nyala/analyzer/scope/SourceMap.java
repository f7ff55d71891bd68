package io.nyala.analyzer.scope;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.relation.Relation;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.FieldAccess;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.parser.ast.TableReference.FunctionTable;
import io.nyala.parser.ast.TableReference.NamedRelation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each name and string literal in the text of one view resolved to. ViewPrinter edits the text from it. */
public final class SourceMap {
    /**
     * @param fields the columns that the text knows, under the names that it knows
     * @param rowFields all columns, under their current names
     */
    public record RelationUse(NamedRelation syntax, Relation relation, List<Field> fields, List<Field> rowFields) {}

    /** @param fields the columns that the table had when the view was defined */
    public record SystemTableUse(NamedRelation syntax, String schemaName, List<Field> fields) {}

    /** @param qualifiers the name of the FROM item of each of fields, or "" if it has none */
    public record StarUse(List<Field> fields, List<String> qualifiers) {}

    /**
     * The selection of fields from a relation's whole row.
     *
     * @param row the bound value of the row of syntax
     * @param currentNames the current name of each field that the text knows, by the name that it knows
     * @param itemFields likewise the columns of the FROM item, if syntax names its row directly, and otherwise empty
     * @param isChanged whether syntax would now select something else
     * @param isOwnRow whether the text names the relation, as opposed to a view that returns its row
     */
    public record RecordUse(
            FieldAccess syntax,
            Expression row,
            Map<String, String> currentNames,
            Map<String, Field> itemFields,
            boolean isChanged,
            boolean isOwnRow) {}

    /** @param outputs the results of its calls and its ordinality, before the rows among them are expanded */
    public record RowFunction(FunctionTable syntax, List<Column> outputs) {}

    public final List<RelationUse> relations = new ArrayList<>();
    public final List<SystemTableUse> changedSystemTables = new ArrayList<>();
    public final Map<ColumnReference, Field> columns = new HashMap<>();
    public final Map<Star, StarUse> stars = new HashMap<>();

    /** The NamedItem.rowFields of each item whose whole row is used. */
    public final Set<List<Field>> wholeRows = Collections.newSetFromMap(new IdentityHashMap<>());

    public final List<RecordUse> records = new ArrayList<>();

    /** The items of FROM whose calls return a row, and no struct. */
    public final List<RowFunction> rowFunctions = new ArrayList<>();

    public final List<FunctionUse> functions = new ArrayList<>();

    /** The asterisks that stand for a whole row, as in to_json(t.*). */
    public final List<Star> rowStars = new ArrayList<>();

    /** The name of each computed select item that has no alias, by the position of the token after it. */
    public final Map<Integer, String> derivedNames = new HashMap<>();

    /** The casts of each string literal that LiteralBinder binds, by the literal's position. */
    public final Map<Integer, Set<Cast>> literalCasts = new HashMap<>();

    /** The former meaning of a clause of the text, if that has changed since its dialect. */
    public @Nullable String formerMeaning;

    private final IdentityHashMap<Expression, Integer> literalPositions = new IdentityHashMap<>();
    private final Set<Expression> visitedExpressions = Collections.newSetFromMap(new IdentityHashMap<>());

    public void recordExpression(SqlExpression syntax, Expression value) {
        if (syntax instanceof SqlExpression.Constant) {
            literalPositions.put(value, syntax.position());
        }
        findLiteralCasts(value);
    }

    public void findLiteralCasts(Expression expression) {
        if (visitedExpressions.add(expression)) {
            Cast cast = LiteralBinder.findLiteralCast(expression);
            Integer position = cast == null ? null : literalPositions.get(cast.operand());
            if (cast != null && position != null) {
                literalCasts
                        .computeIfAbsent(position, _ -> new LinkedHashSet<>())
                        .add(cast);
            }
            expression.getChildren().forEach(this::findLiteralCasts);
        }
    }

    public void recordFieldAccess(
            FieldAccess access,
            Expression row,
            List<Field> knownFields,
            List<Field> currentFields,
            List<Field> itemFields,
            boolean isOwnRow) {
        IdentityHashMap<Expression, String> namesByValue = new IdentityHashMap<>();
        currentFields.forEach(field -> namesByValue.put(field.value(), field.name()));
        Map<String, String> currentNames = new LinkedHashMap<>();
        knownFields.forEach(field -> currentNames.put(field.name(), requireNonNull(namesByValue.get(field.value()))));
        String name = access.fieldName();
        boolean isChanged = name == null ? !knownFields.equals(currentFields) : !name.equals(currentNames.get(name));
        Map<String, Field> itemFieldsByName = new LinkedHashMap<>();
        for (int index = 0; index < itemFields.size(); index++) {
            itemFieldsByName.put(knownFields.get(index).name(), itemFields.get(index));
        }
        records.add(new RecordUse(access, row, currentNames, itemFieldsByName, isChanged, isOwnRow));
    }

    /** Returns the item of rowFunctions whose columns include the fields of use, if there is one. */
    public Optional<RowFunction> findRowFunction(RecordUse use) {
        return rowFunctions.stream().filter(function -> isOutput(function, use)).findFirst();
    }

    /** Returns the expansions of the whole rows among the outputs of function. */
    public List<RecordUse> listRecordUses(RowFunction function) {
        return records.stream().filter(use -> isOutput(function, use)).toList();
    }

    private static boolean isOutput(RowFunction function, RecordUse use) {
        return function.syntax.calls().getFirst().equals(use.syntax.row())
                && use.row instanceof Column column
                && function.outputs.contains(column);
    }

    public void recordStar(Star star, List<Field> fields, Namespace namespace) {
        List<String> qualifiers = new ArrayList<>();
        for (Field field : fields) {
            qualifiers.add(
                    !star.qualifier().isEmpty()
                            ? star.qualifier().getLast()
                            : namespace.items().stream()
                                    .filter(item -> namespace.items().size() > 1
                                            && item.fields().stream().anyMatch(field::isSameColumn))
                                    .map(Namespace.NamedItem::name)
                                    .findFirst()
                                    .orElse(""));
        }
        stars.put(star, new StarUse(fields, qualifiers));
    }
}
