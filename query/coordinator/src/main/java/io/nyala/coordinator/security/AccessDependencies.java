package io.nyala.coordinator.security;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Enforces the dependencies of policies and column grants on roles and on other relations, which the catalog does not track. */
public final class AccessDependencies {
    private AccessDependencies() {}

    public static void checkRoleIsUnused(MetadataSnapshot snapshot, Role role) {
        if (RowPolicy.listAllPolicies(snapshot).stream()
                        .anyMatch(policy -> policy.roleIds().contains(role.id()))
                || snapshot.getRelations().stream()
                        .flatMap(relation -> ColumnGrant.listGrants(relation).stream())
                        .anyMatch(entry -> entry.grant().granteeId() == role.id())) {
            throw new NyalaException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "role \"" + role.name()
                            + "\" cannot be dropped because a policy or a column privilege depends on it");
        }
    }

    /** Returns changes, followed by the drops of the policies whose subqueries use what they drop. That needs CASCADE. */
    public static List<? extends Change> addPolicyDrops(
            Supplier<MetadataSnapshot> snapshotSupplier, List<? extends Change> changes) {
        List<Boolean> cascades =
                changes.stream().flatMap(change -> findCascade(change).stream()).toList();
        if (cascades.isEmpty()
                || RowPolicy.listAllPolicies(snapshotSupplier.get()).isEmpty()) {
            return changes;
        }
        MetadataSnapshot before = snapshotSupplier.get();
        MetadataSnapshot after = before.withUncommitted(changes);
        List<Change> allChanges = new ArrayList<>(changes);
        for (RowPolicy policy : RowPolicy.listAllPolicies(after)) {
            if (policy.hasMissingDependency(after) && !policy.hasMissingDependency(before)) {
                if (cascades.contains(false)) {
                    throw new NyalaException(
                                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                                    "cannot drop a relation or column on which policy \"%s\" for table \"%s\" depends"
                                            .formatted(
                                                    policy.name(),
                                                    after.findRelation(policy.tableId())
                                                            .orElseThrow()
                                                            .getName()))
                            .withHint("Use DROP ... CASCADE to drop the policy too.");
                }
                allChanges.add(new Change.DropObject(policy.id()));
            }
        }
        return allChanges;
    }

    /** Returns nothing unless change can drop a relation or a column. */
    private static Optional<Boolean> findCascade(Change change) {
        return switch (change) {
            case Change.DropRelation drop -> Optional.of(drop.cascade());
            case Change.DropColumn drop -> Optional.of(drop.cascade());
            case Change.DropSchema drop -> Optional.of(drop.cascade());
            case Change.CreateSchema _,
                    Change.RenameSchema _,
                    Change.CreateTable _,
                    Change.CreateView _,
                    Change.UndropTable _,
                    Change.RenameRelation _,
                    Change.SetPrimaryKey _,
                    Change.SetExtension _,
                    Change.CreateObject _,
                    Change.ReplaceObject _,
                    Change.DropObject _,
                    Change.AddColumn _,
                    Change.RenameColumn _,
                    Change.AlterColumnType _,
                    Change.DropNotNull _,
                    Change.AccessChange _,
                    Change.FileChange _,
                    Change.Bookkeeping _,
                    Change.FingerprintedRequest _,
                    Operation _ -> Optional.empty();
        };
    }
}
