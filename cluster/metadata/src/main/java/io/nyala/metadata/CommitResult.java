package io.nyala.metadata;

/** @param duplicateLabel true if a Change.RecordLabel matched an earlier commit, so that nothing was applied */
public record CommitResult(long version, boolean duplicateLabel) {}
