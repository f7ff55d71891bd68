package io.nyala.coordinator.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.common.NyalaException;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.Rollup;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.rollup.RollupDefinition;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives the rollups of a snapshot from their catalog objects, and caches them. Thread-safe. */
public final class RollupCatalog {
    private static final int MAX_CACHED_COUNT = 2000;

    private final Cache<Key, CachedDerivation> derivations = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_COUNT)
            .executor(Runnable::run)
            .build();

    private record Key(CatalogObject object, List<Column> columns) {}

    /** @param rollup null if the query has become invalid, for the reason in error */
    public record Derivation(@Nullable Rollup rollup, String error) {}

    /** The Key does not cover a second table, so a failure holds only for its snapshot. That of a transaction has no version of its own. */
    private record CachedDerivation(Derivation derivation, WeakReference<MetadataSnapshot> source) {
        boolean isValid(MetadataSnapshot snapshot) {
            if (derivation.rollup == null) {
                return source.refersTo(snapshot);
            }
            JoinedScan joined = derivation.rollup.definition().joined();
            return joined == null || AutomaticRollups.hasColumns(joined.scan(), snapshot);
        }
    }

    /** Returns the valid rollups of a table. */
    List<Rollup> listRollups(MetadataSnapshot snapshot, int tableId, Predicate<CatalogObject> isIncluded) {
        List<Rollup> rollups = new ArrayList<>();
        for (CatalogObject object : snapshot.getObjects().listChildren(tableId)) {
            Rollup rollup = object.kind() == ObjectKind.ROLLUP && isIncluded.test(object)
                    ? deriveRollup(snapshot, object).rollup
                    : null;
            if (rollup != null) {
                rollups.add(rollup);
            }
        }
        return rollups;
    }

    public Derivation deriveRollup(MetadataSnapshot snapshot, CatalogObject object) {
        TableMetadata table = snapshot.findTable(object.parentId()).orElseThrow();
        Key key = new Key(object, table.getColumns());
        CachedDerivation cached = derivations.getIfPresent(key);
        if (cached == null || !cached.isValid(snapshot)) {
            cached = new CachedDerivation(computeDerivation(snapshot, object, table), new WeakReference<>(snapshot));
            derivations.put(key, cached);
        }
        return cached.derivation;
    }

    private static Derivation computeDerivation(MetadataSnapshot snapshot, CatalogObject object, TableMetadata table) {
        if (AutomaticRollups.isAutomatic(object)) {
            RollupDefinition definition = AutomaticRollups.findDefinition(object.definition(), snapshot);
            return definition == null
                    ? new Derivation(null, "a column or the release has changed")
                    : new Derivation(new Rollup(object.name(), definition), "");
        }
        try {
            return new Derivation(
                    new Rollup(
                            object.name(),
                            RollupQuery.decodeQuery(object.definition()).deriveDefinition(snapshot, table)),
                    "");
        } catch (RuntimeException | StackOverflowError e) {
            return new Derivation(null, NyalaException.from(e).getMessage());
        }
    }
}
