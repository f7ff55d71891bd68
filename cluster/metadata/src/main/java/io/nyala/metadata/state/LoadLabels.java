package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.blob.BlobId;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;

/**
 * Stores load labels in a KeyLog. An entry's value is the content digest with the sign bit set, or the version of the
 * commit if the digest is unknown.
 */
public final class LoadLabels {
    private LoadLabels() {}

    /** Whether state has the label of change. Throws if it was recorded with other content. */
    public static boolean isRepeated(MetadataState state, Change.RecordLabel change) {
        OptionalLong value = findValue(state.labels, change.tableId(), change.label());
        if (value.orElse(0) < 0 && change.contentDigest() != 0 && value.getAsLong() != encodeDigest(change)) {
            throw new NyalaException(
                            SqlState.DUPLICATE_OBJECT,
                            "load label \"%s\" has already been committed to table \"%s\" with other rows"
                                    .formatted(
                                            change.label(),
                                            state.requireTable(change.tableId()).getName()))
                    .withHint("Nothing was changed. Use a new load_label for new rows, or RESET load_label.");
        }
        return value.isPresent();
    }

    static KeyLog appendLabel(KeyLog labels, Change.RecordLabel change, long version) {
        return labels.appendKey(
                computeKey(change.tableId(), change.label()),
                change.contentDigest() == 0 ? version : encodeDigest(change));
    }

    static OptionalLong findValue(KeyLog labels, int tableId, String label) {
        return labels.findValue(computeKey(tableId, label), _ -> true);
    }

    private static long encodeDigest(Change.RecordLabel change) {
        return change.contentDigest() | Long.MIN_VALUE;
    }

    private static long computeKey(int tableId, String label) {
        return BlobId.computeId(StandardCharsets.UTF_8.encode(tableId + ":" + label))
                .high();
    }
}
