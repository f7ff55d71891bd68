package io.nyala.coordinator.attempt;

import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.optimizer.PlannedQuery;

/** A planned statement with the snapshot that it was planned on, which all its attempts share. */
public record QueryRequest(
        PlannedQuery query, MetadataSnapshot snapshot, EvaluationContext context, RunOptions options) {}
