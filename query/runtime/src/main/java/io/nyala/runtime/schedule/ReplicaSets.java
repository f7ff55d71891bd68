package io.nyala.runtime.schedule;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.file.ScanFile;
import io.nyala.optimizer.scan.FileCursor;
import java.util.List;

/** Where the files of a query are stored. */
@FunctionalInterface
public interface ReplicaSets {
    /** @param setKey a result of getSetKey */
    List<String> listHolders(int setKey);

    /** Returns a key that files share only if they have the same holders. */
    default int getSetKey(FileCursor file) {
        return file.getReplicaSetId();
    }

    /** @param isLost whether every replica is missing or corrupt, and not merely unreachable */
    static NyalaException createUnavailableError(
            String tableName, ScanFile file, List<String> workerNames, boolean isLost) {
        return new NyalaException(
                isLost ? SqlState.DATA_CORRUPTED : SqlState.CANNOT_CONNECT_NOW,
                "no usable replica of data file %016x.parquet of table %s: it is stored on %s"
                        .formatted(file.getContentId(), tableName, String.join(", ", workerNames)));
    }

    default List<String> listFileHolders(FileCursor file) {
        return listHolders(getSetKey(file));
    }
}
