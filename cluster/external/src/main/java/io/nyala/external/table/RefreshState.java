package io.nyala.external.table;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.TableMetadata;

/** Extension.TABLE_EXTERNAL_STATE: the number of refreshes that changed the table, and the state of its TableSource. */
public record RefreshState(long refreshCount, ByteString sourceState) {
    public static RefreshState readState(TableMetadata table) {
        BinaryReader reader = new BinaryReader(table.getExtensions().getValue(Extension.TABLE_EXTERNAL_STATE));
        return reader.isAtEnd()
                ? new RefreshState(0, ByteString.EMPTY)
                : new RefreshState(reader.readLong(), reader.readBytes());
    }

    /** The change fails if another refresh of table commits first, so that no file is added twice. */
    public static Change createUpdate(TableMetadata table, ByteString sourceState) {
        return new Change.SetExtension(
                table.getId(),
                Extension.TABLE_EXTERNAL_STATE.getTag(),
                new BinaryWriter()
                        .writeFields(readState(table).refreshCount + 1, sourceState)
                        .toBytes(),
                table.getExtensions().getValue(Extension.TABLE_EXTERNAL_STATE));
    }
}
