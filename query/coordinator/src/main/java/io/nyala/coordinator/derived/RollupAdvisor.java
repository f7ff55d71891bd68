package io.nyala.coordinator.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.common.MonotonicClock;
import io.nyala.execution.cache.CacheKeyBuilder;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.RollupProposal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Decides which automatic rollups the cluster has. It does no I/O. Thread-safe. */
final class RollupAdvisor {
    static final int MIN_PROPOSAL_COUNT = 5;
    static final Duration MIN_CPU_TIME = Duration.ofSeconds(1);
    static final int MAX_ROLLUPS_PER_TABLE = 16;

    private static final int MAX_ROLLUP_COUNT = 500;
    private static final int MAX_PROPOSAL_BYTES = 4 << 20;
    private static final Duration PROPOSAL_TIMEOUT = Duration.ofHours(25);
    private static final int NAME_BYTES = 5;

    private final MonotonicClock clock;
    private final Cache<ByteString, Demand> demandsByDefinition;
    /** The definitions of rollups that were dropped because they skipped most files. */
    private final Cache<ByteString, Boolean> rejectedDefinitions;

    private final Map<Integer, Activity> activitiesByObjectId = new ConcurrentHashMap<>();

    private record Demand(int proposalCount, long cpuNanos) {}

    /** @param sinceNanos when this advisor first saw lastUseMicros */
    private record Activity(long lastUseMicros, long sinceNanos) {}

    RollupAdvisor(MonotonicClock clock) {
        this.clock = clock;
        demandsByDefinition = Caffeine.newBuilder()
                .maximumWeight(MAX_PROPOSAL_BYTES)
                .weigher((ByteString definition, Demand _) -> definition.size())
                .expireAfterWrite(PROPOSAL_TIMEOUT)
                .ticker(clock::getNanos)
                .executor(Runnable::run)
                .build();
        rejectedDefinitions = Caffeine.newBuilder()
                .maximumWeight(MAX_PROPOSAL_BYTES)
                .weigher((ByteString definition, Boolean _) -> definition.size())
                .expireAfterWrite(RequestedSources.IDLE_TIMEOUT)
                .ticker(clock::getNanos)
                .executor(Runnable::run)
                .build();
    }

    static String getName(RollupProposal proposal) {
        return "automatic_"
                + HexFormat.of()
                        .formatHex(
                                new CacheKeyBuilder()
                                        .addValue(proposal.getDefinition())
                                        .buildKey()
                                        .toByteArray(),
                                0,
                                NAME_BYTES);
    }

    /** Returns whether to create the rollup now. Its count then starts again, so a failed creation is repeated. */
    boolean recordProposal(RollupProposal proposal, MetadataSnapshot snapshot) {
        Demand demand = demandsByDefinition
                .asMap()
                .merge(
                        proposal.getDefinition(),
                        new Demand(1, proposal.getCpuNanos()),
                        (previous, added) ->
                                new Demand(previous.proposalCount + 1, previous.cpuNanos + added.cpuNanos));
        if (demand.proposalCount < MIN_PROPOSAL_COUNT
                || demand.cpuNanos < MIN_CPU_TIME.toNanos()
                || !demandsByDefinition.asMap().remove(proposal.getDefinition(), demand)) {
            return false;
        }
        List<CatalogObject> rollups = listRollups(snapshot);
        return isValid(snapshot, proposal.getTableId(), proposal.getDefinition())
                && rejectedDefinitions.getIfPresent(proposal.getDefinition()) == null
                && rollups.size() < MAX_ROLLUP_COUNT
                && rollups.stream()
                                .filter(rollup -> rollup.parentId() == proposal.getTableId())
                                .count()
                        < MAX_ROLLUPS_PER_TABLE
                && rollups.stream().noneMatch(rollup -> rollup.definition().equals(proposal.getDefinition()));
    }

    /** Returns those that are invalid, that skip most of their files, or whose last use has not advanced for the idle timeout. */
    List<CatalogObject> findObsoleteRollups(
            MetadataSnapshot snapshot, Function<CatalogObject, DerivedStatus> statusFinder) {
        long nowNanos = clock.getNanos();
        activitiesByObjectId
                .keySet()
                .retainAll(snapshot.getObjects().getObjectsById().keySet());
        List<CatalogObject> obsoleteRollups = new ArrayList<>();
        for (CatalogObject rollup : listRollups(snapshot)) {
            DerivedStatus status = statusFinder.apply(rollup);
            boolean isIneffective = 2 * status.getSkippedFileCount() > status.getFileCount();
            if (isIneffective) {
                rejectedDefinitions.put(rollup.definition(), true);
            }
            Activity activity = activitiesByObjectId.merge(
                    rollup.id(),
                    new Activity(status.getLastUseMicros(), nowNanos),
                    (previous, current) -> current.lastUseMicros > previous.lastUseMicros ? current : previous);
            if (isIneffective
                    || nowNanos - activity.sinceNanos > RequestedSources.IDLE_TIMEOUT.toNanos()
                    || !isValid(snapshot, rollup.parentId(), rollup.definition())) {
                obsoleteRollups.add(rollup);
            }
        }
        return obsoleteRollups;
    }

    static List<CatalogObject> listRollups(MetadataSnapshot snapshot) {
        return snapshot.getObjects().getObjectsById().values().stream()
                .filter(AutomaticRollups::isAutomatic)
                .toList();
    }

    private static boolean isValid(MetadataSnapshot snapshot, int tableId, ByteString definition) {
        return snapshot.findTable(tableId).isPresent() && AutomaticRollups.findDefinition(definition, snapshot) != null;
    }
}
