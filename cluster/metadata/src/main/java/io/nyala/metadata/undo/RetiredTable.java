package io.nyala.metadata.undo;

import io.nyala.metadata.access.Grant;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.table.RelationCodec;
import io.nyala.metadata.table.TableState;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** All that DROP TABLE removes of a table, except the views on it. */
public record RetiredTable(TableState table, String schemaName, List<Grant> grants, ImportedFiles importedFiles) {
    public static RetiredTable decode(UndoLog.Entry entry) {
        BinaryReader in = new BinaryReader(entry.details());
        Supplier<Blob> nextBlob = entry.blobs().iterator()::next;
        return new RetiredTable(
                (TableState) RelationCodec.readRelation(in, nextBlob),
                in.readString(),
                in.readList(in::readGrant),
                new ImportedFiles(in.readList(nextBlob)));
    }

    public UndoLog.Entry encode() {
        BinaryWriter out = new BinaryWriter();
        RelationCodec.writeRelation(out, table);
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
                out.writeFields(schemaName, grants, importedFiles.chunks().size())
                        .toBytes());
    }
}
