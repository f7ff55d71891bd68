package io.nyala.storage.importing;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.metadata.codec.FileCodec;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.storage.importing.FileInspector.Inspection;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.proto.ImportEntry;
import io.nyala.storage.proto.ImportLink;
import io.nyala.storage.proto.InspectedFile;
import io.nyala.storage.proto.LinkImportRequest;
import io.nyala.storage.proto.LinkImportResponse;
import io.nyala.vector.codec.ValueCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Conversions to and from the messages of IMPORT FILES. */
final class ImportMessages {
    private ImportMessages() {}

    /** Returns a request without links. */
    static LinkImportRequest encodeLayout(WriteLayout layout) {
        LinkImportRequest.Builder request = LinkImportRequest.newBuilder();
        for (Column column : layout.columns()) {
            request.addColumnsBuilder()
                    .setId(column.id())
                    .setName(column.name())
                    .addAllType(ValueCodec.encodeType(column.type()))
                    .setNotNull(column.notNull());
        }
        request.addAllBoundColumnIds(layout.boundColumnIds());
        layout.partitionKey().forEach(column -> request.addPartitionColumnIds(column.id()));
        return request.build();
    }

    /** The partition key of the result is in column order. */
    static WriteLayout decodeLayout(LinkImportRequest request) {
        List<Column> columns = request.getColumnsList().stream()
                .map(column -> new Column(
                        column.getId(),
                        column.getName(),
                        ValueCodec.decodeType(column.getTypeList()),
                        column.getNotNull()))
                .toList();
        return new WriteLayout(
                columns,
                columns.stream()
                        .filter(column -> request.getPartitionColumnIdsList().contains(column.id()))
                        .toList(),
                request.getBoundColumnIdsList());
    }

    /** Collects inspections. Thread-safe. */
    static final class ResponseBuilder {
        private final LinkImportResponse.Builder response = LinkImportResponse.newBuilder();

        @GuardedBy("this")
        private final Map<ColumnMapping, Integer> mappingIndexes = new HashMap<>();

        @GuardedBy("this")
        private final Set<String> warnings = new LinkedHashSet<>();

        @GuardedBy("this")
        private final List<FileAttributes> fileAttributes = new ArrayList<>();

        @GuardedBy("this")
        private WriteStatistics statistics = WriteStatistics.EMPTY;

        synchronized void addFile(ImportLink link, Inspection inspection) {
            int mappingIndex = mappingIndexes.computeIfAbsent(inspection.mapping(), mapping -> {
                response.addMappingsBuilder().putAllNamesByColumnId(mapping.namesByColumnId());
                return response.getMappingsCount() - 1;
            });
            InspectedFile.Builder file = InspectedFile.newBuilder()
                    .setFileId(link.getFileId())
                    .setRowCount(inspection.rowCount())
                    .setMappingIndex(mappingIndex);
            inspection
                    .keyValues()
                    .forEach(
                            (column, value) -> file.putKeyValuesByColumnId(column.id(), ValueCodec.encodeValue(value)));
            response.addFiles(file);
            fileAttributes.add(inspection.bounds());
            warnings.addAll(inspection.warnings());
            if (link.getStatisticsWeight() > 0) {
                statistics =
                        statistics.mergeStatistics(multiplyCounts(inspection.statistics(), link.getStatisticsWeight()));
            }
        }

        synchronized void addEntry(ImportEntry entry) {
            response.addEntries(entry);
        }

        synchronized LinkImportResponse build() {
            return response.setStatistics(FileCodec.encodeStatistics(statistics))
                    .setFileAttributes(FileCodec.encodeAttributes(fileAttributes))
                    .addAllWarnings(warnings)
                    .build();
        }

        private static WriteStatistics multiplyCounts(WriteStatistics statistics, int factor) {
            Map<Integer, ColumnSketch> sketches = new HashMap<>(statistics.sketchesByColumnId());
            sketches.replaceAll((_, sketch) -> new ColumnSketch(
                    sketch.rowCount() * factor,
                    sketch.nullCount() * factor,
                    sketch.minimum(),
                    sketch.maximum(),
                    sketch.distinctSketch()));
            return new WriteStatistics(sketches);
        }
    }
}
