package io.nyala.parquet.write;

/** @param checksum the CRC32C of the whole file */
public record WrittenFile(long sizeBytes, long rowCount, int checksum) {}
