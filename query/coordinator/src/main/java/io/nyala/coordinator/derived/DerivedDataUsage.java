package io.nyala.coordinator.derived;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.optimizer.DerivedData;
import io.nyala.optimizer.Rollup;
import io.nyala.runtime.setting.SessionSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What the planning of one statement has learned about rollups and indexes. Confined to the statement's thread. */
public final class DerivedDataUsage {
    private static final int STATEMENTS_PER_RETRY = 8;

    /** Whether the statement may use a rollup for which DerivedDataService.isMissedRepeatedly holds. */
    final boolean triesMissedRollups = ThreadLocalRandom.current().nextInt(STATEMENTS_PER_RETRY) == 0;

    final Map<String, Supplier<String>> notesByPrefix = new TreeMap<>();
    final double samplingDraw = ThreadLocalRandom.current().nextDouble();
    final Map<Rollup, Double> probabilitiesByProposal = new HashMap<>();

    private final DerivedDataService service;

    public DerivedDataUsage(DerivedDataService service) {
        this.service = service;
    }

    public DerivedData openSnapshot(MetadataSnapshot snapshot, SessionSettings settings) {
        DerivedData data = new StatementDerivedData(service, snapshot, settings, this);
        return snapshot.getObjects().getObjectsById().isEmpty() && !data.acceptsProposals() ? DerivedData.NONE : data;
    }

    /** Returns the lines of EXPLAIN about index lookups and unused rollups. */
    public List<String> listNotes() {
        return notesByPrefix.entrySet().stream()
                .map(entry -> entry.getKey() + entry.getValue().get())
                .toList();
    }

    /** Call it after a plan has run. cpuNanos gives the statement's processor time, which a cached result does not add to. */
    public void sendProposals(LongSupplier cpuNanos) {
        AdvisorService advisor = probabilitiesByProposal.isEmpty() ? null : service.findAdvisor();
        if (advisor != null && cpuNanos.getAsLong() > 0) {
            probabilitiesByProposal.forEach((rollup, probability) -> advisor.sendProposal(
                    rollup, (long) ((double) cpuNanos.getAsLong() / probability / probabilitiesByProposal.size())));
        }
        probabilitiesByProposal.clear();
    }
}
