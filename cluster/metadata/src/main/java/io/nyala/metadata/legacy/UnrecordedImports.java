package io.nyala.metadata.legacy;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.table.TableState;
import java.util.List;

/** Releases of FeatureLevel.INITIAL recorded no import, so any table that has had a file may have such rows. */
public final class UnrecordedImports {
    private UnrecordedImports() {}

    public static List<Change.SetExtension> listMarks(MetadataSnapshot snapshot) {
        return snapshot.getTables()
                .filter(table -> !((TableState) table).mappingBlobs.isEmpty())
                .map(table -> new Change.SetExtension(
                        table.getId(), Extension.TABLE_UNRECORDED_IMPORTS, ByteString.copyFrom(new byte[] {1})))
                .toList();
    }
}
