package io.nyala.storage.importing;

import io.nyala.parquet.footer.FileSchema;
import java.util.List;
import java.util.SortedMap;

/**
 * What a table needs in order to import a tree.
 *
 * @param schemasByPath each distinct schema at least once, by the path of a file that has it
 * @param pathsInTree the path of each file as PartitionPath.extendToTableRoot returns it, in order
 */
public record TreeDescription(SortedMap<String, FileSchema> schemasByPath, List<String> pathsInTree) {}
