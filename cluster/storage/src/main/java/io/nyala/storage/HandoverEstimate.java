package io.nyala.storage;

/**
 * What determines the duration of a worker's handover.
 *
 * @param sizeBytes what its files cost the repair rate, including those of an undo and of temporary tables
 * @param repairBytesPerSecond the lowest repair rate among the workers
 */
public record HandoverEstimate(long sizeBytes, long repairBytesPerSecond) {}
