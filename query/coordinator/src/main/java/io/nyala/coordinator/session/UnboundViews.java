package io.nyala.coordinator.session;

import com.google.protobuf.ByteString;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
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
        return change instanceof Change.RenameRelation
                || change instanceof Change.RenameColumn
                || change instanceof Change.RenameSchema;
    }

    private static boolean renamesDependency(MetadataSnapshot snapshot, Change change, ViewMetadata view) {
        return view.getDefinition().dependencies().stream()
                .flatMap(dependency -> snapshot.findRelation(dependency.relationId()).stream())
                .anyMatch(relation -> switch (change) {
                    case Change.RenameRelation rename -> rename.relationId() == relation.getId();
                    case Change.RenameColumn rename -> rename.tableId() == relation.getId();
                    case Change.RenameSchema rename -> rename.schemaId() == relation.getSchemaId();
                    default -> false;
                });
    }
}
