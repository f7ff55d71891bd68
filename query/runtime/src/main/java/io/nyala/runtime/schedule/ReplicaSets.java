package io.nyala.runtime.schedule;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.ScanFile;
import java.util.List;

/** Where the files of a query are stored. */
@FunctionalInterface
public interface ReplicaSets {
    /** @param setKey a result of getSetKey */
    List<String> listHolders(int setKey);

    /** Returns a key that files share only if they have the same holders. */
    default int getSetKey(ScanFile file) {
        return getReplicaSetId(file);
    }

    /** Returns the id of the replica set that stores the bytes of file in the query's snapshot. */
    static int getReplicaSetId(ScanFile file) {
        return switch (file) {
            case DataFile data -> data.replicaSetId();
        };
    }

    default List<String> listFileHolders(ScanFile file) {
        return listHolders(getSetKey(file));
    }
}
