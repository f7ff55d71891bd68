package io.nyala.metadata.editing;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Feature;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Counts, per schema and role, the changes after which the schema may have a further relation that the role has created but no
 * longer owns. The metadata does not record the creator of a relation. See journal/bugs/security-1622-transferred-table-misses-revoke.md.
 */
public final class TransferCounts {
    private TransferCounts() {}

    public static long readCount(Extensions clusterExtensions, int schemaId, int roleId) {
        return decodeCounts(clusterExtensions).getOrDefault(createKey(schemaId, roleId), 0L);
    }

    /** Records that a relation of the schema schemaId has passed from previousOwnerId to another role. */
    static void recordTransfer(MutableState state, int schemaId, int previousOwnerId) {
        incrementCounts(state, schemaId, List.of(previousOwnerId));
    }

    /** Records that a relation has moved to newSchemaId. Each role with a count in previousSchemaId may have created it. */
    static void recordMove(MutableState state, int previousSchemaId, int newSchemaId) {
        incrementCounts(
                state,
                newSchemaId,
                decodeCounts(state.clusterExtensions).keySet().stream()
                        .filter(key -> getSchemaId(key) == previousSchemaId)
                        .map(TransferCounts::getRoleId)
                        .toList());
    }

    /** Also removes the counts of dropped schemas and roles. */
    private static void incrementCounts(MutableState state, int schemaId, Collection<Integer> roleIds) {
        if (roleIds.isEmpty() || !state.hasFeature(Feature.DEPENDENT_KEYS)) {
            return;
        }
        SortedMap<Long, Long> countsByKey = new TreeMap<>(decodeCounts(state.clusterExtensions));
        roleIds.forEach(roleId -> countsByKey.merge(createKey(schemaId, roleId), 1L, Long::sum));
        countsByKey
                .keySet()
                .removeIf(key -> !state.definitions.schemas.containsKey(getSchemaId(key))
                        || !state.definitions.roles.containsKey(getRoleId(key)));
        state.clusterExtensions = state.clusterExtensions.withValue(
                Extension.CLUSTER_TRANSFER_COUNTS,
                new BinaryWriter().writeFields(countsByKey).toBytes());
    }

    private static Map<Long, Long> decodeCounts(Extensions clusterExtensions) {
        ByteString bytes = clusterExtensions.getValue(Extension.CLUSTER_TRANSFER_COUNTS);
        BinaryReader in = new BinaryReader(bytes);
        return bytes.isEmpty() ? Map.of() : in.readMap(in::readLong, in::readLong);
    }

    private static long createKey(int schemaId, int roleId) {
        return ((long) schemaId << Integer.SIZE) | Integer.toUnsignedLong(roleId);
    }

    private static int getSchemaId(long key) {
        return (int) (key >> Integer.SIZE);
    }

    private static int getRoleId(long key) {
        return (int) key;
    }
}
