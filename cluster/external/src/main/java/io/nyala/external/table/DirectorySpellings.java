package io.nyala.external.table;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.vector.Values;
import io.nyala.vector.type.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Refuses directories that an inferred type of their key would merge, such as depot=7 and depot=007. */
final class DirectorySpellings {
    private DirectorySpellings() {}

    /**
     * @param pathsInTree those of all files, whose values parser accepts
     * @param isStored whether the files in a directory have a column themselves, so that its type and value do not come from the name
     */
    static void checkPaths(
            Stream<String> pathsInTree,
            List<Column> partitionKey,
            PartitionPath.ValueParser parser,
            BiPredicate<PartitionPath.Assignment, Column> isStored) {
        ColumnCoverage coverage = ColumnCoverage.parseOption(null, _ -> {});
        Map<Column, Map<Object, PartitionPath.Assignment>> assignmentsByValue = new HashMap<>();
        pathsInTree
                .flatMap(path -> PartitionPath.parseAssignments(path).stream())
                .distinct()
                .filter(assignment -> partitionKey.stream()
                        .anyMatch(column -> column.name().equals(Names.normalizeName(assignment.name()))))
                .forEach(assignment -> PartitionPath.parseValues(List.of(assignment), partitionKey, coverage, parser)
                        .forEach((column, value) -> {
                            PartitionPath.Assignment first = value == null
                                    ? null
                                    : assignmentsByValue
                                            .computeIfAbsent(column, _ -> new TreeMap<>(Values::compareValues))
                                            .putIfAbsent(value, assignment);
                            if (first != null
                                    && !Objects.equals(first.text(), assignment.text())
                                    && !(isStored.test(first, column) && isStored.test(assignment, column))) {
                                throw new NyalaException(
                                                SqlState.DATA_EXCEPTION,
                                                "the directories \"%s\" and \"%s\" are the same value of type %s"
                                                        .formatted(
                                                                PartitionPath.formatAssignment(first),
                                                                PartitionPath.formatAssignment(assignment),
                                                                column.type()))
                                        .withHint("Create the table again, so that column \"" + column.name()
                                                + "\" becomes text, or with a column list if they mean the same.");
                            }
                        }));
    }
}
