package io.nyala.metadata.table;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.manifest.ManifestList;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.RelationHeader;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.function.Supplier;

/** Encodes a table or view without its blobs, which the enclosing format lists in order. */
public final class RelationCodec {
    private RelationCodec() {}

    public static void writeRelation(BinaryWriter out, Relation relation) {
        out.writeFields(relation.getId(), relation.getSchemaId(), relation.getName(), relation.getOwnerId());
        if (relation instanceof TableState table) {
            ManifestList manifests = table.manifestList;
            out.writeFields(
                    true,
                    table.mappingBlobs.size(),
                    manifests.blobs().size(),
                    manifests.fileCount(),
                    manifests.rowCount(),
                    manifests.sizeBytes());
        } else {
            out.writeFields(false, ((ViewMetadata) relation).getDefinition());
        }
    }

    public static Relation readRelation(BinaryReader in, Supplier<Blob> nextBlob) {
        RelationHeader header = new RelationHeader(in.readInt(), in.readInt(), in.readString(), in.readInt());
        boolean isTable = in.readBoolean();
        return isTable
                ? new TableState(
                        header,
                        nextBlob.get(),
                        in.readList(nextBlob),
                        new ManifestList(in.readList(nextBlob), in.readLong(), in.readLong(), in.readLong()))
                : new ViewMetadata(header, in.readViewDefinition());
    }
}
