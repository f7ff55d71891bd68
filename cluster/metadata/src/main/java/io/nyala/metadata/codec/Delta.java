package io.nyala.metadata.codec;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One encoded log entry: the hash of the previous delta, the ids of its external manifests, and its operations.
 *
 * @param externalBlobs the manifests of a bulk change, which the delta names by hash; small manifests are inline
 */
public record Delta(ByteString bytes, List<Blob> externalBlobs) {
    public static final int MAX_INLINE_MANIFEST_BYTES = 32 << 10;

    public static Delta encode(long previousHash, List<Change> operations) {
        List<Blob> manifests = operations.stream()
                .flatMap(operation -> operation instanceof Operation.AppendManifests append
                        ? append.manifests().stream()
                        : Stream.empty())
                .toList();
        boolean inline = manifests.stream().mapToLong(Blob::getSizeBytes).sum() <= MAX_INLINE_MANIFEST_BYTES;
        List<Blob> externalBlobs = inline ? List.of() : manifests;
        BinaryWriter writer = new BinaryWriter()
                .writeFields(
                        previousHash, externalBlobs.stream().map(Blob::getId).toList());
        ChangeWriter.writeChanges(writer, operations, inline);
        return new Delta(ByteString.copyFrom(writer.toBytes().toByteArray()), externalBlobs);
    }

    public static long computeHash(ByteString encodedDelta) {
        return BlobId.computeId(encodedDelta.asReadOnlyByteBuffer()).high();
    }

    public static long readPreviousHash(ByteString encodedDelta) {
        return new BinaryReader(encodedDelta).readLong();
    }

    public static List<BlobId> readBlobIds(ByteString encodedDelta) {
        BinaryReader reader = new BinaryReader(encodedDelta);
        reader.readLong();
        return reader.readList(reader::readBlobId);
    }

    public static List<Change> readOperations(ByteString encodedDelta, Map<BlobId, Blob> blobs) {
        BinaryReader reader = new BinaryReader(encodedDelta);
        reader.readLong();
        Iterator<BlobId> blobIds = reader.readList(reader::readBlobId).iterator();
        return ChangeReader.readChanges(
                reader,
                () -> blobIds.hasNext() ? Blob.requireBlob(blobs, blobIds.next()) : new Blob(reader.readBytes()));
    }
}
