package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.format.Feature;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Stores and compares load labels. An entry's value is the content digest with the sign bit set, or the version of the
 * commit if the digest is unknown. The text of a cluster label, a marker or a source check contains a NUL, which no user's label can.
 */
public final class LoadLabels {
    private static final int CLUSTER_ID = 0;
    private static final char SEPARATOR = '\0';
    private static final String SOURCE_SUFFIX = SEPARATOR + "sources";
    private static final String EFFECTS_SUFFIX = SEPARATOR + "effects" + SEPARATOR;

    private LoadLabels() {}

    /** Returns the label of a transaction that no table identifies. Transactions with another key do not affect it. */
    public static Change.RecordLabel createClusterLabel(String label, long transactionKey, long contentDigest) {
        return new Change.RecordLabel(CLUSTER_ID, label + SEPARATOR + Long.toHexString(transactionKey), contentDigest);
    }

    /** Returns the entry that makes hasLabelOrMarker true, and no commit a repetition. */
    public static Change.RecordLabel createMarker(int tableId, String label) {
        return new Change.RecordLabel(tableId, label + SEPARATOR);
    }

    /** Like createMarker, for a fact about a transaction that no table identifies. */
    public static Change.RecordLabel createClusterMarker(String label, long factKey) {
        return createMarker(CLUSTER_ID, createClusterLabel(label, factKey, 0).label());
    }

    /**
     * Returns the entry that fails a commit if label was recorded with another sourceDigest, and makes none a repetition. It
     * must precede the labels of its commit.
     */
    public static Change.RecordLabel createSourceCheck(Change.RecordLabel label, long sourceDigest) {
        return new Change.RecordLabel(label.tableId(), label.label() + SOURCE_SUFFIX, sourceDigest | Long.MIN_VALUE);
    }

    /**
     * Returns the markers that lead from each of labels to effectsKey, and from that to each of valueDigests.
     *
     * @param effectsKey identifies valueDigests
     */
    public static List<Change.RecordLabel> createEffectMarkers(
            List<Change.RecordLabel> labels, long effectsKey, List<Long> valueDigests) {
        long storedKey = effectsKey | Long.MIN_VALUE;
        return Stream.concat(
                        labels.stream()
                                .map(label -> new Change.RecordLabel(
                                        label.tableId(), label.label() + EFFECTS_SUFFIX, storedKey)),
                        valueDigests.stream().map(digest -> createClusterMarker(Long.toHexString(storedKey), digest)))
                .toList();
    }

    /** Returns nothing if the commit of label had no effect markers. */
    public static OptionalLong findEffectsKey(MetadataSnapshot snapshot, Change.RecordLabel label) {
        return findValue((MetadataState) snapshot, label.tableId(), label.label() + EFFECTS_SUFFIX);
    }

    /** @param effectsKey a result of findEffectsKey */
    public static boolean hasEffectMarker(MetadataSnapshot snapshot, long effectsKey, long valueDigest) {
        return snapshot.hasLabel(
                CLUSTER_ID,
                createClusterMarker(Long.toHexString(effectsKey), valueDigest).label());
    }

    /** Whether change is a label, and neither a marker nor a source check. */
    public static boolean canSkipCommit(Change.RecordLabel change) {
        return !change.label().endsWith(String.valueOf(SEPARATOR))
                && !change.label().endsWith(SOURCE_SUFFIX);
    }

    /** Returns the value of load_label from which change was derived. */
    public static String getUserLabel(Change.RecordLabel change) {
        return change.label().split(String.valueOf(SEPARATOR), -1)[0];
    }

    public static boolean hasLabelOrMarker(MetadataSnapshot snapshot, int tableId, String label) {
        return snapshot.hasLabel(tableId, label) || snapshot.hasLabel(tableId, label + SEPARATOR);
    }

    /** Whether snapshot has the label of change with exactly its digest. */
    public static boolean hasDigest(MetadataSnapshot snapshot, Change.RecordLabel change) {
        return findValue((MetadataState) snapshot, change.tableId(), change.label())
                .equals(OptionalLong.of(encodeDigest(change)));
    }

    /** Whether snapshot has one of labels with a digest that makes its commit fail. */
    public static boolean hasOtherDigest(MetadataSnapshot snapshot, List<Change.RecordLabel> labels) {
        return labels.stream()
                .anyMatch(label ->
                        isMismatch(findValue((MetadataState) snapshot, label.tableId(), label.label()), label));
    }

    /** Whether the table's label was recorded without Feature.PERMANENT_LABELS, as every label of an earlier release was. */
    public static boolean hasEarlierLabel(MetadataSnapshot snapshot, int tableId, String label) {
        return ((MetadataState) snapshot)
                .content
                .labels
                .findValue(computeKey(tableId, label), _ -> true)
                .isPresent();
    }

    /** Whether state has the label of change. Throws if it was recorded with other content. */
    public static boolean isRepeated(MetadataState state, Change.RecordLabel change) {
        if (change.label().endsWith(String.valueOf(SEPARATOR))) {
            return false;
        }
        boolean isSourceCheck = change.label().endsWith(SOURCE_SUFFIX);
        OptionalLong value = findValue(state, change.tableId(), change.label());
        if (isMismatch(value, change)) {
            throw createConflict(
                    getUserLabel(change),
                    "%s with other %s"
                            .formatted(
                                    state.findRelation(change.tableId())
                                            .map(table -> " to table \"" + table.getName() + "\"")
                                            .orElse(""),
                                    isSourceCheck ? "source rows or statements" : "rows or statements"));
        }
        return value.isPresent() && !isSourceCheck;
    }

    /** @param detail the end of the message, which says how the earlier commit of label differs */
    public static NyalaException createConflict(String label, String detail) {
        return new NyalaException(
                        SqlState.DUPLICATE_OBJECT,
                        "load label \"%s\" has already been committed%s".formatted(label, detail))
                .withHint("Nothing was changed. If this transaction repeats the earlier one, that has taken effect."
                        + " Otherwise use a new load_label, or RESET load_label.");
    }

    /** @param subject the object or property whose value is not the one that the earlier commit of label assigned */
    public static NyalaException createEffectConflict(Change.RecordLabel label, String subject) {
        return createConflict(getUserLabel(label), " with these statements, but " + subject + " has changed since")
                .withHint(
                        "Nothing was changed. To apply the statements again, use a new load_label, or RESET load_label.");
    }

    static void recordLabel(MutableState state, Change.RecordLabel change) {
        long key = computeKey(change.tableId(), change.label());
        long value = change.contentDigest() == 0 ? state.version : encodeDigest(change);
        if (state.hasFeature(Feature.PERMANENT_LABELS)) {
            state.labelIndex = state.labelIndex.putValue(key, value);
        } else {
            state.labels = state.labels.appendKey(key, value);
        }
    }

    static OptionalLong findValue(MetadataState state, int tableId, String label) {
        long key = computeKey(tableId, label);
        OptionalLong value = state.content.labelIndex.findValue(key);
        return value.isPresent() ? value : state.content.labels.findValue(key, _ -> true);
    }

    private static boolean isMismatch(OptionalLong value, Change.RecordLabel change) {
        return value.orElse(0) < 0 && change.contentDigest() != 0 && value.getAsLong() != encodeDigest(change);
    }

    private static long encodeDigest(Change.RecordLabel change) {
        return change.contentDigest() | Long.MIN_VALUE;
    }

    private static long computeKey(int tableId, String label) {
        return BlobId.computeId(StandardCharsets.UTF_8.encode(tableId + ":" + label))
                .high();
    }
}
