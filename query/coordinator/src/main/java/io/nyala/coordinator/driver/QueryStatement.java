package io.nyala.coordinator.driver;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.proto.QueryInfo;
import java.util.Collection;
import java.util.function.Consumer;

/** Receives the record of what the queries of one statement read and cost. */
public interface QueryStatement {
    TrackedQuery getTrackedQuery();

    /** Updates the statement's row of the query history, unless the statement is only being described. */
    void updateInfo(Consumer<QueryInfo.Builder> update);

    /** Adds a relation to the transaction's read set. If readsRows is false, the read is one of its columns only. */
    void recordRead(MetadataSnapshot committedSnapshot, int relationId, boolean readsRows);

    /** Adds the names of the tables and views of objectIds to the statement's row of the query history. */
    void recordTables(MetadataSnapshot snapshot, Collection<Integer> objectIds);

    /** Whether the statement is an EXPLAIN, or the prepared statement that one executes. */
    boolean isExplained();

    /** Counts a planning, and returns whether the statement has been planned often enough to cache its plan. */
    boolean recordPlanning();
}
