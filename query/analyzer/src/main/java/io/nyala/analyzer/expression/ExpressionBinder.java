package io.nyala.analyzer.expression;

import static io.nyala.analyzer.scope.Errors.createError;
import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.AnalyzerLimits;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.DeferredExpression;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.RelationRows.RelationRow;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ArrayConstructor;
import io.nyala.parser.ast.SqlExpression.ArraySubquery;
import io.nyala.parser.ast.SqlExpression.Between;
import io.nyala.parser.ast.SqlExpression.CaseWhen;
import io.nyala.parser.ast.SqlExpression.Collate;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.Constant;
import io.nyala.parser.ast.SqlExpression.ConstantKind;
import io.nyala.parser.ast.SqlExpression.DefaultValue;
import io.nyala.parser.ast.SqlExpression.DistinctTest;
import io.nyala.parser.ast.SqlExpression.Exists;
import io.nyala.parser.ast.SqlExpression.FieldAccess;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.parser.ast.SqlExpression.InValues;
import io.nyala.parser.ast.SqlExpression.Logical;
import io.nyala.parser.ast.SqlExpression.Negation;
import io.nyala.parser.ast.SqlExpression.Operator;
import io.nyala.parser.ast.SqlExpression.Parameter;
import io.nyala.parser.ast.SqlExpression.Quantified;
import io.nyala.parser.ast.SqlExpression.RowConstructor;
import io.nyala.parser.ast.SqlExpression.ScalarSubquery;
import io.nyala.parser.ast.SqlExpression.Slice;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.parser.ast.SqlExpression.Subscript;
import io.nyala.parser.ast.SqlExpression.TypeCast;
import io.nyala.parser.ast.SqlExpression.ValueTest;
import io.nyala.parser.ast.SqlExpression.WhenClause;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns syntax into typed expressions. Subqueries, aggregates and other non-scalar calls become placeholder columns. */
public final class ExpressionBinder {
    private static final Literal UNTYPED_NULL = new Literal(null, DataType.UNKNOWN);
    private static final Set<String> CODE_POINT_COLLATIONS = Set.of("default", "C", "POSIX", "ucs_basic");

    /** An expression, and its copies in the optimized plan. */
    private static final long BYTES_PER_EXPRESSION = 100;

    private ExpressionBinder() {}

    public static Expression bindExpression(Scope scope, SqlExpression syntax) {
        scope.state().getContext().evaluationContext().monitor().reservePlanBytes(BYTES_PER_EXPRESSION);
        try {
            Expression value =
                    keepComputed(syntax, scope.state().getParameters().inferTypes(bindNode(scope, syntax)));
            if (scope.state().getFunctionExpansions().getDepth() == 0) {
                if (syntax instanceof Between) {
                    // BETWEEN is defined as two written comparisons.
                    value.getChildren().forEach(scope.calls().getWrittenExpressions()::addExpression);
                }
                scope.calls().getWrittenExpressions().addExpression(value);
            }
            SourceMap sourceMap = scope.findSourceMap();
            if (sourceMap != null) {
                sourceMap.recordExpression(syntax, value);
            }
            return value;
        } catch (NyalaException exception) {
            throw exception.withPosition(syntax.position());
        }
    }

    /**
     * price::numeric and +price bind to the column itself, but are another grouping key, and pass no modifiers to a new
     * table.
     */
    private static Expression keepComputed(SqlExpression syntax, Expression value) {
        boolean isComputed = value instanceof Column
                && switch (syntax) {
                    case TypeCast cast ->
                        value.type().isFixedNumeric() && cast.type().modifiers().isEmpty();
                    case Operator _ -> value.type().kind() != TypeKind.BOOLEAN;
                    default -> false;
                };
        return isComputed ? markComputed(value) : value;
    }

    /** Returns a COALESCE of one operand, which is none of the StoredColumns, and which the optimizer removes. */
    public static Expression markComputed(Expression value) {
        return new Expression.Coalesce(List.of(value), value.type());
    }

    public static List<Expression> bindExpressions(Scope scope, List<SqlExpression> syntaxes) {
        List<Expression> expressions = new ArrayList<>(syntaxes.size());
        for (SqlExpression syntax : syntaxes) {
            expressions.add(bindExpression(scope, syntax));
        }
        return expressions;
    }

    /** @param construct the clause or operator that needs a boolean, for the error message */
    public static Expression bindCondition(Scope scope, SqlExpression syntax, String construct) {
        return bindAsType(scope, syntax, DataType.BOOLEAN, construct);
    }

    public static Expression bindAsType(Scope scope, SqlExpression syntax, DataType type, String construct) {
        Expression value = bindExpression(scope, syntax);
        if (value.type().equals(type)) {
            return value;
        }
        if (!TypeCoercion.canCoerce(value.type(), type, CoercionContext.ASSIGNMENT)) {
            throw createError(
                    SqlState.DATATYPE_MISMATCH,
                    syntax.position(),
                    "argument of " + construct + " must be type " + type + ", not type "
                            + TypeResolver.removeModifiers(value.type()));
        }
        return Errors.runAtPosition(
                syntax.position(), () -> scope.coerceExpression(value, type, CoercionContext.ASSIGNMENT));
    }

    private static Expression bindNode(Scope scope, SqlExpression syntax) {
        return switch (syntax) {
            case Constant constant -> bindConstant(constant);
            case ColumnReference reference -> bindReference(scope, reference);
            case Operator operator -> PredicateBinder.bindOperator(scope, operator);
            case FunctionCall call -> CallBinder.bindCall(scope, call);
            case Logical logical -> bindLogical(scope, logical);
            case TypeCast cast -> CastBinder.bindCast(scope, cast);
            case Parameter parameter -> SqlFunctionBinder.bindParameter(scope, parameter.number());
            case Negation negation -> new Not(bindCondition(scope, negation.operand(), "NOT"));
            case ValueTest test -> PredicateBinder.bindValueTest(scope, test);
            case DistinctTest test -> PredicateBinder.bindDistinctTest(scope, test);
            case Between between -> PredicateBinder.bindBetween(scope, between);
            case InValues in -> PredicateBinder.bindInValues(scope, in);
            case Quantified quantified -> PredicateBinder.bindQuantified(scope, quantified);
            case CaseWhen caseWhen -> bindCase(scope, caseWhen);
            case ScalarSubquery subquery ->
                SubqueryBinder.bindScalar(scope, subquery, 1).getFirst();
            case Exists exists -> SubqueryBinder.bindExists(scope, exists.subquery());
            case ArraySubquery array -> SubqueryBinder.bindArray(scope, array.subquery());
            case ArrayConstructor array -> bindArray(scope, array);
            case RowConstructor row ->
                FunctionRegistry.buildRow(bindRowFields(scope, row).stream()
                        .map(scope::resolveUnknown)
                        .toList());
            case Subscript subscript -> bindSubscript(scope, subscript);
            case Slice slice -> bindSlice(scope, slice);
            case FieldAccess access -> bindFieldAccess(scope, access);
            case Collate collate -> bindCollate(scope, collate);
            case Star star -> NameBinder.bindWholeRow(scope, star);
            case DefaultValue _ ->
                throw new NyalaException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
        };
    }

    private static Expression bindReference(Scope scope, ColumnReference reference) {
        List<String> parts = reference.parts();
        int columnPartCount = NameBinder.countColumnParts(scope, parts);
        Expression value = scope.useField(NameBinder.resolveReference(
                scope,
                columnPartCount == parts.size()
                        ? reference
                        : new ColumnReference(parts.subList(0, columnPartCount), reference.position())));
        for (String fieldName : parts.subList(columnPartCount, parts.size())) {
            value = selectStructField(value, fieldName);
        }
        return value;
    }

    private static Expression selectStructField(Expression struct, String fieldName) {
        DataType type = struct.type();
        if (type.kind() != TypeKind.STRUCT) {
            throw new NyalaException(
                            SqlState.WRONG_OBJECT_TYPE,
                            "cannot select field \"" + fieldName + "\" from type " + type + ", which is not a struct")
                    .withHint(type.isNested() ? "Use a subscript or unnest to reach its elements." : null);
        }
        int fieldIndex = Names.findFieldIndex(type.fieldNames(), fieldName);
        if (fieldIndex < 0) {
            throw new NyalaException(
                            SqlState.UNDEFINED_COLUMN, "field \"" + fieldName + "\" does not exist in type " + type)
                    .withHint(Errors.suggestName("field", fieldName, type.fieldNames()));
        }
        return FunctionRegistry.buildFieldAccess(struct, fieldIndex);
    }

    private static Expression bindSubscript(Scope scope, Subscript subscript) {
        Expression container = bindExpression(scope, subscript.array());
        if (container.type().kind() == TypeKind.STRUCT
                && subscript.index() instanceof Constant name
                && name.kind() == ConstantKind.STRING) {
            return selectStructField(container, name.text());
        }
        return FunctionRegistry.buildSubscript(
                container,
                container.type().kind() == TypeKind.MAP
                        ? bindExpression(scope, subscript.index())
                        : bindIndex(scope, container, subscript.index(), 0));
    }

    private static Expression bindConstant(Constant constant) {
        return switch (constant.kind()) {
            case NULL -> UNTYPED_NULL;
            case BOOLEAN -> constant.text().equals("true") ? Literal.TRUE : Literal.FALSE;
            case NUMBER -> TypeCoercion.createNumberLiteral(constant.text());
            case STRING -> new Literal(constant.text(), DataType.UNKNOWN);
        };
    }

    private static Expression bindLogical(Scope scope, Logical logical) {
        List<Expression> operands = new ArrayList<>();
        for (SqlExpression operand : logical.operands()) {
            operands.add(bindCondition(scope, operand, logical.isAnd() ? "AND" : "OR"));
        }
        return logical.isAnd() ? new And(operands) : new Or(operands);
    }

    private static Expression bindCase(Scope scope, CaseWhen syntax) {
        Expression operand = syntax.operand() == null
                ? null
                : shareOperand(scope, scope.resolveUnknown(bindExpression(scope, syntax.operand())));
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (WhenClause clause : syntax.clauses()) {
            conditions.add(
                    operand == null
                            ? bindCondition(scope, clause.condition(), "CASE/WHEN")
                            : TypeCoercion.buildComparison(
                                    ComparisonOperator.EQUAL, operand, bindExpression(scope, clause.condition())));
            results.add(bindExpression(scope, clause.result()));
        }
        // PostgreSQL gives the ELSE result priority when it chooses the type.
        results.addFirst(syntax.defaultResult() == null ? UNTYPED_NULL : bindExpression(scope, syntax.defaultResult()));
        List<Expression> typedResults = TypeCoercion.coerceToCommonType("CASE", results);
        Expression defaultResult = typedResults.getFirst();
        Expression node = new Case(
                shareGuards(
                        scope,
                        conditions,
                        Stream.concat(conditions.stream(), results.stream()).toList()),
                typedResults.subList(1, results.size()),
                defaultResult,
                defaultResult.type());
        rejectSetFunctions(scope, List.of(node), "CASE");
        return node;
    }

    /** A guard is evaluated again for each subquery of operands, and must take the same branch there. */
    static List<Expression> shareGuards(Scope scope, List<Expression> guards, List<Expression> operands) {
        return guards.stream().noneMatch(FunctionRegistry::isVolatile)
                        || scope.state().getPlaceholders().listPending(operands).isEmpty()
                ? guards
                : guards.stream()
                        .map(guard -> FunctionRegistry.isVolatile(guard) ? shareOperand(scope, guard) : guard)
                        .toList();
    }

    static void rejectSetFunctions(Scope scope, List<Expression> operands, String construct) {
        if (scope.state().getPlaceholders().containsSetFunction(operands)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in " + construct)
                    .withHint("You might be able to move the set-returning function into a LATERAL FROM item.");
        }
    }

    /** Returns an expression with the value of operand that can be repeated without evaluating a volatile call twice. */
    public static Expression shareOperand(Scope scope, Expression operand) {
        if (Expressions.countNodes(operand) > AnalyzerLimits.MAX_REPEATED_OPERAND_SIZE) {
            throw new NyalaException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "a repeated operand exceeds the limit of " + AnalyzerLimits.MAX_REPEATED_OPERAND_SIZE
                            + " expression nodes");
        }
        if (operand instanceof Column
                || scope.clause() == Clause.CONSTANT
                || scope.clause() == Clause.FUNCTION_BODY
                || !FunctionRegistry.isVolatile(operand)) {
            return operand;
        }
        Column output = scope.allocateColumn("value", operand.type());
        Placeholders placeholders = scope.state().getPlaceholders();
        placeholders.addPending(
                new DeferredExpression.SharedValue(
                        scope.state().getFunctionExpansions().bindLiterals(operand), List.of(output)),
                scope.calls(),
                List.of(placeholders.getCanonicalForm(operand)));
        return output;
    }

    private static Expression bindArray(Scope scope, ArrayConstructor array) {
        if (array.elements().isEmpty()) {
            throw new NyalaException(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array")
                    .withHint("Explicitly cast to the desired type, for example ARRAY[]::integer[].");
        }
        return FunctionRegistry.buildArray(bindExpressions(scope, array.elements()));
    }

    private static Expression bindSlice(Scope scope, Slice slice) {
        Expression array = bindExpression(scope, slice.array());
        return FunctionRegistry.buildSlice(
                array.type().isCatalogVector()
                        ? TypeCoercion.buildExplicitCast(
                                array, DataType.ofArray(array.type().getElementType()))
                        : array,
                bindIndex(scope, array, slice.lower(), 1),
                bindIndex(scope, array, slice.upper(), Integer.MAX_VALUE));
    }

    private static Expression bindIndex(
            Scope scope, Expression array, @Nullable SqlExpression index, long defaultIndex) {
        return index == null
                ? new Literal(defaultIndex, DataType.INTEGER)
                : CatalogVectors.toPosition(
                        scope, array, bindAsType(scope, index, DataType.INTEGER, "an array subscript"));
    }

    static List<Expression> bindRowFields(Scope scope, RowConstructor row) {
        List<Expression> fields = new ArrayList<>();
        for (SqlExpression field : row.fields()) {
            if (field instanceof Star star) {
                NameBinder.expandStar(scope, star).forEach(starField -> fields.add(scope.useField(starField)));
            } else {
                fields.add(bindExpression(scope, field));
            }
        }
        return fields;
    }

    /** Returns the fields of the record that access selects from. */
    public static List<Field> bindRecordFields(Scope scope, FieldAccess access) {
        return listRecordFields(scope, access, bindExpression(scope, access.row()));
    }

    /** Returns the fields of row, the bound value of access.row(). In a view, those that its text knows. */
    public static List<Field> listRecordFields(Scope scope, FieldAccess access, Expression row) {
        if (row.type().getPhysicalType() != PhysicalType.STRUCT) {
            throw createError(
                    SqlState.WRONG_OBJECT_TYPE, access.position(), "type " + row.type() + " is not composite");
        }
        RelationRow relationRow = scope.state().getRelationRows().findRow(row.type());
        List<Field> fields = new ArrayList<>();
        for (int index = 0; index < row.type().children().size(); index++) {
            fields.add(new Field(
                    row.type().getFieldName(index),
                    FunctionRegistry.buildFieldAccess(row, index),
                    relationRow == null ? null : relationRow.fields().get(index).origin()));
        }
        Namespace.NamedItem item = NameBinder.findWholeRowItem(scope, access.row());
        if (item != null && !item.isScalar()) {
            scope.state()
                    .getPlaceholders()
                    .addWholeRow(
                            row, item.rowFields().stream().map(Field::value).toList());
        }
        if (relationRow == null) {
            return fields;
        }
        List<Field> knownFields = fields;
        if (scope.views().isEmpty()) {
            fields.stream()
                    .filter(field -> access.fieldName() == null || field.name().equals(access.fieldName()))
                    .forEach(field -> scope.state().recordRowFieldUse(requireNonNull(field.origin())));
        } else {
            knownFields = scope.views().getLast().bindRecordFields(relationRow, fields, access.fieldName() == null);
        }
        // As in PostgreSQL, (p).kg means p.kg, although the value of p ignores its column aliases.
        List<Field> itemFields = item == null ? List.of() : findItemFields(item, knownFields);
        if (item != null && (scope.views().isEmpty() || scope.views().getLast().appliesAliasesToRowFields())) {
            knownFields = new ArrayList<>(knownFields);
            for (int index = 0; index < itemFields.size(); index++) {
                knownFields.set(
                        index,
                        new Field(
                                itemFields.get(index).name(),
                                knownFields.get(index).value(),
                                knownFields.get(index).origin()));
            }
        }
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null) {
            sourceMap.recordFieldAccess(
                    access,
                    row,
                    knownFields,
                    fields,
                    itemFields,
                    scope.views().getLast().equals(relationRow.view()));
        }
        // The result is computed, and needs no privilege on the column.
        return knownFields.stream()
                .map(field -> new Field(field.name(), field.value(), null))
                .toList();
    }

    /** Returns the column of item for each of rowFields, or that field itself if item hides the column. */
    private static List<Field> findItemFields(Namespace.NamedItem item, List<Field> rowFields) {
        return rowFields.stream()
                .map(field -> item.fields().stream()
                        .filter(column -> requireNonNull(field.origin()).equals(column.origin()))
                        .findFirst()
                        .orElse(field))
                .toList();
    }

    private static Expression bindFieldAccess(Scope scope, FieldAccess access) {
        String name = access.fieldName();
        if (name == null) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "row expansion via \"*\" is not supported here");
        }
        Expression row = bindExpression(scope, access.row());
        if (row.type().isNested()) {
            return selectStructField(row, name);
        }
        Field field = Namespace.findField(listRecordFields(scope, access, row), name);
        if (field == null) {
            throw new NyalaException(
                    SqlState.UNDEFINED_COLUMN, "could not identify column \"" + name + "\" in record data type");
        }
        return field.value();
    }

    private static Expression bindCollate(Scope scope, Collate collate) {
        if (!CODE_POINT_COLLATIONS.contains(collate.collation())) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "collation \"" + collate.collation() + "\" is not supported: text is ordered by code point");
        }
        Expression operand = bindExpression(scope, collate.operand());
        DataType type = operand.type().kind() == TypeKind.ARRAY ? operand.type().getElementType() : operand.type();
        if (!type.kind().isCharacter() && type.kind() != TypeKind.UNKNOWN) {
            throw new NyalaException(
                    SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + operand.type());
        }
        return operand;
    }
}
