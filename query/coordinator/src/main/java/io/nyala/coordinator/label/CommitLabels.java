package io.nyala.coordinator.label;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.state.LoadLabels;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The load labels of one commit, and the effects that must stand if they make the catalog skip it. See journal/load-label-effects.md. */
public final class CommitLabels {
    private final List<Change.RecordLabel> labels;
    private final MetadataSnapshot result;
    private final Map<String, Effect> effectsByDescription = new TreeMap<>();

    /** The permanent tables whose rows the transaction changes, by their names in result. */
    private final Set<ObjectName> rowTableNames = new LinkedHashSet<>();

    private final boolean writesOnlyRows;

    /** @param result base with the changes of statements */
    CommitLabels(
            List<Change.RecordLabel> labels,
            List<WriteStatement> statements,
            MetadataSnapshot base,
            MetadataSnapshot result) {
        this.labels = labels;
        this.result = result;
        writesOnlyRows =
                statements.stream().allMatch(statement -> statement.rowTableId != 0 || statement.isTemporary());
        for (WriteStatement statement : labels.isEmpty() ? List.<WriteStatement>of() : statements) {
            ObjectName.findName(result, statement.rowTableId).ifPresent(rowTableNames::add);
            for (Change change : statement.changes) {
                Effect.listEffects(change, base, result)
                        .forEach(effect -> effectsByDescription.put(effect.description(), effect));
                if (change instanceof Change.DropPartitions drop) {
                    ObjectName.findName(result, drop.tableId()).ifPresent(rowTableNames::add);
                }
            }
        }
    }

    /** Returns the labels, and the markers that record the generated values which the transaction assigns. */
    public List<Change> listChanges() {
        List<Change.RecordLabel> skippingLabels = streamSkippingLabels().toList();
        List<Long> valueDigests = Stream.concat(
                        effectsByDescription.values().stream().filter(Effect::isGenerated),
                        rowTableNames.stream()
                                .filter(name -> !hasTableLabel(skippingLabels, name, result))
                                .map(Effect::ofName))
                .map(effect -> effect.hashValue(result))
                .toList();
        List<Change> changes = new ArrayList<>(labels);
        if (!valueDigests.isEmpty() || !writesOnlyRows) {
            changes.addAll(LoadLabels.createEffectMarkers(
                    skippingLabels, ContentDigest.hashFields(valueDigests), valueDigests));
        }
        return changes;
    }

    /**
     * Throws 42710 unless the skipped transaction's effects stand: each property has the value that this execution assigns or the
     * first one generated, and each name of a table whose rows it changes denotes the table of the first one.
     *
     * @param current includes the first execution
     */
    public void checkEffectsStand(MetadataSnapshot current) {
        List<Change.RecordLabel> recordedLabels = streamSkippingLabels()
                .filter(label -> current.hasLabel(label.tableId(), label.label()))
                .toList();
        Change.RecordLabel label = recordedLabels.getFirst();
        OptionalLong effectsKey = LoadLabels.findEffectsKey(current, label);
        Predicate<Effect> hasFirstValue = effect -> effect.isGenerated()
                && effectsKey.isPresent()
                && LoadLabels.hasEffectMarker(current, effectsKey.getAsLong(), effect.hashValue(current));
        for (Effect effect : effectsByDescription.values()) {
            if (effect.hashValue(current) != effect.hashValue(result) && !hasFirstValue.test(effect)) {
                throw LoadLabels.createEffectConflict(label, effect.description());
            }
        }
        for (ObjectName name : rowTableNames) {
            // Releases up to 6e1d1183 recorded no effects, but marked each table for has_load_label.
            boolean hasEarlierMarker = effectsKey.isEmpty()
                    && name.findId(current)
                            .filter(tableId ->
                                    LoadLabels.hasLabelOrMarker(current, tableId, LoadLabels.getUserLabel(label)))
                            .isPresent();
            if (!hasTableLabel(recordedLabels, name, current)
                    && !hasFirstValue.test(Effect.ofName(name))
                    && !hasEarlierMarker) {
                throw LoadLabels.createEffectConflict(label, name.formatName());
            }
        }
    }

    Stream<Change.RecordLabel> streamSkippingLabels() {
        return labels.stream().filter(LoadLabels::canSkipCommit);
    }

    private static boolean hasTableLabel(List<Change.RecordLabel> labels, ObjectName name, MetadataSnapshot snapshot) {
        return name.findId(snapshot)
                .filter(tableId -> labels.stream().anyMatch(label -> label.tableId() == tableId))
                .isPresent();
    }
}
