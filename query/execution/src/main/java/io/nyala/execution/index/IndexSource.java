package io.nyala.execution.index;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.plan.SystemColumns;
import java.util.List;

/**
 * Up to MAX_ROW_COUNT consecutive values of one column of a file, deleted rows included.
 *
 * @param fingerprint tells apart the files that a recovered catalog has given the same contentId, and columns with the same id
 */
public record IndexSource(long contentId, long fingerprint, int partIndex) {
    public static final int MAX_ROW_COUNT = Postings.MAX_BLOCK_COUNT * SystemColumns.BLOCK_ROW_COUNT;

    public static ByteString encodeSources(List<IndexSource> sources) {
        BinaryWriter writer = new BinaryWriter().writeFields(sources.size());
        sources.forEach(source -> writer.writeFields(source.contentId, source.fingerprint, source.partIndex));
        return writer.toBytes();
    }

    public static List<IndexSource> decodeSources(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        return reader.readList(() -> new IndexSource(reader.readLong(), reader.readLong(), reader.readInt()));
    }

    /** Returns the index within the file of a block of this source. */
    public int getFileBlock(int block) {
        return partIndex * Postings.MAX_BLOCK_COUNT + block;
    }
}
