package io.nyala.worker;

import io.nyala.execution.QueryHandle;
import io.nyala.execution.compile.FragmentAssignment;
import java.util.List;

/** Runs fragments on this worker. ExecutionEngine does so in the product, and a model in the simulation. */
@FunctionalInterface
public interface FragmentExecutor {
    /** Returns at once. Errors arrive through the handle. */
    QueryHandle startFragments(List<FragmentAssignment> fragments, NodeAssignment assignment);
}
