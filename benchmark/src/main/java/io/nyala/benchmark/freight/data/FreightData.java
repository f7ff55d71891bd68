package io.nyala.benchmark.freight.data;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/**
 * The freight data set as pure functions of a row key. The generator writes these values to Parquet, and the expected
 * results are computed from them again, without any file.
 */
public final class FreightData {
    /** The value of a column function that stands for SQL NULL. */
    public static final long NULL = Long.MIN_VALUE;

    public static final int DAY_COUNT = 730;
    /** Days are numbered from 0. Day DAY_COUNT and later ones are written while the workload runs. */
    public static final LocalDate FIRST_DATE = LocalDate.of(2025, 1, 1);

    static final long MICROS_PER_SECOND = 1_000_000;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    public final long seed;
    public final double scale;
    public final boolean hasAllTables;
    /** The part of the fleet's workers that a slice has, which scale already includes, or 1. */
    public final double sliceShare;
    /** Earlier days of shipments and events have no files. */
    final int firstStoredDay;

    public final Dimensions dimensions;
    public final Shipments shipments;
    public final ShipmentEvents events;
    public final SensorReadings readings;
    public final ColdTables coldTables;

    public FreightData(long seed, double scale, boolean hasAllTables) {
        this(seed, scale, hasAllTables, 1, 0);
    }

    public FreightData(long seed, double scale, boolean hasAllTables, double sliceShare, int firstStoredDay) {
        this.sliceShare = sliceShare;
        this.firstStoredDay = firstStoredDay;
        this.seed = seed;
        this.scale = scale;
        this.hasAllTables = hasAllTables;
        this.dimensions = new Dimensions(this);
        this.shipments = new Shipments(this);
        this.events = new ShipmentEvents(this);
        this.readings = new SensorReadings(this);
        this.coldTables = new ColdTables(this);
    }

    /** Whether each worker has the fleet's number of partitions of sensor readings. */
    public boolean hasFleetPartitions() {
        return hasAllTables || sliceShare < 1;
    }

    public List<TableSpec> getHotTables() {
        List<TableSpec> tables = new ArrayList<>(dimensions.getTables());
        tables.addAll(List.of(shipments.getTable(), events.getTable(), readings.getTable()));
        return tables;
    }

    public static LocalDate getDate(long day) {
        return FIRST_DATE.plusDays(day);
    }

    static long getEpochDay(long day) {
        return FIRST_DATE.toEpochDay() + day;
    }

    static long getEpochMicros(long day, long secondOfDay) {
        return (getEpochDay(day) * 86_400 + secondOfDay) * MICROS_PER_SECOND;
    }

    /** Returns a value from 0 to bound - 1 that depends on the seed, key and stream. */
    long drawUniform(long key, int stream, long bound) {
        return Math.unsignedMultiplyHigh(mixBits(key, stream), bound);
    }

    /** Returns a value from 0 to bound - 1 whose frequency falls as 1 / value: each power of two is equally likely. */
    long drawZipf(long key, int stream, long bound) {
        long bits = mixBits(key, stream);
        int exponent = (int) Math.unsignedMultiplyHigh(bits, Long.SIZE - Long.numberOfLeadingZeros(bound));
        long value = (1L << exponent) - 1 + (bits & ((1L << exponent) - 1));
        return value < bound ? value : value - bound;
    }

    /** Returns value, or NULL for percent of the keys. */
    long drawNullable(long key, int stream, int percent, long value) {
        return drawUniform(key, stream, 100) < percent ? NULL : value;
    }

    /** Returns a row count around scale * meanRowCount. The largest is ten times the smallest. */
    int drawRowCount(long key, int stream, double meanRowCount) {
        return (int) Math.ceil(scale * meanRowCount * (double) (200 + drawUniform(key, stream, 1801)) / 1100);
    }

    private long mixBits(long key, int stream) {
        long bits = (key + (seed * 1024 + stream) * GOLDEN_RATIO) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 31)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 29);
    }
}
