package io.nyala.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardAssignmentTest {
    private static final int TABLE_COUNT = 200;
    private static final List<String> WORKER_NAMES =
            IntStream.range(0, 25).mapToObj(index -> "worker-" + index).toList();

    @Test
    void spreadsTheShardsOverAllWorkers() {
        List<String> ownerNames = listOwners(WORKER_NAMES);

        assertThat(WORKER_NAMES)
                .allSatisfy(name ->
                        assertThat(ownerNames.stream().filter(name::equals)).hasSizeBetween(90, 170));
    }

    @Test
    void movesOnlyTheShardsOfAWorkerThatLeaves() {
        List<String> oldOwnerNames = listOwners(WORKER_NAMES);
        List<String> newOwnerNames = listOwners(WORKER_NAMES.subList(1, WORKER_NAMES.size()));

        assertThat(IntStream.range(0, oldOwnerNames.size())
                        .filter(index -> !oldOwnerNames.get(index).equals(newOwnerNames.get(index)))
                        .mapToObj(oldOwnerNames::get))
                .containsOnly(WORKER_NAMES.getFirst());
    }

    @Test
    void assignsNothingToAnUnavailableWorker() {
        assertThat(new ShardAssignment(WORKER_NAMES, "other").getShardMask(1)).isZero();
        assertThat(new ShardAssignment(List.of(), "other").getShardMask(1)).isZero();
    }

    /** Returns the owner of each shard of each table, and asserts that there is exactly one. */
    private static List<String> listOwners(List<String> workerNames) {
        return IntStream.range(0, TABLE_COUNT * ShardAssignment.SHARD_COUNT)
                .mapToObj(index -> {
                    List<String> ownerNames = workerNames.stream()
                            .filter(name -> ShardAssignment.containsPartition(
                                    new ShardAssignment(workerNames, name)
                                            .getShardMask(index / ShardAssignment.SHARD_COUNT),
                                    index))
                            .toList();
                    assertThat(ownerNames).hasSize(1);
                    return ownerNames.getFirst();
                })
                .toList();
    }
}
