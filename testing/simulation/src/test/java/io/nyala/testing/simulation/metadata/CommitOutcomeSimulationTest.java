package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.state.CatalogStore;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.rpc.Registration;
import io.nyala.testing.simulation.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Delays commit messages and their responses beyond the deadline and across elections, and breaks their connections, so that
 * several copies of a commit are in flight. Then it compares the outcome of each client with a replay of the log.
 */
class CommitOutcomeSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("nyala.simulation.seeds", 20);
    private static final int STEP_COUNT = 600;
    private static final Duration STEP = Duration.ofMillis(100);
    private static final Duration MAX_DELAY = Duration.ofSeconds(40);
    /** These two schemas compete for one name, so a rejected commit can be valid a moment later. */
    private static final List<Integer> CONTENDED_IDS =
            List.of(MetadataSnapshot.FIRST_OBJECT_ID, MetadataSnapshot.FIRST_OBJECT_ID + 1);

    /** @param schemaId the schema that the commit creates, by which the log shows it */
    private record Outcome(
            int schemaId,
            long startNanos,
            long endNanos,
            @Nullable SqlState errorState) {}

    @Test
    void everyOutcomeMatchesTheLog() {
        IntStream.range(0, SEED_COUNT)
                .forEach(seed -> assertThat(findViolations(seed, FenceRule.ALL))
                        .as("seed %d", seed)
                        .isEmpty());
    }

    /** A copy that is in flight at the deadline would turn a series of refusals into an unknown outcome. */
    @Test
    void commitThatIsRefusedUntilItsDeadlineFailsDefinitely() {
        MetadataCluster cluster = new MetadataCluster(1, 1, 2, FenceRule.ALL);
        cluster.network.getProcess("worker-1").killProcess();
        cluster.simulator.runFor(Duration.ofSeconds(5));
        cluster.network.setMessageDelays(
                (messageType, _) -> messageType == MetadataMessages.COMMIT ? Duration.ofMillis(40) : Duration.ZERO);
        for (int extraMillis = 0; extraMillis < 100; extraMillis += 20) {
            CompletableFuture<?> commit = cluster.getService("worker-0")
                    .submitCommit(
                            List.of(createSchema(MetadataSnapshot.FIRST_OBJECT_ID)),
                            List.of(),
                            true,
                            MetadataService.TIMEOUT.plusMillis(extraMillis));
            cluster.simulator.runFor(MetadataService.TIMEOUT.plusSeconds(1));
            assertThat(NyalaException.from(commit.exceptionNow()).getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
        }
    }

    @Test
    void workerLearnsTheAgeOfAnOutageOfTheWitnesses() {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            List<String> names = List.of("worker-1", "worker-2");
            MetadataService service = run.cluster.getService("worker-0");
            run.pauseNodes(names.subList(0, 1));
            run.simulator.runFor(Duration.ofSeconds(5));
            assertThat(service.getCommitOutageNanos()).isZero();

            run.pauseNodes(names.subList(1, 2));
            run.simulator.runFor(Duration.ofSeconds(4));
            assertThat(Duration.ofNanos(service.getCommitOutageNanos()))
                    .isBetween(Duration.ofMillis(3500), Duration.ofMillis(5500));

            run.resumeNodes(names);
            run.simulator.runFor(Duration.ofSeconds(2));
            assertThat(service.getCommitOutageNanos()).isZero();
        });
    }

    @Test
    void outageOfASilentCatalogCountsFromItsLastAnswer() {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            List<String> names = List.copyOf(run.cluster.catalog.names);
            MetadataService service = run.cluster.getService("worker-0");
            run.pauseNodes(names);
            for (int seconds = 3; seconds <= 12; seconds += 3) {
                run.simulator.runFor(Duration.ofSeconds(3));
                assertThat(Duration.ofNanos(service.getCommitOutageNanos()))
                        .isCloseTo(Duration.ofSeconds(seconds), Duration.ofSeconds(1));
            }
            run.resumeNodes(names);
        });
    }

    /** On a slow machine, the replicas start seconds before one serves. */
    @Test
    void writeAfterALongOutageWaitsOnlyWhileReplicasReturn() {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            List<String> names = List.copyOf(run.cluster.catalog.names);
            run.killNodes(names);
            run.simulator.runFor(Duration.ofSeconds(20));
            run.startNodes(names.subList(0, 1));
            run.simulator.runFor(Duration.ofSeconds(20));
            CompletableFuture<Long> refusedWrite =
                    run.cluster.getService("worker-0").submitWriteStart(true, false, MetadataService.TIMEOUT);
            run.simulator.runFor(Duration.ofSeconds(3));
            assertThat(NyalaException.from(refusedWrite.exceptionNow()).getSqlState())
                    .isEqualTo(SqlState.CANNOT_CONNECT_NOW);

            run.killNodes(names.subList(0, 1));
            run.startNodes(names.subList(1, 2));
            CompletableFuture<Long> write =
                    run.cluster.getService("worker-0").submitWriteStart(true, false, MetadataService.TIMEOUT);
            run.simulator.runFor(Duration.ofSeconds(5));
            assertThat(write).isNotDone();
            run.startNodes(names);

            assertThat(run.waitFor(write)).isTrue();
        });
    }

    @ParameterizedTest
    @CsvSource({"COMMIT_EXPIRES, after the later", "REJECTION_COVERS_ALL_COPIES, although it failed"})
    void plantedDefectIsFound(FenceRule disabledRule, String expectedViolation) {
        Set<FenceRule> rules = EnumSet.complementOf(EnumSet.of(disabledRule));
        assertThat(IntStream.range(0, SEED_COUNT)
                        .anyMatch(seed -> findViolations(seed, rules).stream()
                                .anyMatch(violation -> violation.contains(expectedViolation))))
                .isTrue();
    }

    private static List<String> findViolations(int seed, Set<FenceRule> rules) {
        MetadataCluster cluster = new MetadataCluster(seed, seed % 4 == 0 ? 1 : 3, 4, rules);
        Simulator simulator = cluster.simulator;
        RandomGenerator random = simulator.getRandom();
        CONTENDED_IDS.forEach(id -> cluster.getService("worker-0")
                .submitCommit(List.of(createSchema(id)), List.of(), true, MetadataService.TIMEOUT));
        simulator.runFor(Duration.ofSeconds(1));
        cluster.network.setMessageDelays((messageType, connection) -> {
            if (messageType != MetadataMessages.COMMIT || random.nextInt(4) > 0) {
                return Duration.ZERO;
            } else if (random.nextInt(8) == 0) {
                connection.close("the simulation breaks the connection");
            }
            return simulator.chooseDuration(random.nextBoolean() ? MAX_DELAY : Duration.ofSeconds(4));
        });
        List<Outcome> outcomes = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
            startCommit(cluster, CONTENDED_IDS.getLast() + 1 + step, outcomes);
            if (random.nextInt(50) == 0) {
                deposeLeader(cluster);
            }
            simulator.runFor(STEP);
        }
        simulator.runFor(MAX_DELAY.multipliedBy(2));
        assertThat(outcomes).hasSize(STEP_COUNT).anyMatch(outcome -> outcome.errorState() == null);
        return compareOutcomes(outcomes, replayLog(cluster));
    }

    private static void startCommit(MetadataCluster cluster, int schemaId, List<Outcome> outcomes) {
        Simulator simulator = cluster.simulator;
        int renamedId = simulator.chooseElement(CONTENDED_IDS);
        Change rename =
                new Change.RenameSchema(renamedId, simulator.getRandom().nextBoolean() ? "contended" : "r" + schemaId);
        long startNanos = simulator.getNanos();
        cluster.getService(simulator.chooseElement(cluster.getWorkerNames()))
                .submitCommit(
                        List.of(createSchema(schemaId), rename),
                        List.of(),
                        simulator.getRandom().nextBoolean(),
                        MetadataService.TIMEOUT)
                .whenComplete((_, error) -> outcomes.add(new Outcome(
                        schemaId,
                        startNanos,
                        simulator.getNanos(),
                        error == null ? null : NyalaException.from(error).getSqlState())));
    }

    private static void deposeLeader(MetadataCluster cluster) {
        cluster.catalog.findLeaderName().ifPresent(name -> {
            if (cluster.simulator.getRandom().nextInt(3) == 0) {
                cluster.catalog.startReplica(name);
            } else {
                Registration partition = cluster.network.addPartition(
                        (sender, receiver) -> cluster.catalog.names.containsAll(List.of(sender, receiver))
                                && (sender.equals(name) || receiver.equals(name)));
                cluster.simulator.schedule(cluster.simulator.chooseDuration(Duration.ofSeconds(5)), partition::close);
            }
        });
    }

    /** Returns the version that created each schema. */
    private static Map<Integer, Long> replayLog(MetadataCluster cluster) {
        CatalogStore store = new CatalogStore();
        Map<Integer, Long> versionsBySchemaId = new HashMap<>();
        store.setVersionListener(_ -> store.getState()
                .getSchemas()
                .forEach(schema -> versionsBySchemaId.putIfAbsent(
                        schema.id(), store.getState().getVersion())));
        for (CatalogDisk.Entry entry :
                cluster.catalog.disks.get(cluster.catalog.findLeaderName().orElseThrow()).entries) {
            try {
                if (entry.content() != null) {
                    store.applyEntry(entry.content());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return versionsBySchemaId;
    }

    private static List<String> compareOutcomes(List<Outcome> outcomes, Map<Integer, Long> versionsBySchemaId) {
        List<String> violations = new ArrayList<>();
        for (Outcome outcome : outcomes) {
            Long version = versionsBySchemaId.get(outcome.schemaId());
            if (version == null) {
                if (outcome.errorState() == null) {
                    violations.add("the log lacks the acknowledged " + outcome);
                }
            } else if (outcome.errorState() != null && outcome.errorState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                violations.add("the log has " + outcome + " although it failed");
            } else {
                outcomes.stream()
                        .filter(later -> later.errorState() == null
                                && later.startNanos() >= outcome.endNanos()
                                && versionsBySchemaId.getOrDefault(later.schemaId(), Long.MAX_VALUE) < version)
                        .findFirst()
                        .ifPresent(later -> violations.add("the log has " + outcome + " after the later " + later));
            }
        }
        return violations;
    }

    private static Change createSchema(int schemaId) {
        return new Change.CreateSchema(schemaId, "s" + schemaId, Role.ADMINISTRATOR_ID);
    }
}
