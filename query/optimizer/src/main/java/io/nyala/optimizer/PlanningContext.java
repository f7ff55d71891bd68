package io.nyala.optimizer;

import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.plan.ColumnAllocator;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The inputs of planning other than the plan.
 *
 * @param snapshot the snapshot that the analyzer used
 * @param columnAllocator the allocator that the analyzer used
 * @param workerCount the number of live workers
 * @param nodeMemoryBytes the memory that one query may use on one node
 * @param disabledRules empty by default; EnumSet.allOf gives the reference plan of differential tests
 * @param guessableColumnFinder returns for a table id the columns whose statistics would show whether a written value repeats a hidden one
 */
public record PlanningContext(
        MetadataSnapshot snapshot,
        EvaluationContext evaluationContext,
        ColumnAllocator columnAllocator,
        int workerCount,
        long nodeMemoryBytes,

        Set<OptionalRule> disabledRules,
        DerivedData derivedData,
        IntFunction<Set<Integer>> guessableColumnFinder) {
    public PlanningContext(
            MetadataSnapshot snapshot,
            EvaluationContext evaluationContext,
            ColumnAllocator columnAllocator,
            int workerCount,
            long nodeMemoryBytes,
            Set<OptionalRule> disabledRules) {
        this(
                snapshot,
                evaluationContext,
                columnAllocator,
                workerCount,
                nodeMemoryBytes,
                disabledRules,
                DerivedData.NONE,
                _ -> Set.of());
    }

    public PlanningContext withAllocator(ColumnAllocator allocator) {
        return new PlanningContext(
                snapshot,
                evaluationContext,
                allocator,
                workerCount,
                nodeMemoryBytes,
                disabledRules,
                derivedData,
                guessableColumnFinder);
    }

    public PlanningContext withoutRule(OptionalRule rule) {
        Set<OptionalRule> rules = EnumSet.of(rule);
        rules.addAll(disabledRules);
        return new PlanningContext(
                snapshot,
                evaluationContext,
                columnAllocator,
                workerCount,
                nodeMemoryBytes,
                rules,
                derivedData,
                guessableColumnFinder);
    }

    public PlanningContext withoutRollups() {
        return derivedData == DerivedData.NONE
                ? this
                : new PlanningContext(
                        snapshot,
                        evaluationContext,
                        columnAllocator,
                        workerCount,
                        nodeMemoryBytes,
                        disabledRules,
                        derivedData.withoutRollups(),
                        guessableColumnFinder);
    }

    /** Whether to apply a valid rewrite for which the estimates say isBeneficial. */
    public boolean acceptsRewrite(boolean isBeneficial) {
        return isBeneficial || !isEnabled(OptionalRule.CHECK_BENEFITS);
    }

    /** Throws if the statement has been cancelled or has timed out. A loop whose length the query decides must call it. */
    public void checkCancellation() {
        evaluationContext.monitor().checkCancellation();
    }

    public boolean isEnabled(OptionalRule rule) {
        return !disabledRules.contains(rule);
    }
}
