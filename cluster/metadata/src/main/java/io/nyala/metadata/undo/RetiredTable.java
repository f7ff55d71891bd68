package io.nyala.metadata.undo;

import io.nyala.metadata.access.Grant;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.table.RelationCodec;
import io.nyala.metadata.table.TableState;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** All that DROP TABLE removes of a table, except the views on it. */
public record RetiredTable(
        TableState table,
        String schemaName,
        List<Grant> grants,
        ImportedFiles importedFiles,
        List<CatalogObject> objects) {
    public static RetiredTable decode(UndoLog.Entry entry) {
        BinaryReader in = new BinaryReader(entry.details());
        Supplier<Blob> nextBlob = entry.blobs().iterator()::next;
        return new RetiredTable(
                (TableState) RelationCodec.readRelation(in, nextBlob),
                in.readString(),
                in.readList(in::readGrant),
                new ImportedFiles(in.readList(nextBlob)),
                in.isAtEnd() ? List.of() : in.readList(in::readCatalogObject));
    }

    public UndoLog.Entry encode() {
        BinaryWriter out = new BinaryWriter();
        RelationCodec.writeRelation(out, table);
        out.writeFields(schemaName, grants, importedFiles.chunks().size());
        // A table without objects keeps the encoding of earlier releases.
        if (!objects.isEmpty()) {
            out.writeFields(objects);
        }
        return new UndoLog.Entry(
                UndoLog.Kind.DROPPED,
                table.getId(),
                Stream.of(
                                List.of(table.definitionBlob),
                                table.mappingBlobs,
                                table.manifestList.blobs(),
                                importedFiles.chunks())
                        .flatMap(List::stream)
                        .toList(),
                out.toBytes());
    }
}
