package io.nyala.execution.write;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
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
    /** Merges the output rows of a TableWrite node from all workers. Throws if two files have one id. */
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
        if (files.stream().mapToLong(NewFile::fileId).distinct().count() < files.size()) {
            // A worker of release 0.5 repeats its ids for each TableWrite node, and one of the files has replaced the
            // other.
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED, "a worker gave two files of this statement the same id")
                    .withHint(
                            "Finish the upgrade of all nodes, or write each input of the union by a statement of its own.");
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
