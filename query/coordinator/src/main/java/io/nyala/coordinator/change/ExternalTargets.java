package io.nyala.coordinator.change;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.TableMetadata;

/** Keeps the rows and columns of external tables read-only, whichever statement tries to change them. */
public final class ExternalTargets {
    private ExternalTargets() {}

    /** @param snapshot precedes change */
    public static void checkChange(MetadataSnapshot snapshot, Change change) {
        boolean isAllowed = switch (change) {
            case Change.DropRelation _, Change.RenameRelation _, Change.SetOwner _, Change.SetPrivileges _ -> true;
            case Change.SetExtension set -> set.tag() != Extension.TABLE_SORT_KEY.getTag();
            default -> false;
        };
        if (!isAllowed) {
            snapshot.findTable(ChangeTargets.getObjectId(change)).ifPresent(TableMetadata::checkNotExternal);
        }
    }
}
