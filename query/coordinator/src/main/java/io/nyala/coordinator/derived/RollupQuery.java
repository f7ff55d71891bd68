package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.runtime.cache.Cacheability;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;

/**
 * The definition of a rollup in the catalog. Like that of a view it is a text with bindings, so it follows renames and type changes.
 *
 * @param bindings encoded ViewBindings
 */
public record RollupQuery(String text, List<String> searchPath, ByteString bindings, ZoneId zone) {
    private static final int FORMAT_VERSION = 1;

    public static RollupQuery decodeQuery(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        int version = reader.readInt();
        if (version != FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the rollup has format version %d, and this release reads version %d"
                            .formatted(version, FORMAT_VERSION));
        }
        return new RollupQuery(
                reader.readString(), reader.readStrings(), reader.readBytes(), ZoneId.of(reader.readString()));
    }

    public ByteString encodeQuery() {
        return new BinaryWriter()
                .writeFields(FORMAT_VERSION, text, searchPath, bindings, zone.getId())
                .toBytes();
    }

    public ViewMetadata toView(TableMetadata table) {
        ViewDefinition view = new ViewDefinition(
                text,
                List.of(),
                searchPath,
                List.of(),
                Extensions.EMPTY.withValue(Extension.VIEW_RESOLVED_QUERY, bindings));
        return new ViewMetadata(table.getHeader(), view);
    }

    /** Throws unless a rollup can store the result of this query. */
    public RollupDefinition deriveDefinition(MetadataSnapshot snapshot, TableMetadata table) {
        EvaluationContext context = new EvaluationContext(zone, 0, 0, SessionFunctions.UNAVAILABLE);
        ColumnAllocator allocator = new ColumnAllocator();
        PlanNode root = new Analyzer(new AnalysisContext(
                        snapshot, searchPath, "", (_, _) -> null, context, Parameters.NONE, allocator))
                .planUncheckedView(toView(table));
        if (!Cacheability.isRepeatable(root)) {
            throw new NyalaException(
                            SqlState.INVALID_OBJECT_DEFINITION,
                            "the query of a rollup must not depend on the clock, the session or a volatile function")
                    .withHint("That includes a conversion of text to a date or time, since the text may be 'today'.");
        }
        RollupDefinition definition = QueryPlanner.defineRollup(
                root, new PlanningContext(snapshot, context, allocator, 1, Long.MAX_VALUE, Set.of()));
        if (definition.source().tableId() != table.getId()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the query of a rollup must aggregate its first table, \"" + table.getName() + "\"");
        }
        return definition;
    }
}
