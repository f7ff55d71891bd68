package io.nyala.coordinator.label;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.state.LoadLabels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Recognizes the repetition of a labelled transaction under another search path, by the schemas of its targets. See
 * journal/bugs/commit-57-search-path-repeats-swap.md and journal/bugs/commit-58-conditional-swap-under-longer-path.md.
 *
 * @param statements all of the transaction
 * @param clusterLabels the load labels that the transaction records for the cluster
 * @param scriptDigest covers the statements, without the search path
 */
record SchemaKeys(List<WriteStatement> statements, List<String> clusterLabels, long scriptDigest) {
    private static final String CHANGED = "changed";
    private static final String SEARCHED = "searched";
    private static final String RENAMED = "renamed";

    /**
     * Returns the schemas of each statement for a digest, by the schemas for its key. Of two executions, one may skip a
     * relation that the other finds: in the first schema, beside the changed relations, or in any other.
     */
    Map<Set<String>, Function<WriteStatement, Set<String>>> findSchemaGetters() {
        Function<WriteStatement, Set<String>> targets = statement -> statement.targetSchemaNames;
        Function<WriteStatement, Set<String>> changed = statement -> statement.changedSchemaNames;
        Function<WriteStatement, Set<String>> searched = statement -> statement.searchedSchemaNames;
        Set<String> changedNames = collectSchemaNames(changed);
        Set<String> certainNames = collectCertainNames();
        Map<Set<String>, Function<WriteStatement, Set<String>>> gettersByNames = new LinkedHashMap<>();
        gettersByNames.put(collectSchemaNames(targets), targets);
        if (!changedNames.isEmpty()) {
            gettersByNames.putIfAbsent(changedNames, changed);
        }
        if (certainNames.isEmpty()) {
            gettersByNames.putIfAbsent(collectSchemaNames(searched), searched);
        }
        return gettersByNames;
    }

    /**
     * Two executions of statements with IF EXISTS need not share a key, so this adds a marker for each schema to labels. It
     * throws 42710 if snapshot has none of labels, but markers show an earlier execution on the same targets. Markers cannot
     * prove a repetition, so they never skip a transaction.
     */
    void addMarkers(Set<Change.RecordLabel> labels, MetadataSnapshot snapshot) {
        Set<String> changedNames = collectSchemaNames(statement -> statement.changedSchemaNames);
        // No job renames the same shared schema, relation or column once per schema, and a second swap would undo the
        // first.
        Set<String> renamedNames = collectSchemaNames(SchemaKeys::findRenamedSchemas);
        if ((changedNames.isEmpty() && renamedNames.isEmpty())
                || statements.stream().noneMatch(statement -> statement.isConditional)
                || labels.stream().anyMatch(label -> isRecorded(snapshot, label))) {
            return;
        }
        Set<String> searchedNames = collectSchemaNames(statement -> statement.searchedSchemaNames);
        // A job that runs one script on several schemas puts the current one first, before those that it shares.
        Optional<String> leadingName = statements.stream()
                .flatMap(statement -> statement.searchPath.stream())
                .filter(changedNames::contains)
                .findFirst();
        long key = ContentDigest.hashFields(scriptDigest, collectCertainNames());
        for (String label : new TreeSet<>(clusterLabels)) {
            Predicate<String> wasChanged = name -> isRecorded(snapshot, createMarker(label, key, CHANGED, name));
            Predicate<String> wasSearched = name -> isRecorded(snapshot, createMarker(label, key, SEARCHED, name));
            if (leadingName.filter(wasChanged).isPresent()
                    || renamedNames.stream()
                            .anyMatch(name -> isRecorded(snapshot, createMarker(label, key, RENAMED, name)))
                    || (changedNames.stream().anyMatch(wasChanged)
                            && changedNames.stream().allMatch(wasSearched))) {
                throw LoadLabels.createConflict(label, " with these statements under another search_path");
            }
            changedNames.forEach(name -> labels.add(createMarker(label, key, CHANGED, name)));
            searchedNames.forEach(name -> labels.add(createMarker(label, key, SEARCHED, name)));
            renamedNames.forEach(name -> labels.add(createMarker(label, key, RENAMED, name)));
        }
    }

    /** Returns the new name of a schema that statement renames, or the schemas in which it renames a relation or column. */
    private static Set<String> findRenamedSchemas(WriteStatement statement) {
        for (Change change : statement.changes) {
            if (change instanceof Change.RenameSchema rename) {
                return Set.of(rename.newName());
            } else if (change instanceof Change.RenameRelation || change instanceof Change.RenameColumn) {
                return statement.changedSchemaNames;
            }
        }
        return Set.of();
    }

    private static Change.RecordLabel createMarker(String label, long key, String usage, String schemaName) {
        return LoadLabels.createClusterMarker(label, ContentDigest.hashFields(key, usage, schemaName));
    }

    private static boolean isRecorded(MetadataSnapshot snapshot, Change.RecordLabel label) {
        return snapshot.hasLabel(label.tableId(), label.label());
    }

    /** Returns the schemas of the targets of the statements without IF EXISTS, which all executions share. */
    private Set<String> collectCertainNames() {
        return collectSchemaNames(statement -> statement.isConditional ? Set.of() : statement.targetSchemaNames);
    }

    private Set<String> collectSchemaNames(Function<WriteStatement, Set<String>> schemaGetter) {
        return statements.stream()
                .flatMap(statement -> schemaGetter.apply(statement).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
