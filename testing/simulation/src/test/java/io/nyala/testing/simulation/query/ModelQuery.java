package io.nyala.testing.simulation.query;

import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.attempt.QueryRequest;
import io.nyala.runtime.attempt.RunOptions;
import java.lang.reflect.Proxy;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A plan for ModelExecution, with its files. Replica set n is the workers n, n + 1 and n + 2. */
record ModelQuery(Shape shape, List<DataFile> files, int workerCount, long shuffleBytes) {
    enum Shape {
        /** The scans send their rows to the coordinator. */
        GATHER,
        /** The scans send their rows by hash to three workers, which send them to the coordinator. */
        SHUFFLE,
        /** The scans send all their rows to one further fragment, as to the build side of a join. */
        RELAY
    }

    private static final long SHUFFLE_BYTES = 24L << 20;

    ModelQuery(Shape shape, List<DataFile> files, int workerCount) {
        this(shape, files, workerCount, SHUFFLE_BYTES);
    }

    /** Returns a shuffle of the same files that every worker receives. */
    ModelQuery toWideShuffle() {
        return new ModelQuery(Shape.SHUFFLE, files, workerCount, workerCount * (64L << 20));
    }

    static ModelQuery createRandom(RandomGenerator random, int workerCount) {
        int fileCount = 1 + random.nextInt(random.nextBoolean() ? 3 : 3 * workerCount);
        int maxRowCount = random.nextInt(20) == 0 ? 12_000 : 20;
        return new ModelQuery(
                Shape.values()[random.nextInt(Shape.values().length)],
                Stream.generate(() -> createFile(
                                random.nextLong(1L << 40),
                                1 + random.nextInt(maxRowCount),
                                random.nextInt(workerCount)))
                        .limit(fileCount)
                        .toList(),
                workerCount);
    }

    /** Returns a query with one file in each of replicaSetIds. */
    static ModelQuery create(Shape shape, int workerCount, int rowsPerFile, int... replicaSetIds) {
        return new ModelQuery(
                shape,
                IntStream.range(0, replicaSetIds.length)
                        .mapToObj(index -> createFile(index + 1, rowsPerFile, replicaSetIds[index]))
                        .toList(),
                workerCount);
    }

    long[] getExpectedRows() {
        return files.stream()
                .flatMapToLong(file -> Arrays.stream(ModelExecution.createRows(file)))
                .sorted()
                .toArray();
    }

    QueryRequest createRequest(RunOptions options) {
        TableMetadata table =
                createFake(TableMetadata.class, Map.of("getColumnMapping", _ -> new ColumnMapping(Map.of())));
        IntFunction<ReplicaSet> setFactory = id -> new ReplicaSet(
                id,
                IntStream.range(0, 3)
                        .mapToObj(offset -> "worker-" + (id + offset) % workerCount)
                        .toList(),
                0);
        MetadataSnapshot snapshot = createFake(
                MetadataSnapshot.class,
                Map.of(
                        "getVersion",
                        _ -> 1L,
                        "hasFeature",
                        _ -> true,
                        "getWorkerLifecycle",
                        _ -> WorkerLifecycle.ACTIVE,
                        "getReplicaSet",
                        arguments -> setFactory.apply((Integer) arguments[0]),
                        "getReplicaSets",
                        _ -> IntStream.range(0, workerCount)
                                .mapToObj(setFactory)
                                .toList()));
        return new QueryRequest(
                new PlannedQuery(
                        createPlan(), List.of(new BoundScan(table, List.copyOf(files))), new IdentityHashMap<>()),
                snapshot,
                () -> snapshot,
                _ -> _ -> true,
                new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE),
                options,
                () -> 0);
    }

    private DistributedPlan createPlan() {
        PlanNode scan = new PlanNode.TableScan(0, 1, "readings", List.of(), Expression.Literal.TRUE, List.of(), false);
        List<Fragment> fragments = new ArrayList<>();
        fragments.add(createFragment(0, createSource(1), Fragment.Placement.COORDINATOR, Fragment.Output.RESULT, 0));
        if (shape != Shape.GATHER) {
            long inputBytes = shape == Shape.SHUFFLE ? shuffleBytes : 0;
            fragments.add(
                    createFragment(1, createSource(2), Fragment.Placement.HASH, Fragment.Output.BROADCAST, inputBytes));
        }
        Fragment.Output output = shape == Shape.SHUFFLE ? Fragment.Output.HASH : Fragment.Output.BROADCAST;
        fragments.add(createFragment(fragments.size(), scan, Fragment.Placement.SOURCE, output, 0));
        return new DistributedPlan(fragments);
    }

    private static PlanNode createSource(int fragmentId) {
        return new PlanNode.RemoteSource(fragmentId, List.of());
    }

    private static Fragment createFragment(
            int id, PlanNode root, Fragment.Placement placement, Fragment.Output output, long inputBytes) {
        return new Fragment(id, root, placement, output, List.of(), inputBytes, id);
    }

    private static DataFile createFile(long fileId, int rowCount, int replicaSetId) {
        return new DataFile(fileId, 1, rowCount, 0, replicaSetId, 0, List.of());
    }

    /** Returns an instance of type that answers only the methods of answersByName, from their arguments. */
    private static <T> T createFake(Class<T> type, Map<String, Function<Object[], Object>> answersByName) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Function<Object[], Object> answer = answersByName.get(method.getName());
                    if (answer == null) {
                        throw new UnsupportedOperationException(method.getName());
                    }
                    return answer.apply(arguments);
                }));
    }
}
