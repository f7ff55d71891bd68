package io.nyala.storage.compaction;

import com.google.protobuf.BytesValue;
import io.nyala.common.Futures;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.bounds.BoundsCollector;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.codec.FileCodec;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.storage.FileStore;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.transfer.ClusterServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Reads the bounds of stored files from their footers, on the workers that hold them. No row is read or moved. */
public record FooterBounds(ClusterServices services, FileStore store) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

    private record MappedFile(DataFile file, ColumnMapping mapping) {}

    /** @param executor runs tasks that block */
    public void registerHandler(Executor executor) {
        services.transport().registerHandler(ClusterServices.BOUNDS_MESSAGE, message -> {
            BytesValue request = message.parsePayload(BytesValue.parser());
            message.respondWhenComplete(CompletableFuture.supplyAsync(
                    () -> store.runUnlessBlocked(() -> answerRequest(request)), executor));
        });
    }

    /** Blocks, and returns the bounds of columns for each of files. Throws if a chosen holder cannot read its file. */
    List<FileAttributes> fetchBounds(
            MetadataSnapshot snapshot, TableMetadata table, List<Column> columns, List<DataFile> files) {
        Map<String, List<DataFile>> filesByHolder =
                files.stream().collect(Collectors.groupingBy(file -> chooseHolder(snapshot, file)));
        Map<Long, FileAttributes> boundsByFileId = new HashMap<>();
        filesByHolder.forEach((holderName, heldFiles) -> {
            BinaryWriter request = new BinaryWriter().writeFields(columns, heldFiles.size());
            for (DataFile file : heldFiles) {
                Map<Integer, String> names = new HashMap<>(
                        table.getColumnMapping(file.columnMappingId()).namesByColumnId());
                names.keySet().retainAll(columns.stream().map(Column::id).toList());
                request.writeFields(
                        file.getContentId(),
                        file.sizeBytes(),
                        file.rowCount(),
                        file.checksum(),
                        new ColumnMapping(names));
            }
            BytesValue response = Futures.awaitResult(services.sendRequest(
                    holderName,
                    ClusterServices.BOUNDS_MESSAGE,
                    BytesValue.of(request.toBytes()),
                    BytesValue.parser(),
                    REQUEST_TIMEOUT));
            List<FileAttributes> bounds = FileCodec.decodeAttributes(response.getValue());
            for (int index = 0; index < bounds.size(); index++) {
                boundsByFileId.put(heldFiles.get(index).fileId(), bounds.get(index));
            }
        });
        return files.stream()
                .map(file -> Objects.requireNonNull(boundsByFileId.get(file.fileId())))
                .toList();
    }

    private String chooseHolder(MetadataSnapshot snapshot, DataFile file) {
        List<String> holderNames =
                new ArrayList<>(snapshot.getReplicaSet(file.replicaSetId()).workerNames());
        Collections.shuffle(holderNames);
        return holderNames.stream()
                .filter(name -> {
                    WorkerInfo worker = services.membership().getView().findWorker(name);
                    return worker != null
                            && worker.state() != WorkerState.DEAD
                            && store.isReplicaConfirmed(worker, file);
                })
                .findFirst()
                .orElse(holderNames.getFirst());
    }

    private BytesValue answerRequest(BytesValue request) {
        BinaryReader in = new BinaryReader(request.getValue());
        List<Column> columns = in.readColumns();
        List<MappedFile> files = in.readList(() -> new MappedFile(
                new DataFile(in.readLong(), in.readLong(), in.readLong(), in.readInt(), 0, 0, List.of()),
                in.readColumnMapping()));
        return BytesValue.of(FileCodec.encodeAttributes(
                files.stream().map(file -> readBounds(file, columns)).toList()));
    }

    private FileAttributes readBounds(MappedFile mapped, List<Column> columns) {
        BoundsCollector collector = new BoundsCollector(columns, List.of());
        try (OpenFile file = store.openLocalFile(mapped.file())) {
            for (int index = 0; index < columns.size(); index++) {
                String name = mapped.mapping().findName(columns.get(index).id());
                if (name != null && file.footer().schema().findColumn(name) instanceof FileColumn.Supported source) {
                    ColumnReader reader =
                            new ColumnReader(source, columns.get(index).type());
                    for (RowGroup rowGroup : file.footer().rowGroups()) {
                        collector.addBounds(index, reader.getBounds(rowGroup));
                    }
                }
            }
        }
        return collector.build();
    }
}
