package io.nyala.coordinator.session;

import com.google.protobuf.ByteString;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Upgrades the views that earlier releases stored as text alone, which a rename of their dependencies would break. */
final class UnboundViews {
    private UnboundViews() {}

    /** Returns changes, preceded by those that bind the unbound views whose dependencies they rename. */
    static List<? extends Change> bindBeforeRenames(
            Supplier<MetadataSnapshot> snapshotSupplier, List<? extends Change> changes) {
        if (changes.stream().noneMatch(UnboundViews::isRename)) {
            return changes;
        }
        MetadataSnapshot snapshot = snapshotSupplier.get();
        List<Change> allChanges = new ArrayList<>();
        for (Relation relation : snapshot.getRelations()) {
            if (relation instanceof ViewMetadata view
                    && !view.hasBindings()
                    && changes.stream().anyMatch(change -> renamesDependency(snapshot, change, view))) {
                allChanges.add(new Change.SetExtension(
                        view.getId(),
                        Extension.VIEW_RESOLVED_QUERY.getTag(),
                        ViewBindings.readBindings(snapshot, view).toBytes(),
                        ByteString.EMPTY));
            }
        }
        allChanges.addAll(changes);
        return allChanges;
    }

    private static boolean isRename(Change change) {
        return switch (change) {
            case Change.RenameRelation _, Change.RenameColumn _, Change.RenameSchema _ -> true;
            case Change.CreateSchema _,
                    Change.DropSchema _,
                    Change.CreateTable _,
                    Change.CreateView _,
                    Change.DropRelation _,
                    Change.UndropTable _,
                    Change.SetPrimaryKey _,
                    Change.SetExtension _,
                    Change.CreateObject _,
                    Change.ReplaceObject _,
                    Change.DropObject _,
                    Change.AddColumn _,
                    Change.DropColumn _,
                    Change.AlterColumnType _,
                    Change.DropNotNull _,
                    Change.AccessChange _,
                    Change.FileChange _,
                    Change.Bookkeeping _,
                    Change.FingerprintedRequest _,
                    Operation _ -> false;
        };
    }

    private static boolean renamesDependency(MetadataSnapshot snapshot, Change change, ViewMetadata view) {
        return isRename(change)
                && view.getDefinition().dependencies().stream()
                        .flatMap(dependency -> snapshot.findRelation(dependency.relationId()).stream())
                        .anyMatch(relation -> ChangeTargets.getObjectId(change)
                                == (change instanceof Change.RenameSchema ? relation.getSchemaId() : relation.getId()));
    }
}
