package io.nyala.benchmark.freight.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import io.nyala.benchmark.freight.data.DataOptions;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.query.FreightQuery;
import io.nyala.benchmark.freight.query.QueryClass;
import io.nyala.benchmark.planning.OfflinePlanner;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.state.MetadataState;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.plan.PlanPrinter;
import io.nyala.rpc.NodeAddress;
import io.nyala.runtime.admission.QueryCost;
import io.nyala.runtime.schedule.Exclusions;
import io.nyala.runtime.schedule.FragmentScheduler;
import io.nyala.runtime.schedule.Participant;
import io.nyala.runtime.schedule.RelayGroups;
import io.nyala.runtime.schedule.RouteTable;
import io.nyala.runtime.schedule.Schedule;
import io.nyala.runtime.schedule.SchedulingHistory;
import io.nyala.runtime.schedule.SchedulingInput;
import io.nyala.worker.exchange.FrameRelay;
import io.nyala.worker.proto.RelayGroup;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command "benchmark freight plans". It shows the width of the fleet's queries, which a slice does not have. */
@Command(name = "plans", description = "Plans and schedules the queries for an idle cluster of any size, in this JVM")
public final class PlansCommand implements Runnable {
    private static final List<String> FIGURE_NAMES = List.of(
            "plan ms",
            "schedule ms",
            "files",
            "workers",
            "receivers",
            "streams",
            "if relayed",
            "permits",
            "row limits",
            "sampled",
            "scan ms",
            "longest scan");
    private static final long NODE_OPENING_NANOS = 4_000_000;

    @Mixin
    private DataOptions dataOptions = new DataOptions();

    @Option(names = "--queries", description = "Default ${DEFAULT-VALUE}")
    private int queryCount = 10_000;

    @Option(names = "--upserts", description = "Adds the uncompacted files of this many upserts of the live mix")
    private int upsertCount;

    @Option(names = "--explain", description = "Prints one plan of each template")
    private boolean explainsPlans;

    private final Map<String, List<double[]>> figuresByTemplate = new TreeMap<>();
    private final Map<String, Double> workNanosByWorker = new HashMap<>();
    private final Map<Long, Multiset<String>> readerNamesByFileId = new HashMap<>();

    @Override
    public void run() {
        FreightData data = dataOptions.createData();
        MetadataState state = FleetMetadata.createState(data, dataOptions.getWorkerCount(), upsertCount);
        MembershipView view = new MembershipView(IntStream.range(0, dataOptions.getWorkerCount())
                .mapToObj(index -> WorkerInfo.createAlive(
                        FleetMetadata.getWorkerName(index), 1, new NodeAddress("localhost", 1), "rack"))
                .toList());
        SplittableRandom random = new SplittableRandom(1);
        // Half of the lookups read cold tables, which state lacks.
        for (QueryClass queryClass : EnumSet.range(QueryClass.DASHBOARD, QueryClass.HEAVY)) {
            for (int index = 0; index < queryCount * queryClass.getShare(); index++) {
                measureQuery(queryClass, FreightQuery.createQuery(data, 1, queryClass, index), state, view, random);
            }
        }
        System.out.printf(
                "%-32s%s%n",
                "medians", FIGURE_NAMES.stream().map("%13s"::formatted).collect(Collectors.joining()));
        figuresByTemplate.forEach((name, samples) -> System.out.printf(
                "%-32s%s%n",
                name,
                IntStream.range(0, FIGURE_NAMES.size())
                        .mapToObj(index -> "%13.1f"
                                .formatted(Quantiles.median()
                                        .compute(samples.stream()
                                                .mapToDouble(figures -> figures[index])
                                                .toArray())))
                        .collect(Collectors.joining())));
        System.out.printf(
                "The busiest worker has %.2f times the mean scan work. %.0f%% of the reads are on the file's most used replica%n",
                Collections.max(workNanosByWorker.values())
                        * view.getWorkers().size()
                        / workNanosByWorker.values().stream()
                                .mapToDouble(nanos -> nanos)
                                .sum(),
                100.0
                        * readerNamesByFileId.values().stream()
                                .mapToInt(names -> names.entrySet().stream()
                                        .mapToInt(Multiset.Entry::getCount)
                                        .max()
                                        .orElse(0))
                                .sum()
                        / readerNamesByFileId.values().stream()
                                .mapToInt(Multiset::size)
                                .sum());
    }

    private void measureQuery(
            QueryClass queryClass,
            FreightQuery query,
            MetadataState state,
            MembershipView view,
            SplittableRandom random) {
        List<WorkerInfo> workers = view.getWorkers();
        SchedulingInput input = new SchedulingInput(
                view,
                workers.get(random.nextInt(workers.size())),
                setId -> state.getReplicaSet(setId).workerNames(),
                _ -> _ -> true,
                new Exclusions(),
                new SchedulingHistory(() -> 0),
                1,
                queryClass == QueryClass.SWEEP ? 0 : NODE_OPENING_NANOS,
                true,
                random,
                Map.of());
        long startNanos = System.nanoTime();
        PlannedQuery plan = OfflinePlanner.planQuery(state, query.sql(), workers.size());
        long plannedNanos = System.nanoTime();
        Schedule schedule = FragmentScheduler.createSchedule(
                plan.plan(), scanId -> plan.scans().get(scanId).files(), input);
        long scheduledNanos = System.nanoTime();
        List<Participant> nodes = schedule.participants();
        String name = queryClass.name().toLowerCase(Locale.ROOT) + " " + query.templateName();
        if (explainsPlans && !figuresByTemplate.containsKey(name)) {
            System.out.println(name + "\n" + String.join("\n", PlanPrinter.formatPlan(plan.plan(), plan)));
        }
        figuresByTemplate.computeIfAbsent(name, _ -> new ArrayList<>()).add(new double[] {
            (double) (plannedNanos - startNanos) / 1e6,
            (double) (scheduledNanos - plannedNanos) / 1e6,
            plan.scans().stream().mapToInt(scan -> scan.files().getFileCount()).sum(),
            nodes.size(),
            schedule.consumerIds().values().stream()
                    .mapToInt(id -> schedule.nodesByFragmentId().get(id).size())
                    .max()
                    .orElse(0),
            countMessages(schedule, false),
            countMessages(schedule, true),
            (double) countPermits(plan, schedule),
            plan.checks().rowLimits().size(),
            plan.checks().isSampledFirst() ? 1 : 0,
            nodes.stream().mapToDouble(Participant::getWorkNanos).sum() / 1e6,
            nodes.stream().mapToDouble(Participant::getWorkNanos).max().orElse(0) / 1e6
        });
        for (Participant node : nodes) {
            workNanosByWorker.merge(node.getWorker().name(), node.getWorkNanos(), Double::sum);
            node.getFilesByScanId()
                    .values()
                    .forEach(files -> files.listFiles()
                            .forEach(file -> readerNamesByFileId
                                    .computeIfAbsent(file.fileId(), _ -> HashMultiset.create())
                                    .add(node.getWorker().name())));
        }
    }

    /** Returns the messages that end all streams, without their acknowledgements. */
    private static double countMessages(Schedule schedule, boolean areStreamsSmall) {
        double messageCount = 0;
        for (int fragmentId : schedule.consumerIds().keySet()) {
            RouteTable routes = schedule.routeTables().get(fragmentId);
            Map<Participant, RelayGroup> groups =
                    areStreamsSmall ? RelayGroups.assignGroups(schedule, fragmentId) : Map.of();
            for (Participant sender : schedule.nodesByFragmentId().get(fragmentId)) {
                int receiverCount = routes == null
                        ? schedule.getReceivers(fragmentId).size()
                        : routes.getRoutes(sender).size();
                RelayGroup group = groups.get(sender);
                messageCount += group == null
                        ? receiverCount
                        : Math.ceilDiv(receiverCount, FrameRelay.getGroupSize(receiverCount))
                                + (double) receiverCount / group.getSenderCount();
            }
        }
        return messageCount;
    }

    private static long countPermits(PlannedQuery plan, Schedule schedule) {
        QueryCost cost = QueryCost.estimateCost(plan);
        ResourceRequest request = cost.createRequest(
                new Role(1, "analyst", false, true, null, List.of()),
                cost.isLarge() ? Admission.OPTIMISTIC : Admission.NONE);
        return schedule.participants().stream()
                .filter(node -> cost.isLarge()
                        && QueryCost.needsPermit(
                                request,
                                QueryCost.computeNodeBytes(
                                        request,
                                        node.getFragmentIds(),
                                        id -> schedule.nodesByFragmentId()
                                                .get(id)
                                                .size()),
                                schedule.participants().size()))
                .count();
    }
}
