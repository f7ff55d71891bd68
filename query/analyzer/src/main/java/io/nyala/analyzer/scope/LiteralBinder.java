package io.nyala.analyzer.scope;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.analyzer.context.ViewBindings.TypedText;
import io.nyala.analyzer.context.ViewDialect;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.codec.ValueCodec;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneOffset;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the casts of string literals that would otherwise be evaluated in the executing session. Those are the
 * literals of timestamptz and of the OID alias types, and the words for the current time, such as 'today'.
 */
public final class LiteralBinder {
    /** For a statement that is defined and executed in the same session state. */
    public static final LiteralBinder NONE = new LiteralBinder(_ -> null);

    private static final Pattern CLOCK_WORDS =
            Pattern.compile("(?<![a-z])(now|today|tomorrow|yesterday)(?![a-z])", Pattern.CASE_INSENSITIVE);

    /** The indexes of primary keys have the OIDs from here on, and are no objects of the catalog. */
    private static final long FIRST_KEY_OID = 1 << 30;

    private final Function<Cast, @Nullable Object> valueFinder;

    /** @param valueFinder returns the value of a cast of a string literal, or null to keep the cast */
    private LiteralBinder(Function<Cast, @Nullable Object> valueFinder) {
        this.valueFinder = valueFinder;
    }

    /** Evaluates literals in context, and adds them to values. */
    public static LiteralBinder createRecording(EvaluationContext context, Map<TypedText, Object> values) {
        return new LiteralBinder(cast -> values.computeIfAbsent(getTypedText(cast), _ -> evaluateCast(cast, context)));
    }

    /**
     * Evaluates literals in the context of PREPARE. Object names stay unbound, because PostgreSQL resolves them again
     * after a change of the object.
     */
    public static LiteralBinder createForPreparedStatement(EvaluationContext preparationContext) {
        return new LiteralBinder(cast -> FunctionRegistry.requiresCoordinator(cast)
                ? null
                : ConstantFolder.evaluateConstant(cast, preparationContext));
    }

    /**
     * Uses the values in bindings. A view that was stored without them is read under its search path. Its release used the
     * reader's time zone, and the next one UTC, so a literal on which the two disagree is refused.
     */
    static LiteralBinder createForView(ViewMetadata view, ViewBindings bindings, AnalysisContext context) {
        EvaluationContext reader = context.evaluationContext();
        SessionFunctions functions = (name, arguments) -> reader.sessionFunctions()
                .invokeFunction(
                        name,
                        name.equals("regclassin")
                                ? List.of(qualifyName((String) arguments.getFirst(), view, context))
                                : arguments);
        EvaluationContext neutralContext = new EvaluationContext(
                ZoneOffset.UTC, reader.transactionStartMicros(), reader.statementStartMicros(), functions);
        EvaluationContext zonedContext = new EvaluationContext(
                reader.zone(), reader.transactionStartMicros(), reader.statementStartMicros(), functions);
        return new LiteralBinder(cast ->
                requireNonNullElseGet(findRecordedValue(bindings.literalValues(), cast, context), () -> {
                    Object value = evaluateCast(cast, neutralContext);
                    if (bindings.dialect().equals(ViewDialect.INITIAL)
                            && !value.equals(evaluateCast(cast, zonedContext))) {
                        throw new NyalaException(
                                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                        "view \"%s\" was created by a release that did not record the time zone of its literal '%s'"
                                                .formatted(
                                                        view.getName(),
                                                        getTypedText(cast).text()))
                                .withHint(
                                        "Its owner can run CREATE OR REPLACE VIEW in the intended time zone. Until then it can be read only in UTC.");
                    }
                    return value;
                }));
    }

    /**
     * Uses the values that function has recorded. One without a form gets them from its callers when the cluster enables
     * Feature.BOUND_FUNCTION_BODIES, except for those that come from the clock. Until then each view uses the values that it has recorded
     * itself. A policy always does, so that neither the upgrade nor a reader's time zone moves its bound.
     *
     * @param scope that of the call
     */
    public static LiteralBinder createForFunction(SqlFunction function, Scope scope) {
        AnalysisContext context = scope.state().getContext();
        LiteralBinder functionBinder =
                new LiteralBinder(cast -> findRecordedValue(function.literalValues(), cast, context));
        if (function.bodyForm() != SqlFunction.BodyForm.UNRECORDED) {
            return functionBinder;
        } else if (scope.views().isEmpty()) {
            // Release 0.5 looked a name up at each direct call, so the drop of the object that a view has recorded must
            // not fail one.
            return new LiteralBinder(cast -> namesDroppedObject(function.literalValues(), cast, context.snapshot())
                            ? null
                            : functionBinder.valueFinder.apply(cast))
                    .withFallback(
                            scope.state().readsRows() ? NONE : scope.state().getLiteralBinder())
                    .withoutClock();
        }
        ViewExpansion caller = scope.views().getLast();
        if (!usesOwnValues(context.snapshot(), caller.getView())) {
            return functionBinder.withoutClock();
        }
        return new LiteralBinder(cast -> {
                    Object value = findRecordedValue(caller.getBindings().literalValues(), cast, context);
                    if (function.literalValues().containsKey(getTypedText(cast))) {
                        return value != null ? value : functionBinder.valueFinder.apply(cast);
                    }
                    // A value that the session would read anyway stays unbound, so that the caller can be printed.
                    return ConstantFolder.foldConstants(cast, context.evaluationContext())
                                    .equals(new Literal(value, cast.type()))
                            ? null
                            : value;
                })
                .withoutClock();
    }

    /** Whether caller, a view or the condition of a policy, reads the literals of a function without a form as its own. */
    public static boolean usesOwnValues(MetadataSnapshot snapshot, ViewMetadata caller) {
        return !snapshot.hasFeature(Feature.BOUND_FUNCTION_BODIES)
                || snapshot.findRelation(caller.getId()).isEmpty();
    }

    /** Returns a binder that asks fallback for the literals that this one keeps. */
    public LiteralBinder withFallback(LiteralBinder fallback) {
        return new LiteralBinder(cast -> {
            Object value = valueFinder.apply(cast);
            return value != null ? value : fallback.valueFinder.apply(cast);
        });
    }

    /** Returns a binder that keeps those of casts that other keeps. */
    public LiteralBinder withoutKeptCasts(LiteralBinder other, Stream<Cast> casts) {
        Set<TypedText> keptLiterals = casts.filter(cast -> other.valueFinder.apply(cast) == null)
                .map(LiteralBinder::getTypedText)
                .collect(Collectors.toSet());
        return new LiteralBinder(cast -> keptLiterals.contains(getTypedText(cast)) ? null : valueFinder.apply(cast));
    }

    /** Returns a binder that keeps literals such as 'today'. */
    public LiteralBinder withoutClock() {
        return new LiteralBinder(cast -> !FunctionRegistry.requiresCoordinator(cast)
                        && CLOCK_WORDS.matcher(getTypedText(cast).text()).find()
                ? null
                : valueFinder.apply(cast));
    }

    /** Throws if the value names a relation or schema that has been dropped, whose OID would silently match nothing. */
    private static @Nullable Object findRecordedValue(
            Map<TypedText, Object> values, Cast cast, AnalysisContext context) {
        if (namesDroppedObject(values, cast, context.snapshot())) {
            boolean isSchema = getScalarKind(cast) == TypeKind.REGNAMESPACE;
            throw new NyalaException(
                            isSchema ? SqlState.INVALID_SCHEMA_NAME : SqlState.UNDEFINED_TABLE,
                            "the %s that the literal '%s' named has been dropped"
                                    .formatted(
                                            isSchema ? "schema" : "relation",
                                            getTypedText(cast).text()))
                    .withHint("Define the view, policy or function that has the literal again.");
        }
        return values.get(getTypedText(cast));
    }

    /** An OID that the literal spells as a number names no object. */
    private static boolean namesDroppedObject(Map<TypedText, Object> values, Cast cast, MetadataSnapshot snapshot) {
        if (getScalarKind(cast) != TypeKind.REGCLASS && getScalarKind(cast) != TypeKind.REGNAMESPACE) {
            return false;
        }
        TypedText literal = getTypedText(cast);
        Object value = values.get(literal);
        List<String> words = List.of(literal.text().split("\\W+", -1));
        return (value instanceof List<?> elements ? elements.stream() : Stream.ofNullable(value))
                .anyMatch(element ->
                        element instanceof Long oid && !words.contains(oid.toString()) && isDropped(snapshot, oid));
    }

    private static TypeKind getScalarKind(Cast cast) {
        return (cast.type().kind() == TypeKind.ARRAY ? cast.type().getElementType() : cast.type()).kind();
    }

    private static boolean isDropped(MetadataSnapshot snapshot, long oid) {
        return oid >= MetadataSnapshot.FIRST_OBJECT_ID
                && oid < FIRST_KEY_OID
                && snapshot.findRelation((int) oid).isEmpty()
                && snapshot.findSchema((int) oid).isEmpty()
                && snapshot.getObjects().findObject((int) oid).isEmpty();
    }

    /** Returns expression as a cast of a string literal, or null if it is not one. */
    static @Nullable Cast findLiteralCast(Expression expression) {
        return expression instanceof Cast cast
                        && cast.operand() instanceof Literal(String _, DataType type)
                        && type.kind() == TypeKind.UNKNOWN
                ? cast
                : null;
    }

    public Expression bindExpression(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> {
            Cast cast = findLiteralCast(node);
            Object value = cast == null ? null : valueFinder.apply(cast);
            return value == null ? node : new Literal(value, node.type());
        });
    }

    /**
     * Like bindExpression for a part of a function's body. A literal without a value becomes a cast of text, which the
     * executing session evaluates and no caller's binder replaces.
     *
     * @param isArgument whether a string literal is the caller's
     */
    public Expression bindBody(Expression expression, Predicate<Expression> isArgument) {
        return Expressions.rewriteBottomUp(expression, node -> {
            Cast cast = findLiteralCast(node);
            if (cast == null || isArgument.test(cast.operand())) {
                return node;
            }
            Object value = valueFinder.apply(cast);
            return value != null
                    ? new Literal(value, cast.type())
                    : new Cast(new Literal(getTypedText(cast).text(), DataType.TEXT), cast.type(), cast.isExplicit());
        });
    }

    public PlanNode bindPlan(PlanNode root) {
        return this == NONE ? root : bindNode(root, new IdentityHashMap<>());
    }

    /** Like bindPlan, but leaves the subtree input as it is. */
    public PlanNode bindPlanAbove(PlanNode root, PlanNode input) {
        IdentityHashMap<PlanNode, PlanNode> boundNodes = new IdentityHashMap<>();
        boundNodes.put(input, input);
        return bindNode(root, boundNodes);
    }

    /** @param boundNodes keeps one node object for all references of a WITH query */
    private PlanNode bindNode(PlanNode node, IdentityHashMap<PlanNode, PlanNode> boundNodes) {
        PlanNode bound = boundNodes.get(node);
        if (bound == null) {
            bound = ExpressionRewrites.rewriteExpressions(
                    PlanTraversal.rewriteInputs(node, input -> bindNode(input, boundNodes)), this::bindExpression);
            boundNodes.put(node, bound);
        }
        return bound;
    }

    private static Object evaluateCast(Cast cast, EvaluationContext context) {
        return requireNonNull(ConstantFolder.evaluateConstant(cast, context));
    }

    /** Nested types have no OID of their own, so a negative hash of the type stands for it. */
    private static TypedText getTypedText(Cast cast) {
        return new TypedText(
                (String) requireNonNull(((Literal) cast.operand()).value()),
                cast.type().isNested()
                        ? ValueCodec.encodeType(cast.type()).hashCode() | Integer.MIN_VALUE
                        : cast.type().getOid());
    }

    private static String qualifyName(String text, ViewMetadata view, AnalysisContext context) {
        QualifiedName name = SqlParser.parseQualifiedName(text);
        if (name.getQualifier() != null) {
            return text;
        }
        String schemaName = RelationNames.addCatalogSchema(view.getDefinition().searchPath()).stream()
                .filter(candidate -> context.virtualTables().findTable(candidate, name.getName()) != null
                        || context.snapshot()
                                .findRelation(candidate, name.getName())
                                .isPresent())
                .findFirst()
                .orElseThrow(() -> RelationNames.createUndefinedError(name));
        return SqlQuoting.quoteIdentifier(schemaName) + "." + text;
    }
}
