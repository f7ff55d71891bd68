package io.nyala.function.registry;

import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.EvaluationContext;
import io.nyala.vector.FlatVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The variants of any aggregate that return its states, or take them as arguments. Rollups are built and read with them. */
public final class StateAggregates {
    /** Increase it when any aggregate changes the encoding or the meaning of its states. Stored states are then rebuilt. */
    public static final int STATE_FORMAT_VERSION = 1;

    private static final String STATES_PREFIX = "$states:";
    private static final String MERGE_PREFIX = "$merge";
    private static final char SEPARATOR = ':';

    private StateAggregates() {}

    /** Names the aggregate that has the arguments of baseName, and returns a record of its states. */
    public static String getStatesName(String baseName) {
        return STATES_PREFIX + baseName;
    }

    /**
     * Names the aggregate that merges states of baseName. Its first argumentCount arguments supply only the argument types of
     * baseName, and the others are the states.
     */
    public static String getMergeName(String baseName, int argumentCount) {
        return MERGE_PREFIX + argumentCount + SEPARATOR + baseName;
    }

    /** Returns name itself unless it names a variant. */
    public static String getBaseName(String name) {
        return name.substring(name.indexOf(SEPARATOR) + 1);
    }

    /** Returns the index of the first argument that is a state, or -1 unless name is a result of getMergeName. */
    public static int findFirstState(String name) {
        return name.startsWith(MERGE_PREFIX)
                ? Integer.parseInt(name, MERGE_PREFIX.length(), name.indexOf(SEPARATOR), 10)
                : -1;
    }

    /** Returns the implementation of any aggregate or variant. */
    static AggregateFunction createFunction(String name, List<DataType> argumentTypes) {
        int argumentCount = findFirstState(name);
        if (argumentCount >= 0) {
            return new MergeFunction(
                    createFunction(getBaseName(name), argumentTypes.subList(0, argumentCount)), argumentCount);
        }
        return name.startsWith(STATES_PREFIX)
                ? new StatesFunction(createFunction(getBaseName(name), argumentTypes))
                : FunctionCatalog.getDeclaration(name, argumentTypes).createAggregate(argumentTypes);
    }

    private record MergeFunction(AggregateFunction base, int argumentCount) implements AggregateFunction {
        @Override
        public DataType getResultType() {
            return base.getResultType();
        }

        @Override
        public List<DataType> getStateTypes() {
            return base.getStateTypes();
        }

        @Override
        public Accumulator createAccumulator(EvaluationContext context) {
            return new ForwardingAccumulator(base.createAccumulator(context)) {
                @Override
                public void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount) {
                    mergeStates(groupIds, groupCount, convertToStates(arguments, rowCount), rowCount);
                }

                @Override
                public Vector[] convertToStates(Vector[] arguments, int rowCount) {
                    return Arrays.copyOfRange(arguments, argumentCount, arguments.length);
                }
            };
        }
    }

    private record StatesFunction(AggregateFunction base) implements AggregateFunction {
        @Override
        public DataType getResultType() {
            return DataType.ofRecord(base.getStateTypes());
        }

        @Override
        public List<DataType> getStateTypes() {
            return base.getStateTypes();
        }

        @Override
        public Accumulator createAccumulator(EvaluationContext context) {
            return new ForwardingAccumulator(base.createAccumulator(context)) {
                @Override
                public Vector getResults(int firstGroup, int groupCount) {
                    return new StructVector(
                            Arrays.stream(getStates(firstGroup, groupCount))
                                    .map(Vector::toFlat)
                                    .toArray(FlatVector[]::new),
                            null,
                            groupCount);
                }
            };
        }
    }

    private static class ForwardingAccumulator implements Accumulator {
        private final Accumulator base;

        ForwardingAccumulator(Accumulator base) {
            this.base = base;
        }

        @Override
        public void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount) {
            base.addRows(groupIds, groupCount, arguments, rowCount);
        }

        @Override
        public void mergeStates(int @Nullable [] groupIds, int groupCount, Vector[] states, int rowCount) {
            base.mergeStates(groupIds, groupCount, states, rowCount);
        }

        @Override
        public Vector[] getStates(int firstGroup, int groupCount) {
            return base.getStates(firstGroup, groupCount);
        }

        @Override
        public Vector getResults(int firstGroup, int groupCount) {
            return base.getResults(firstGroup, groupCount);
        }

        @Override
        public long getRetainedBytes() {
            return base.getRetainedBytes();
        }
    }
}
