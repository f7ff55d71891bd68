package io.nyala.execution.write;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.FileCodec;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.ValueCodec;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The durable, uncommitted files of a write. */
public record WriteResult(List<NewFile> files, WriteStatistics statistics) {
    /** Merges the output rows of a TableWrite node from all workers. */
    public static WriteResult decodeBatches(Iterable<Batch> batches) {
        List<NewFile> files = new ArrayList<>();
        WriteStatistics statistics = WriteStatistics.EMPTY;
        for (Batch batch : batches) {
            for (int row = 0; row < batch.rowCount(); row++) {
                ByteString encoded =
                        (ByteString) Objects.requireNonNull(batch.getColumn(0).getValue(DataType.BYTEA, row));
                List<?> parts = (List<?>) Objects.requireNonNull(ValueCodec.decodeValue(encoded));
                files.addAll(FileCodec.decodeFiles((ByteString) parts.getFirst()));
                statistics = statistics.mergeStatistics(FileCodec.decodeStatistics((ByteString) parts.getLast()));
            }
        }
        return new WriteResult(files, statistics);
    }

    public long getRowCount() {
        return files.stream().mapToLong(NewFile::rowCount).sum();
    }

    /** Returns the output of a TableWrite node on one worker: a single row. */
    Batch encodeBatch() {
        ByteString encoded =
                ValueCodec.encodeValue(List.of(FileCodec.encodeFiles(files), FileCodec.encodeStatistics(statistics)));
        return Batch.fromRows(List.of(DataType.BYTEA), List.of(List.of(encoded)));
    }
}
