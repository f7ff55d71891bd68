package io.nyala.storage.repair;

import io.nyala.health.MembershipView;
import io.nyala.metadata.Change;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.RestoredState;
import java.util.List;
import java.util.Optional;

/**
 * A change of the members of a replica set.
 *
 * @param workerNames the set's workers after the move
 * @param split is present if the set is too large to move. It replaces the move, and the next plan moves the new set.
 * @param laterBytes what further moves of balancing will give to the target
 */
record Move(ReplicaSet set, List<String> workerNames, Optional<Change.SplitReplicaSet> split, long laterBytes) {
    Move(ReplicaSet set, List<String> workerNames) {
        this(set, workerNames, Optional.empty(), 0);
    }

    List<String> getAddedNames() {
        return workerNames.stream()
                .filter(name -> !set.workerNames().contains(name))
                .toList();
    }

    /** Returns the workers that must verify the files: the new members, and if the set shrinks or is restored all that run. */
    List<String> listTargetNames(MembershipView view) {
        boolean includesAll = workerNames.size() < set.workerNames().size() || RestoredState.needsBackup(set);
        return workerNames.stream()
                .filter(name -> !set.workerNames().contains(name) || (includesAll && view.isAlive(name)))
                .toList();
    }

    String describeChange() {
        return "from %s to %s".formatted(String.join(", ", set.workerNames()), String.join(", ", workerNames));
    }
}
