package io.nyala.metadata.file;

import java.util.List;

/**
 * The workers that hold every file that names this set.
 *
 * @param workerNames sorted
 * @param modifiedVersion the last metadata version that changed the workers or added a file to the set
 */
public record ReplicaSet(int id, List<String> workerNames, long modifiedVersion) {
    /** The set of all external files. No snapshot lists it, so no worker repairs, scrubs or deletes its files. */
    public static final ReplicaSet NONE = new ReplicaSet(-1, List.of(), 0);
}
