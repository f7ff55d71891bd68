package io.nyala.plan.routing;

import java.util.List;

/**
 * The keys that each receiver of one sending node needs.
 *
 * @param rangesByReceiver for each of at least one receiver, its ascending and disjoint ranges
 * @param keepsUnmatchedRows whether the first receiver also gets the rows whose key is NULL or in no range
 */
public record KeyRoutes(List<List<KeyRange>> rangesByReceiver, boolean keepsUnmatchedRows) {}
