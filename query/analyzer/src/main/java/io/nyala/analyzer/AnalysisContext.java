package io.nyala.analyzer;

import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.plan.ColumnAllocator;
import java.util.List;

/**
 * The inputs of one statement's analysis.
 *
 * @param searchPath schema names, with $user already replaced. pg_catalog is searched first unless it is listed
 * @param userName the role whose privileges are checked
 */
public record AnalysisContext(
        MetadataSnapshot snapshot,
        List<String> searchPath,
        String userName,
        VirtualTableLookup virtualTables,
        EvaluationContext evaluationContext,
        Parameters parameters,
        ColumnAllocator columnAllocator) {}
