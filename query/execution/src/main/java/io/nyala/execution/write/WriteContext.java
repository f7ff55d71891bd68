package io.nyala.execution.write;

/**
 * The file ids that one node may use in one attempt of a write: FileIds.createFileId(writeId, sequence) for each
 * sequence from firstSequence to endSequence - 1. No two nodes or attempts may have overlapping ranges.
 */
public record WriteContext(long writeId, int firstSequence, int endSequence) {}
