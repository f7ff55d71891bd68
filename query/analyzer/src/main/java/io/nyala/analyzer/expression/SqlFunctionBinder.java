package io.nyala.analyzer.expression;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.scope.CallMarkers;
import io.nyala.analyzer.scope.FunctionExpansions;
import io.nyala.analyzer.scope.FunctionUse;
import io.nyala.analyzer.scope.LiteralBinder;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Replaces the call of a SQL function by its body. See journal/sql-functions.md. */
public final class SqlFunctionBinder {
    private SqlFunctionBinder() {}

    /** Returns null if no SQL function accepts the call. */
    static @Nullable Expression tryBindCall(Scope scope, SqlExpression.FunctionCall call, List<Expression> arguments) {
        CatalogObject object =
                CallBinder.hasAggregateClauses(call.options()) ? null : resolveCall(scope, call.name(), arguments);
        if (object == null) {
            return null;
        }
        FunctionExpansions expansions = scope.state().getFunctionExpansions();
        ExpressionBinder.rejectSetFunctions(scope, arguments, "the arguments of a SQL function");
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null) {
            sourceMap.functions.add(describeUse(scope, call, arguments, object));
        }
        // The printer compares this plan with that of the printed text.
        boolean hasPrintedCasts =
                sourceMap != null && !sourceMap.functions.getLast().castTypes().isEmpty();
        SqlFunction function = SqlFunction.decodeFunction(object);
        List<Expression> values = new ArrayList<>();
        for (DataType type : function.parameterTypes()) {
            Expression argument = arguments.get(values.size());
            values.add(ExpressionBinder.shareOperand(
                    scope,
                    scope.coerceExpression(
                            hasPrintedCasts ? TypeCoercion.buildExplicitCast(argument, type) : argument,
                            type,
                            CoercionContext.IMPLICIT)));
        }
        Expression body = expandFunction(scope, function, values, LiteralBinder.createForFunction(function, scope));
        return expansions.getDepth() == 0 ? markCall(scope, call.name(), object.id(), values, body) : body;
    }

    /** Adds a marker where grouping could confuse the call with body. */
    private static Expression markCall(
            Scope scope, String name, int functionId, List<Expression> arguments, Expression body) {
        Placeholders placeholders = scope.state().getPlaceholders();
        Set<Expression.Column> usedColumns = placeholders.getReferencedColumns(List.of(body));
        List<Expression> unusedArguments = arguments.stream()
                .filter(argument -> !usedColumns.containsAll(placeholders.getReferencedColumns(List.of(argument))))
                .toList();
        // A constant that is no key stays visible to the functions that need one, such as named_struct.
        boolean mayEqualKey = usedColumns.isEmpty()
                ? scope.calls().getWrittenExpressions().isKeyFunction(name)
                : scope.hasGroupingSets();
        return (unusedArguments.isEmpty() && !mayEqualKey) || !scope.calls().tryAddCallMarker()
                ? body
                : CallMarkers.addMarker(functionId, unusedArguments, body);
    }

    /** Returns the body of the stored function, with its own literals bound. arguments have the types of its parameters. */
    public static Expression expandFunction(
            Scope scope, SqlFunction function, List<Expression> arguments, LiteralBinder literalBinder) {
        return scope.state()
                .getFunctionExpansions()
                .expandFunction(function, arguments, literalBinder, () -> bindBody(scope, function, arguments));
    }

    /** Returns the body of a function that is being defined, on the columns of allocateArguments. */
    public static Expression bindDefinition(Scope scope, SqlFunction function, LiteralBinder literalBinder) {
        return literalBinder.bindBody(bindBody(scope, function, allocateArguments(scope, function)), _ -> false);
    }

    public static List<Expression> allocateArguments(Scope scope, SqlFunction function) {
        return function.parameterTypes().stream()
                .<Expression>map(type -> scope.allocateColumn("argument", type))
                .toList();
    }

    /** The body sees only its parameters. arguments have their types. */
    private static Expression bindBody(Scope scope, SqlFunction function, List<Expression> arguments) {
        List<Field> fields = new ArrayList<>();
        List<SqlExpression> nullTests = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            fields.add(new Field(function.parameterNames().get(index), arguments.get(index), null));
            nullTests.add(new SqlExpression.DistinctTest(
                    new SqlExpression.Parameter(index + 1, 0),
                    new SqlExpression.Constant(SqlExpression.ConstantKind.NULL, "", 0),
                    false,
                    0));
        }
        Namespace parameters = Namespace.ofItem(function.name(), null, fields)
                .concatenate(new Namespace(Namespace.ofItem("$", null, fields).items(), List.of()));
        Scope bodyScope =
                new Scope(scope.state(), scope.views(), null, parameters, scope.clause(), scope.calls(), Map.of());
        try {
            Expression body = ExpressionBinder.bindAsType(
                    bodyScope,
                    SqlParser.parseExpression(scope.state().reserveSyntaxTree(function.bodyText())),
                    function.returnType(),
                    "RETURN");
            SourceMap sourceMap = scope.findSourceMap();
            if (sourceMap != null) {
                sourceMap.findLiteralCasts(body);
            }
            if (!function.isStrict() || nullTests.isEmpty()) {
                return body;
            }
            Expression hasNoNull = ExpressionBinder.bindExpression(
                    bodyScope,
                    nullTests.size() == 1 ? nullTests.getFirst() : new SqlExpression.Logical(true, nullTests, 0));
            return new Expression.Case(List.of(hasNoNull), List.of(body), new Literal(null, body.type()), body.type());
        } catch (NyalaException e) {
            // Drops the position, which refers to the body.
            throw new NyalaException(e.getSqlState(), e.getMessage(), e).withHint(e.getHint());
        }
    }

    /** Binds $number, which within a body is a parameter of the function. */
    static Expression bindParameter(Scope scope, int number) {
        Namespace.NamedItem parameters =
                scope.parent() == null ? scope.namespace().findItem(List.of("$")) : null;
        if (parameters == null) {
            return scope.state().getParameters().bindParameter(number);
        } else if (number < 1 || number > parameters.fields().size()) {
            throw new NyalaException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
        }
        return parameters.fields().get(number - 1).value();
    }

    /** A view, policy or function keeps the functions that it called when it was created, so that no later one can capture a call. */
    private static @Nullable CatalogObject resolveCall(Scope scope, String name, List<Expression> arguments) {
        FunctionExpansions expansions = scope.state().getFunctionExpansions();
        String signature = SqlFunction.formatSignature(
                name,
                arguments.stream()
                        .map(argument -> TypeResolver.removeModifiers(argument.type()))
                        .toList());
        SqlFunction caller = expansions.findCurrent();
        if (caller != null || !scope.views().isEmpty()) {
            Map<String, List<Integer>> idsByName = caller != null
                    ? caller.calledIdsByName()
                    : scope.views().getLast().getBindings().functionIdsByName();
            MetadataSnapshot snapshot = scope.state().getContext().snapshot();
            List<CatalogObject> candidates =
                    idsByName.getOrDefault(signature, idsByName.getOrDefault(name, List.of())).stream()
                            .map(id -> snapshot.getObjects()
                                    .findObject(id)
                                    .orElseThrow(() -> new NyalaException(
                                            SqlState.UNDEFINED_FUNCTION, "function " + name + " has been dropped")))
                            .toList();
            return findUnique(signature, new SqlOverloads(candidates, arguments).findBestForStoredText());
        }
        SqlOverloads overloads = new SqlOverloads(listVisibleFunctions(scope, name), arguments);
        CatalogObject object = findUnique(signature, overloads.findBest());
        if (object != null) {
            expansions.recordCall(name, object.id());
            if (!overloads.findBestByScore().equals(List.of(object))) {
                expansions.recordCall(signature, object.id());
            }
        }
        return object;
    }

    private static @Nullable CatalogObject findUnique(String signature, List<CatalogObject> functions) {
        if (functions.size() > 1) {
            throw new NyalaException(SqlState.AMBIGUOUS_FUNCTION, "function " + signature + " is not unique")
                    .withHint("Add explicit type casts.");
        }
        return functions.isEmpty() ? null : functions.getFirst();
    }

    private static FunctionUse describeUse(
            Scope scope, SqlExpression.FunctionCall call, List<Expression> arguments, CatalogObject object) {
        SqlFunction function = SqlFunction.decodeFunction(object);
        String schemaName = scope.state()
                .getContext()
                .snapshot()
                .findSchema(object.parentId())
                .orElseThrow()
                .name();
        Predicate<String> selectsObject = name -> new SqlOverloads(listVisibleFunctions(scope, name), arguments)
                .findBestByPostgresRules()
                .equals(List.of(object));
        return new FunctionUse(
                call.position(),
                call.name().equals(schemaName + "." + function.name())
                                || (!call.name().contains(".") && selectsObject.test(call.name()))
                        ? null
                        : SqlQuoting.quoteIdentifier(schemaName),
                selectsObject.test(schemaName + "." + function.name()) ? List.of() : function.parameterTypes());
    }

    private static List<CatalogObject> listVisibleFunctions(Scope scope, String name) {
        AnalysisContext context = scope.state().getContext();
        MetadataSnapshot snapshot = context.snapshot();
        int dotIndex = name.lastIndexOf('.');
        Map<String, CatalogObject> objectsBySignature = new LinkedHashMap<>();
        for (String schemaName : dotIndex < 0 ? context.searchPath() : List.of(name.substring(0, dotIndex))) {
            Schema schema = snapshot.findSchema(schemaName).orElse(null);
            if (schema != null
                    && (!scope.state().checksPrivileges(false)
                            || snapshot.hasPrivilege(scope.getRoleId(), schema.id(), Privilege.USAGE))) {
                SqlFunction.listOverloads(snapshot, schema.id(), name.substring(dotIndex + 1))
                        .forEach(object -> objectsBySignature.putIfAbsent(object.name(), object));
            } else if (schema != null && dotIndex >= 0) {
                throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + schemaName);
            }
        }
        return List.copyOf(objectsBySignature.values());
    }
}
