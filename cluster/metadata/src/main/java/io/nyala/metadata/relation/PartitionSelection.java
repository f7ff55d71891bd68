package io.nyala.metadata.relation;

import java.util.List;

/** A set of partitions of one table, including those that do not exist yet. */
public sealed interface PartitionSelection {
    PartitionSelection ALL = new Matching(List.of());

    /** The partitions that satisfy all conditions. */
    record Matching(List<KeyCondition> conditions) implements PartitionSelection {}

    /** @param partitions each is a list of values in partition key order */
    record Listed(List<List<Object>> partitions) implements PartitionSelection {}
}
