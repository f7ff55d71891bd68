package io.nyala.metadata.state;

import io.nyala.metadata.access.Grant;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.ImportedFiles;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** All that DROP TABLE removes of a table, except the views on it. */
record RetiredTable(TableState table, String schemaName, List<Grant> grants, ImportedFiles importedFiles) {
    static RetiredTable decode(UndoLog.Entry entry) {
        BinaryReader in = new BinaryReader(entry.details());
        Supplier<Blob> nextBlob = entry.blobs().iterator()::next;
        return new RetiredTable(
                (TableState) StateCodec.readRelation(in, nextBlob),
                in.readString(),
                in.readList(in::readGrant),
                new ImportedFiles(in.readList(nextBlob)));
    }

    UndoLog.Entry encode() {
        BinaryWriter out = new BinaryWriter();
        StateCodec.writeRelation(out, table);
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
