package io.nyala.coordinator.system;

import static java.util.Objects.requireNonNull;

import io.nyala.metadata.DataFile;
import io.nyala.metadata.TableMetadata;
import io.nyala.vector.Values;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The totals of the files of one partition. values is in partition key order and may hold nulls. */
public record Partition(List<Object> values, long fileCount, long rowCount, long sizeBytes) {
    /** Returns the partitions in key order, decoding one manifest at a time. */
    public static Stream<Partition> streamPartitions(TableMetadata table) {
        Iterator<DataFile> files = streamFiles(table).iterator();
        Iterator<Partition> partitions = new Iterator<>() {
            private @Nullable DataFile nextFile = files.hasNext() ? files.next() : null;

            @Override
            public boolean hasNext() {
                return nextFile != null;
            }

            @Override
            public Partition next() {
                Partition total = new Partition(requireNonNull(nextFile).partitionValues(), 0, 0, 0);
                while (nextFile != null && Values.compareLists(nextFile.partitionValues(), total.values) == 0) {
                    total = new Partition(
                            total.values,
                            total.fileCount + 1,
                            total.rowCount + nextFile.rowCount(),
                            total.sizeBytes + nextFile.sizeBytes());
                    nextFile = files.hasNext() ? files.next() : null;
                }
                return total;
            }
        };
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(partitions, Spliterator.ORDERED), false);
    }

    static Stream<DataFile> streamFiles(TableMetadata table) {
        return table.getManifests().stream().flatMap(manifest -> manifest.getFiles().stream());
    }
}
