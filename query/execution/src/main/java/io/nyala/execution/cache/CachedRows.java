package io.nyala.execution.cache;

import com.google.protobuf.ByteString;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.BatchCodec;
import java.util.List;

/** Encoded batches. Each reader decodes its own copy, so no vector or aggregate state is shared between queries. */
public record CachedRows(List<ByteString> batches) implements QueryCache.Entry {
    private static final int BATCH_OVERHEAD_BYTES = 64;

    /** Returns the encoding of batch in an array without spare capacity. */
    public static ByteString encodeBatch(Batch batch) {
        return ByteString.copyFrom(BatchCodec.encodeBatch(batch).asReadOnlyByteBuffer());
    }

    @Override
    public long getRetainedBytes() {
        long byteCount = 0;
        for (ByteString batch : batches) {
            byteCount += BATCH_OVERHEAD_BYTES + batch.size();
        }
        return byteCount;
    }
}
