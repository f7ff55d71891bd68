package io.nyala.runtime.schedule;

import io.nyala.metadata.file.DataFile;
import java.util.List;

/** Where the files of a query are stored. */
@FunctionalInterface
public interface ReplicaSets {
    /** @param setKey a result of getSetKey */
    List<String> listHolders(int setKey);

    /** Returns a key that files share only if they have the same holders. */
    default int getSetKey(DataFile file) {
        return file.replicaSetId();
    }

    default List<String> listFileHolders(DataFile file) {
        return listHolders(getSetKey(file));
    }
}
