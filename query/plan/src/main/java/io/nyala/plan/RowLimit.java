package io.nyala.plan;

/**
 * The most rows that an operator may emit on one worker before its plan counts as misestimated.
 *
 * @param nodeIndex the index of the operator in the pre-order of its fragment
 */
public record RowLimit(int fragmentId, int nodeIndex, long maxRowCount) {}
