package io.nyala.analyzer.context;

import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.plan.ColumnAllocator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one statement's analysis.
 *
 * @param searchPath schema names, with $user already replaced. pg_catalog is searched first unless it is listed
 * @param userName the role whose privileges are checked
 * @param preparationContext the time zone and time in which a prepared statement's literals are read, or null for
 *     those of evaluationContext
 */
public record AnalysisContext(
        MetadataSnapshot snapshot,
        List<String> searchPath,
        String userName,
        VirtualTableLookup virtualTables,
        EvaluationContext evaluationContext,
        Parameters parameters,
        ColumnAllocator columnAllocator,
        @Nullable EvaluationContext preparationContext,
        RevocationCheck revocationCheck,
        VersionLookup versionLookup,
        VolatileValues volatileValues) {
    /** For a statement that is neither prepared nor allowed to change a session, on the latest snapshot. */
    public AnalysisContext(
            MetadataSnapshot snapshot,
            List<String> searchPath,
            String userName,
            VirtualTableLookup virtualTables,
            EvaluationContext evaluationContext,
            Parameters parameters,
            ColumnAllocator columnAllocator) {
        this(
                snapshot,
                searchPath,
                userName,
                virtualTables,
                evaluationContext,
                parameters,
                columnAllocator,
                null,
                RevocationCheck.NONE,
                timeMicros -> snapshot.getHistory().findVersion(timeMicros, Long.MAX_VALUE),
                new VolatileValues(false));
    }
}
