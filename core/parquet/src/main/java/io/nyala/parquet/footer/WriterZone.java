package io.nyala.parquet.footer;

import io.nyala.vector.LongVector;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.TimeZone;
import java.util.function.LongUnaryOperator;

/**
 * The zone from which Hive converted timestamps without a zone to UTC, before it stored them as INT96.
 *
 * @param usesLegacyRules whether the offsets were those of java.util.TimeZone, which has no local mean time before 1900
 */
public record WriterZone(ZoneId zoneId, boolean usesLegacyRules) {
    /** Returns column with INT96 timestamps that are read as the local times which the writer saw, except as timestamptz. */
    public FileColumn.Supported markTimestamps(FileColumn.Supported column) {
        return column.replaceScalars(leaf -> leaf.scalar().format() == PhysicalFormat.INT96_TIMESTAMP
                ? leaf.scalar().withWriterZone(this)
                : leaf.scalar());
    }

    /** Returns the version of this JDK's rules for zoneId, or "" for a fixed offset. */
    public String getRulesVersion() {
        return ZoneRulesProvider.getAvailableZoneIds().contains(zoneId.getId())
                ? ZoneRulesProvider.getVersions(zoneId.getId()).lastKey()
                : "";
    }

    /** Converts UTC timestamps in place. */
    public void convertToLocalTimes(LongVector vector) {
        LongUnaryOperator offsetFunction = createOffsetFunction();
        long[] micros = vector.values();
        for (int row = 0; row < vector.size(); row++) {
            long offsetSeconds = offsetFunction.applyAsLong(Math.floorDiv(micros[row], 1_000_000));
            micros[row] = Math.addExact(micros[row], offsetSeconds * 1_000_000);
        }
    }

    /** The result maps an epoch second to its offset in seconds. */
    private LongUnaryOperator createOffsetFunction() {
        if (usesLegacyRules) {
            TimeZone legacyZone = TimeZone.getTimeZone(zoneId.normalized());
            return epochSecond -> legacyZone.getOffset(epochSecond * 1000) / 1000;
        }
        ZoneRules rules = zoneId.getRules();
        return epochSecond ->
                rules.getOffset(Instant.ofEpochSecond(epochSecond)).getTotalSeconds();
    }
}
