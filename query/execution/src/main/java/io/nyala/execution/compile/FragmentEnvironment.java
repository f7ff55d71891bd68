package io.nyala.execution.compile;

import io.nyala.execution.memory.QueryMemory;
import io.nyala.execution.pipeline.InstanceCounts;
import io.nyala.execution.pipeline.NodeStatistics;
import io.nyala.execution.scan.TableAccess;
import io.nyala.execution.spill.SpillSpace;
import io.nyala.function.EvaluationContext;
import io.nyala.plan.PlanNode;
import java.util.Map;

/** What every pipeline of one fragment on this node shares. statistics is keyed by node identity. */
public record FragmentEnvironment(
        FragmentAssignment assignment,
        TableAccess tableAccess,
        QueryMemory memory,
        SpillSpace spillSpace,
        SharedResults sharedResults,
        EvaluationContext evaluationContext,
        InstanceCounts instanceCounts,
        Map<PlanNode, NodeStatistics> statistics) {}
