package io.nyala.coordinator.session;

import io.nyala.metadata.Change;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.WriteStatistics;
import java.util.List;

/** Identifies the rows that a transaction adds, for its load labels. */
final class ContentDigest {
    private ContentDigest() {}

    /** Returns 0, which stands for an unknown digest, only if changes rewrite files: a repetition finds other rows. */
    static long computeDigest(List<Change> changes) {
        if (changes.stream().anyMatch(Change.DeleteFiles.class::isInstance)) {
            return 0;
        }
        long digest = 0;
        for (Change change : changes) {
            digest += switch (change) {
                case Change.AddFiles add -> computeDigest(add.files(), add.statistics());
                case Change.OverwritePartitions overwrite -> computeDigest(overwrite.files(), overwrite.statistics());
                default -> 0;
            };
        }
        return digest | Long.MIN_VALUE;
    }

    /** The rows of imported files are not hashed, so these count by their checksum, size and partition. */
    private static long computeDigest(List<NewFile> files, WriteStatistics statistics) {
        return statistics.contentDigest() != 0
                ? statistics.contentDigest()
                : files.stream()
                        .map(file -> new BinaryWriter()
                                .writeFields(file.checksum(), file.sizeBytes())
                                .writeValue(file.partitionValues())
                                .toBytes())
                        .mapToLong(bytes ->
                                BlobId.computeId(bytes.asReadOnlyByteBuffer()).high())
                        .sum();
    }
}
