package io.nyala.metadata.table;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.type.TypeKind;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The table option retention: the age beyond which partitions are dropped.
 *
 * @param text the interval as SQL prints it
 */
public record Retention(String text, int months, int days, long micros) {
    private static final Set<TypeKind> TIME_KINDS = EnumSet.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    public static Optional<Retention> findFor(TableMetadata table) {
        return Optional.of(table.getExtensions().getValue(Extension.TABLE_RETENTION))
                .filter(value -> !value.isEmpty())
                .map(BinaryReader::new)
                .map(reader ->
                        new Retention(reader.readString(), reader.readInt(), reader.readInt(), reader.readLong()));
    }

    /** Returns the partition key columns that can give a partition its age. A table with a retention has exactly one. */
    public static List<Column> listTimeColumns(TableMetadata table) {
        return table.getPartitionKey().stream()
                .filter(column -> TIME_KINDS.contains(column.type().kind()))
                .toList();
    }

    public ByteString encode() {
        return new BinaryWriter().writeFields(text, months, days, micros).toBytes();
    }

    /** Returns the condition on the partitions that have expired at now. A date expires with its last moment in UTC. */
    public KeyCondition createExpiryCondition(TableMetadata table, Instant now) {
        Column column = listTimeColumns(table).getFirst();
        OffsetDateTime cutoff =
                now.atOffset(ZoneOffset.UTC).minusMonths(months).minusDays(days).minus(micros, ChronoUnit.MICROS);
        return new KeyCondition(
                column.id(),
                KeyCondition.Comparison.LESS,
                column.type().kind() == TypeKind.DATE
                        ? cutoff.toLocalDate().toEpochDay()
                        : TimeUnit.SECONDS.toMicros(cutoff.toEpochSecond()));
    }
}
