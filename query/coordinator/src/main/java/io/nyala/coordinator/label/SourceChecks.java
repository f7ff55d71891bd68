package io.nyala.coordinator.label;

import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.coordinator.label.WriteStatement.Kind;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.state.LoadLabels;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Keeps a load label from skipping a transaction that has the statements of an earlier one, but other source rows. */
final class SourceChecks {
    private SourceChecks() {}

    /**
     * Returns the changes that must precede labels in the commit.
     *
     * @param statements all of the transaction
     * @param needsSourceDigests whether the rows that a statement writes are left out of labels
     */
    static List<Change.RecordLabel> createChecks(
            List<WriteStatement> statements,
            Predicate<WriteStatement> needsSourceDigests,
            Collection<Change.RecordLabel> labels,
            MetadataSnapshot snapshot) {
        Set<Integer> excludedIds = findTargetIds(statements);
        List<Long> digests = new ArrayList<>();
        boolean hasEffect = false;
        for (WriteStatement statement : statements) {
            if (needsSourceDigests.test(statement)) {
                List<Long> statementDigests = statement.sourceDigests.stream()
                        .filter(digest -> !excludedIds.contains(digest.relationId()))
                        .map(SourceQuery.Digest::value)
                        .toList();
                digests.addAll(statementDigests);
                hasEffect |= !statementDigests.isEmpty() && changesRows(statement);
            }
            if (statement.kind != Kind.ROW_CHANGE
                    && !statement.targetHadRows
                    && statement.readTableIds.stream().anyMatch(excludedIds::contains)) {
                statement.changes.forEach(change -> excludedIds.add(ChangeTargets.getObjectId(change)));
            }
        }
        // The first execution may have consumed the source rows. Skipping what has no effect hides nothing.
        if (digests.isEmpty()
                || (!hasEffect
                        && labels.stream().anyMatch(label -> snapshot.hasLabel(label.tableId(), label.label())))) {
            return List.of();
        }
        long digest = ContentDigest.hashFields(digests);
        return labels.stream()
                .map(label -> LoadLabels.createSourceCheck(label, digest))
                .toList();
    }

    /** Returns the permanent tables in which a repetition finds the rows that the first execution has written or left. */
    private static Set<Integer> findTargetIds(List<WriteStatement> statements) {
        Set<Integer> tableIds = new HashSet<>();
        for (WriteStatement statement : statements) {
            if (statement.rowTableId != 0 && !statement.isTemporary()) {
                tableIds.add(statement.rowTableId);
            }
            for (Change change : statement.changes) {
                if (change instanceof Change.DropRelation
                        || (change instanceof Change.DropPartitions drop
                                && drop.conditions().isEmpty())) {
                    tableIds.remove(ChangeTargets.getObjectId(change));
                }
            }
        }
        return tableIds;
    }

    private static boolean changesRows(WriteStatement statement) {
        return statement.changes.stream()
                .anyMatch(change -> change instanceof Change.AddFiles
                        || change instanceof Change.Deletion
                        || change instanceof Change.OverwritePartitions
                        || change instanceof Change.DropPartitions);
    }
}
