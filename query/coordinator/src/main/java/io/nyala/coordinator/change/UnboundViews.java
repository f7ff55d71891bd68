package io.nyala.coordinator.change;

import io.nyala.analyzer.context.ViewBindings;
import io.nyala.analyzer.query.GainedRowFields;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Upgrades the views that earlier releases stored as text alone or without their row fields, which a rename or a new column would break. */
public final class UnboundViews {
    private UnboundViews() {}

    /** Returns changes, preceded by those that bind the names which they change in the views that lack a record of them. */
    public static List<? extends Change> bindBeforeRenames(
            Supplier<MetadataSnapshot> snapshotSupplier, List<? extends Change> changes) {
        if (changes.stream().noneMatch(change -> isRename(change) || changesColumnNames(change))) {
            return changes;
        }
        MetadataSnapshot snapshot = snapshotSupplier.get();
        List<ViewMetadata> views = snapshot.getRelations().stream()
                .filter(ViewMetadata.class::isInstance)
                .map(ViewMetadata.class::cast)
                .toList();
        Map<Integer, ViewBindings> bindingsByViewId = new TreeMap<>();
        for (ViewMetadata view : views) {
            if (!view.hasBindings() && changes.stream().anyMatch(change -> renamesDependency(snapshot, change, view))) {
                bindingsByViewId.put(view.getId(), ViewBindings.readBindings(snapshot, view));
            }
        }
        for (Change change : changes) {
            findRelationWithChangedNames(snapshot, change).ifPresent(relation -> {
                for (ViewMetadata view : listIndirectReaders(views, relation.getId())) {
                    if (change instanceof Change.AddColumn && !GainedRowFields.mayExpandRows(view, snapshot)) {
                        continue;
                    }
                    ViewBindings bindings = Objects.requireNonNullElseGet(
                            bindingsByViewId.get(view.getId()), () -> ViewBindings.readBindings(snapshot, view));
                    ViewBindings newBindings = bindings.addRowRelation(relation);
                    if (!newBindings.rowRelations().equals(bindings.rowRelations())) {
                        bindingsByViewId.put(view.getId(), newBindings);
                    }
                }
            });
        }
        List<Change> allChanges = new ArrayList<>();
        bindingsByViewId.forEach((viewId, bindings) -> allChanges.add(new Change.SetExtension(
                viewId,
                Extension.VIEW_RESOLVED_QUERY.getTag(),
                bindings.toBytes(),
                snapshot.findRelation(viewId).orElseThrow().getExtensions().getValue(Extension.VIEW_RESOLVED_QUERY))));
        allChanges.addAll(changes);
        return allChanges;
    }

    private static Optional<Relation> findRelationWithChangedNames(MetadataSnapshot snapshot, Change change) {
        return changesColumnNames(change) ? snapshot.findRelation(ChangeTargets.getObjectId(change)) : Optional.empty();
    }

    private static boolean changesColumnNames(Change change) {
        return change instanceof Change.RenameColumn
                || change instanceof Change.DropColumn
                || change instanceof Change.AddColumn;
    }

    /** Returns the views that read relationId through another view, which may return its whole row. */
    private static Set<ViewMetadata> listIndirectReaders(List<ViewMetadata> views, int relationId) {
        Set<ViewMetadata> readers = Collections.newSetFromMap(new IdentityHashMap<>());
        List<ViewMetadata> newReaders = listReaders(views, Set.of(relationId));
        while (!newReaders.isEmpty()) {
            newReaders = listReaders(
                    views, newReaders.stream().map(ViewMetadata::getId).collect(Collectors.toSet()));
            newReaders.removeIf(readers::contains);
            readers.addAll(newReaders);
        }
        return readers;
    }

    private static List<ViewMetadata> listReaders(List<ViewMetadata> views, Set<Integer> relationIds) {
        return views.stream()
                .filter(view -> view.getDefinition().dependencies().stream()
                        .anyMatch(dependency -> relationIds.contains(dependency.relationId())))
                .collect(Collectors.toCollection(ArrayList::new));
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
