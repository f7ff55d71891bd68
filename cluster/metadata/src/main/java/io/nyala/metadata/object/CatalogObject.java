package io.nyala.metadata.object;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A named definition other than a schema, relation or role. The catalog enforces its name and dependencies, and never reads
 * definition. See docs/metadata.md.
 *
 * @param parentId a permanent table or schema, or 0 for the cluster, as kind requires
 * @param name unique among the objects of its kind and parent
 * @param ownerId 0 in an object of a table, which belongs to the table's owner
 * @param columnIds the columns of the parent table that definition uses, which only CASCADE can drop
 * @param definition names columns by id, so that it survives renames
 */
public record CatalogObject(
        int id,
        ObjectKind kind,
        int parentId,
        String name,
        int ownerId,
        List<Integer> columnIds,
        ByteString definition) {
    public String formatName() {
        return kind.getSqlName() + " \"" + name + "\"";
    }
}
