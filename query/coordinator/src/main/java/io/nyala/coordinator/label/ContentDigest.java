package io.nyala.coordinator.label;

import com.google.protobuf.ByteString;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.KeyCondition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Identifies what a transaction writes, for its load labels. Labels store these digests, so they must never change. */
final class ContentDigest {
    private ContentDigest() {}

    /**
     * Returns a digest that is never 0, and that depends neither on the order of rows nor on their division into
     * statements.
     *
     * @param tableKeys identifies a table, given its id
     */
    static long computeDigest(long statementDigest, List<Change> changes, IntFunction<String> tableKeys) {
        Map<String, Long> digestsByTable = new TreeMap<>();
        for (Change change : changes) {
            long digest = switch (change) {
                case Change.AddFiles add ->
                    hashRows(add.files(), add.statistics().valueDigest());
                case Change.OverwritePartitions overwrite ->
                    hashRows(overwrite.files(), overwrite.statistics().valueDigest()) + 1;
                case Change.RecordImport record
                when record.tableId() != ImportedFiles.MOVED_WRITES_ID -> hashSources(record);
                case Change.DropPartitions drop ->
                    hashFields(drop.conditions().stream()
                            .sorted(Comparator.comparingInt(KeyCondition::columnId))
                            .toList());
                // The statement's digest covers these.
                case Change.RecordImport _, Change.Deletion _, Change.DefinitionChange _ -> 0;
                case Change.SetFileAttributes _,
                        Change.ReplaceFiles _,
                        Change.Bookkeeping _,
                        Change.FingerprintedRequest _,
                        Operation _ -> 0;
            };
            if (digest != 0) {
                digestsByTable.merge(tableKeys.apply(ChangeTargets.getObjectId(change)), digest, Long::sum);
            }
        }
        return hashFields(statementDigest, digestsByTable) | Long.MIN_VALUE;
    }

    /** Returns the digest that releases before feature level 3 stored: that of the added rows alone. */
    static long computeRowDigest(List<Change> changes) {
        long digest = 0;
        for (Change change : changes) {
            digest += switch (change) {
                case Change.AddFiles add ->
                    hashRows(add.files(), add.statistics().contentDigest());
                case Change.OverwritePartitions overwrite ->
                    hashRows(overwrite.files(), overwrite.statistics().contentDigest());
                default -> 0;
            };
        }
        return digest | Long.MIN_VALUE;
    }

    static long hashFields(Object... fields) {
        return hashBytes(new BinaryWriter().writeFields(fields).toBytes());
    }

    static long hashBytes(ByteString bytes) {
        return BlobId.computeId(bytes.asReadOnlyByteBuffer()).high();
    }

    private static long hashSources(Change.RecordImport record) {
        return ImportedFiles.EMPTY
                .appendEntries(record.entries())
                .streamEntries()
                .mapToLong(entry -> hashFields(entry.pathHash(), entry.fingerprint()))
                .sum();
    }

    /** The rows of imported files are not hashed, so these count by their checksum, size and partition. */
    private static long hashRows(List<NewFile> files, long rowDigest) {
        return rowDigest != 0
                ? rowDigest
                : files.stream()
                        .mapToLong(file -> hashBytes(new BinaryWriter()
                                .writeFields(file.checksum(), file.sizeBytes())
                                .writeValue(file.partitionValues())
                                .toBytes()))
                        .sum();
    }
}
