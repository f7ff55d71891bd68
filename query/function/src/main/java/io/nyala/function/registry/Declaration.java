package io.nyala.function.registry;

import static java.util.Objects.requireNonNull;

import io.nyala.function.AggregateFunction;
import io.nyala.function.FunctionKind;
import io.nyala.function.OrderDependence;
import io.nyala.function.SetFunction;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.RowFunction;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.kernel.TextKernel;
import io.nyala.function.type.Padding;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The signature, properties and implementation of a function. Unless a method below says otherwise, a function is
 * scalar, strict and volatile, runs on any node, and can fail. An aggregate or window
 * function shows the order of its rows. One that makes a date or a time from text, or from nothing, can read the clock.
 */
public final class Declaration {
    private final String signature;
    private final String description;
    private FunctionKind kind = FunctionKind.SCALAR;
    private boolean isStrict = true;
    private boolean isVolatile = true;
    private boolean requiresCoordinator;
    private boolean canFail = true;
    private boolean isInternal;
    private boolean comparesArguments;
    private boolean isFallback;
    private boolean isClockIndependent;
    private OrderDependence orderDependence = OrderDependence.DEFINED;
    private @Nullable Function<List<Expression>, DataType> resultTypeRule;
    private @Nullable Function<List<Expression>, Expression> rewriter;
    private @Nullable Function<CallSite, ScalarKernel> kernelFactory;
    private @Nullable Function<List<DataType>, AggregateFunction> aggregateFactory;
    private @Nullable Function<List<DataType>, SetFunction> setFunctionFactory;

    Declaration(String signature, String description) {
        this.signature = signature;
        this.description = description;
    }

    /** The implementation receives NULL arguments. */
    public Declaration acceptNulls() {
        isStrict = false;
        return this;
    }

    /** Equal arguments give equal results within a statement, and a call has no side effect. */
    public Declaration markStable() {
        isVolatile = false;
        return this;
    }

    /** The function returns a date or a time, but takes no text for one, such as 'today'. */
    public Declaration markClockIndependent() {
        isClockIndependent = true;
        return this;
    }

    public Declaration setOrderDependence(OrderDependence dependence) {
        orderDependence = dependence;
        return this;
    }

    public Declaration markInfallible() {
        canFail = false;
        return this;
    }

    /**
     * The function compares its arguments or their elements, so their types must allow that. If it can return them, it must
     * ignore the padding of bpchar itself.
     */
    public Declaration markComparing() {
        comparesArguments = true;
        return this;
    }

    /** The function implements special syntax, and the reference leaves it out. */
    public Declaration markInternal() {
        isInternal = true;
        return this;
    }

    /** The overload extends a function of PostgreSQL, and applies only to calls that PostgreSQL's overloads do not accept. */
    public Declaration markFallback() {
        isFallback = true;
        return this;
    }

    /** The implementation uses SessionFunctions. */
    public Declaration markSessionDependent() {
        requiresCoordinator = true;
        return this;
    }

    /** Derives the result type, with its modifiers, from the coerced arguments. */
    public Declaration deriveResultType(Function<List<Expression>, DataType> rule) {
        resultTypeRule = rule;
        return this;
    }

    /** Replaces a call by the expression that newRewriter builds from the coerced arguments. */
    public Declaration rewriteCall(Function<List<Expression>, Expression> newRewriter) {
        rewriter = newRewriter;
        return this;
    }

    /** Implements the function by a kernel, which is created once per compiled call and may keep state. */
    public void bindKernel(Function<CallSite, ScalarKernel> factory) {
        kernelFactory = factory;
    }

    /** Implements the function on boxed values. */
    public void evaluateRows(RowFunction function) {
        kernelFactory = site -> new RowKernel(site, isStrict, function);
    }

    /** Implements a strict function that returns text or bytea, without boxing its result. */
    public void writeRows(TextKernel.TextFunction function) {
        kernelFactory = site -> new TextKernel(site, function);
    }

    public void bindAggregate(Function<List<DataType>, AggregateFunction> factory) {
        kind = FunctionKind.AGGREGATE;
        aggregateFactory = factory;
    }

    /** The parameters are the sort key, whether it descends, and then the direct arguments. */
    public void bindOrderedSetAggregate(Function<List<DataType>, AggregateFunction> factory) {
        kind = FunctionKind.ORDERED_SET_AGGREGATE;
        aggregateFactory = factory;
    }

    public void bindSetFunction(Function<List<DataType>, SetFunction> factory) {
        kind = FunctionKind.SET_RETURNING;
        setFunctionFactory = factory;
    }

    /** The window operator implements the function. */
    public void markWindowFunction() {
        kind = FunctionKind.WINDOW;
    }

    public String getSignature() {
        return signature;
    }

    public String getDescription() {
        return description;
    }

    public FunctionKind getKind() {
        return kind;
    }

    public boolean isStrict() {
        return isStrict;
    }

    public boolean isVolatile() {
        return isVolatile;
    }

    public boolean isClockIndependent() {
        return isClockIndependent;
    }

    public OrderDependence getOrderDependence() {
        return orderDependence;
    }

    public boolean requiresCoordinator() {
        return requiresCoordinator;
    }

    public boolean canFail() {
        return canFail;
    }

    public boolean isInternal() {
        return isInternal;
    }

    public boolean isFallback() {
        return isFallback;
    }

    public ScalarKernel createKernel(CallSite site) {
        return requireNonNull(kernelFactory, signature).apply(site);
    }

    public AggregateFunction createAggregate(List<DataType> argumentTypes) {
        return requireNonNull(aggregateFactory, signature).apply(argumentTypes);
    }

    public SetFunction createSetFunction(List<DataType> argumentTypes) {
        return requireNonNull(setFunctionFactory, signature).apply(argumentTypes);
    }

    /** Builds the call from coerced arguments. declaredType is the result type that the signature gives. */
    Expression buildCall(String name, List<Expression> coercedArguments, DataType declaredType) {
        List<Expression> arguments = coercedArguments;
        if (comparesArguments) {
            arguments.forEach(argument -> CommonTypes.rejectJsonbComparison(argument.type()));
            if (rewriter == null && !Padding.holdsPadding(declaredType)) {
                arguments = arguments.stream().map(Padding::removePadding).toList();
            }
        }
        if (rewriter != null) {
            return rewriter.apply(arguments);
        }
        DataType resultType = declaredType;
        if (resultTypeRule != null) {
            resultType = resultTypeRule.apply(arguments);
        } else if (aggregateFactory != null) {
            resultType = aggregateFactory.apply(CallSite.getTypes(arguments)).getResultType();
        } else if (setFunctionFactory != null) {
            List<DataType> types =
                    setFunctionFactory.apply(CallSite.getTypes(arguments)).getOutputTypes();
            resultType = types.size() == 1 ? types.getFirst() : DataType.ofRecord(types);
        }
        return new Call(name, arguments, resultType);
    }
}
