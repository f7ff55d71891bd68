package io.nyala.runtime.schedule;

import io.nyala.common.NyalaException;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.runtime.cache.FileAffinity;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each file to the replica that would finish it first. Adding a worker has a fixed cost, so a small query stays
 * on few workers, and a large one is balanced over all of them. A large one reads each file on its preferred replica,
 * until that worker has an even share.
 */
final class ReplicaChooser {
    private static final double MAX_LOAD_PENALTY = 500;
    private static final double SLOW_PENALTY = 1e4;
    private static final double AVOIDED_PENALTY = 1e7;
    private static final double SUSPECT_PENALTY = 1e18;
    /** The worker may lack the file, so it is asked only if no other replica can be reached. */
    private static final double UNCONFIRMED_PENALTY = 1e12;

    private static final double UNUSED_WORKER_PENALTY = 20;
    private static final double RECEIVER_SPEED_EXPONENT = 3;
    private static final double JITTER = 0.2;
    /**
     * A query over few files takes the best replica of each, however small its lead. In a busy cluster its slowdowns get
     * log-normal noise of up to this standard deviation, so that a worker's share changes gradually with its load.
     */
    private static final double MAX_NOISE_DEVIATION = 0.6;

    private static final double NOISE_DEVIATION_PER_LOAD = 0.015;
    private static final int MAX_NOISY_FILES_PER_WORKER = 4;

    /** With this many files, shares follow the workers' speeds, and jitter would only unbalance them. */
    private static final int PROPORTIONAL_FILES_PER_WORKER = 16;
    /** Each further stream of a shuffle costs its sender and its receiver this share of a start message and a report. */
    private static final double STREAM_OPENING_SHARE = 0.25;

    /** From this many workers on, their measured speeds differ, and one query's work is a small part of any load. */
    static final int LARGE_CLUSTER_WORKER_COUNT = 16;
    /** A query with this much work per worker occupies a whole small cluster. */
    private static final double MIN_OCCUPYING_NANOS = 2e6;
    /** The estimates cover the decoding of numbers. Text and later operators make a large query cost several times that. */
    private static final double TOTAL_WORK_PER_SCAN_WORK = 5;

    private static final double MAX_HOLDER_SLOWDOWN = 10;
    /** The share of one worker's time that each replica or cached copy of a file should have to give to it. */
    private static final double SHARE_PER_COPY = 0.015;

    private static final int MAX_COPY_COUNT = 12;
    private static final double CACHING_PENALTY = 1.3;
    /** Sending a file whose scan takes less processor time costs its replica more than many scans do. */
    private static final double MIN_CACHED_CPU_NANOS = 1e6;

    private static final long MAX_CACHED_FILE_BYTES = 32 << 20;

    private final SchedulingInput input;
    private final Map<String, Participant> candidatesByName = new HashMap<>();
    private final Int2ObjectMap<List<Participant>> candidatesBySetKey = new Int2ObjectOpenHashMap<>();
    private final List<Participant> participants = new ArrayList<>();
    private final double occupyingWorkNanos;
    private final boolean isLargeCluster;

    /** Whether most workers of a small cluster are congested. Shares that follow their queues would oscillate. See journal/resource-groups.md. */
    private final boolean isSaturated;

    private final double jitter;
    private final double noiseDeviation;
    private final double openingNanos;
    private double assignedWorkNanos;

    /** Whether the query is known to occupy a small cluster before assignedWorkNanos shows it. */
    private boolean isOccupying;

    private double totalWorkPerScanWork = TOTAL_WORK_PER_SCAN_WORK;

    /** What each worker would get of the scans so far, if all got the same. */
    private double evenShareNanos;

    /** Whether the attempt uses most workers, whichever replicas it chooses. */
    private boolean isWide;

    /**
     * @param fileCount the files that will be assigned
     * @param receiverCount the nodes to which each scanning worker sends rows
     */
    ReplicaChooser(SchedulingInput input, int fileCount, int receiverCount) {
        this.input = input;
        int workerCount = input.view().getWorkers().size();
        isLargeCluster = workerCount >= LARGE_CLUSTER_WORKER_COUNT;
        isSaturated = !isLargeCluster
                && 2
                                * input.view().getAvailableWorkers().stream()
                                        .filter(worker -> worker.load() >= LoadLevels.CONGESTED)
                                        .count()
                        > workerCount;
        occupyingWorkNanos = isLargeCluster ? Double.POSITIVE_INFINITY : workerCount * MIN_OCCUPYING_NANOS;
        noiseDeviation = isLargeCluster && fileCount < MAX_NOISY_FILES_PER_WORKER * workerCount
                ? Math.min(
                        NOISE_DEVIATION_PER_LOAD * input.history().loadTrends().getMedianLoad(), MAX_NOISE_DEVIATION)
                : 0;
        jitter = isLargeCluster && fileCount >= PROPORTIONAL_FILES_PER_WORKER * workerCount ? 0 : JITTER;
        openingNanos = input.nodeOpeningNanos()
                * (isLargeCluster ? 1 + STREAM_OPENING_SHARE * (receiverCount - 1) / input.processorCount() : 1);
        useWorker(getCandidate(input.localWorker()));
    }

    /** Returns the coordinator, then the other workers in order of first use. */
    List<Participant> getParticipants() {
        return participants;
    }

    /** Call it with the work of a whole scan, before its files are assigned. */
    void expectWork(double workNanos) {
        int workerCount = Math.max(1, input.view().getAvailableWorkers().size());
        evenShareNanos += workNanos / workerCount;
        isWide = evenShareNanos > openingNanos || 2 * participants.size() > workerCount;
    }

    /**
     * Call it before the parts of a divided scan are assigned. They are so few that later ones could not make up for an uneven start.
     *
     * @param workFactor the estimated work of the scan's fragment over scanWorkNanos
     */
    void expectParts(double scanWorkNanos, double workFactor) {
        if (scanWorkNanos * workFactor >= occupyingWorkNanos) {
            isOccupying = true;
            totalWorkPerScanWork = Math.max(totalWorkPerScanWork, workFactor);
        }
    }

    /**
     * @param mayCopy whether a hot file may be scanned from the cache of a worker that has no replica
     * @param skewNanos the further work of file if all the rows that are routed to its scan have its keys
     */
    Participant chooseReplica(String tableName, FileCursor file, double workNanos, boolean mayCopy, double skewNanos) {
        Participant best = null;
        double bestCost = Double.POSITIVE_INFINITY;
        List<Participant> candidates = getReplicaCandidates(file);
        long contentId = file.getContentId();
        for (int index = 0; index < candidates.size(); index++) {
            Participant candidate = candidates.get(index);
            double cost = estimateFinish(candidate, workNanos);
            cost *= cost < bestCost ? getReplicaPenalty(candidate, file, contentId) : 1;
            if (cost < bestCost) {
                best = candidate;
                bestCost = cost;
            }
        }
        if (best == null) {
            throw createUnavailableError(tableName, file);
        }
        if (file.isExternal()) {
            Participant holder = CacheHolders.chooseHolder(candidates, workNanos, evenShareNanos);
            addWork(holder, workNanos);
            return holder;
        }
        if (file.isJoinedFile()) {
            // An automatic rollup has entries only on the replicas that queries choose, and one missing entry ends the
            // attempt.
            Participant holder = Objects.requireNonNullElse(
                    findFastHolder(
                            file,
                            findPreferredReplica(candidates, contentId).worker.name()),
                    best);
            addWork(holder, workNanos);
            return holder;
        }
        Participant preferred = isWide ? findPreferredReplica(candidates, contentId) : null;
        if (preferred != null
                && isWithinEvenShare(preferred, best, workNanos)
                && getReplicaPenalty(preferred, file, contentId) == 1) {
            addWork(preferred, workNanos);
            return preferred;
        }
        Participant cachingWorker = mayCopy ? findCachingWorker(file, workNanos, skewNanos, best, bestCost) : null;
        if (cachingWorker != null) {
            cachingWorker.sourceNamesByFileId.put(file.getFileId(), rankReplicas(tableName, file));
            best = cachingWorker;
        }
        addWork(best, workNanos);
        return best;
    }

    /** Returns the replica that has cached aggregate states of file, unless another replica is much faster. */
    @Nullable
    Participant findStateHolder(FileCursor file, FileAffinity affinity) {
        String holderName = affinity.findWorkerName(file.getContentId());
        return holderName == null ? null : findFastHolder(file, holderName);
    }

    /** Returns the replica of file with holderName, unless another replica is much faster. */
    private @Nullable Participant findFastHolder(FileCursor file, String holderName) {
        Participant holder = null;
        double minSlowdown = Double.POSITIVE_INFINITY;
        for (Participant candidate : getReplicaCandidates(file)) {
            minSlowdown = Math.min(minSlowdown, candidate.slowdown);
            holder = candidate.worker.name().equals(holderName) ? candidate : holder;
        }
        return holder != null
                        && holder.slowdown * getReplicaPenalty(holder, file, file.getContentId())
                                <= MAX_HOLDER_SLOWDOWN * minSlowdown
                ? holder
                : null;
    }

    void addWork(Participant node, double workNanos) {
        useWorker(node);
        node.workNanos += workNanos;
        assignedWorkNanos += workNanos;
    }

    /** Returns the workers that may supply a copy of file, best first. */
    List<String> rankReplicas(String tableName, FileCursor file) {
        if (file.isExternal()) {
            return List.of();
        }
        List<String> names = getReplicaCandidates(file).stream()
                .filter(candidate ->
                        !input.exclusions().isReplicaExcluded(candidate.worker.name(), file.getContentId()))
                .sorted(Comparator.comparingDouble(
                        candidate -> candidate.slowdown * getReplicaPenalty(candidate, file, file.getContentId())))
                .map(candidate -> candidate.worker.name())
                .toList();
        if (names.isEmpty()) {
            throw createUnavailableError(tableName, file);
        }
        return names;
    }

    /**
     * Returns up to nodeCount healthy workers, preferring idle ones and those that the attempt already uses.
     *
     * @param receivingNanos the time that all of them together need for the shuffle
     */
    List<Participant> chooseReceivers(int nodeCount, double receivingNanos) {
        List<Participant> drawn = input.view().getAvailableWorkers().stream()
                .filter(worker -> !input.exclusions().isExcluded(worker))
                .map(this::getCandidate)
                .filter(candidate -> getPenalty(candidate.worker) == 1)
                .map(candidate -> Map.entry(candidate, drawRank(candidate)))
                .sorted(Map.Entry.comparingByValue())
                .limit(nodeCount)
                .map(Map.Entry::getKey)
                .toList();
        if (drawn.isEmpty()) {
            return List.of(participants.getFirst());
        }
        List<Participant> receivers = isLargeCluster ? removeSlowReceivers(drawn) : drawn;
        receivers.forEach(this::useWorker);

        // A worker that is too slow to receive must not get more files in exchange.
        drawn.forEach(candidate -> candidate.receivingNanos += receivingNanos / receivers.size());
        return receivers;
    }

    /**
     * Receivers get equal shares, and every sender waits for the slowest. Returns the fastest of candidates, as many as finish
     * soonest, but at least half, which bounds their memory. See journal/heavy-queries.md.
     */
    private static List<Participant> removeSlowReceivers(List<Participant> candidates) {
        List<Participant> sorted = candidates.stream()
                .sorted(Comparator.comparingDouble(candidate -> candidate.slowdown))
                .toList();
        int bestCount = sorted.size();
        for (int count = bestCount - 1; 2 * count >= sorted.size(); count--) {
            if (sorted.get(count - 1).slowdown / count < sorted.get(bestCount - 1).slowdown / bestCount) {
                bestCount = count;
            }
        }
        double maxSlowdown = sorted.get(bestCount - 1).slowdown;
        return candidates.stream()
                .filter(candidate -> candidate.slowdown <= maxSlowdown * (1 + JITTER))
                .toList();
    }

    /**
     * Once a query occupies the cluster, loads up to saturation are ignored. They mostly show how the previous large query
     * was divided, and dividing this one in the opposite way would leave workers idle.
     */
    private double estimateFinish(Participant candidate, double workNanos) {
        double busyNanos = candidate.workNanos + candidate.receivingNanos + workNanos;
        if (!isOccupying && assignedWorkNanos < occupyingWorkNanos) {
            return (busyNanos + candidate.openingNanos) * candidate.slowdown;
        }
        double loadPenalty = Math.clamp(candidate.worker.load() / LoadLevels.SATURATED, 1, MAX_LOAD_PENALTY);
        return (totalWorkPerScanWork * busyNanos + candidate.openingNanos)
                * (candidate.slowdown / candidate.loadSlowdown)
                * (isSaturated ? Math.sqrt(Math.sqrt(loadPenalty)) : loadPenalty);
    }

    /**
     * Counts a scan of file. If the file is hot, returns a worker without a replica that would finish it sooner than
     * replica. The candidates follow from the file id, so all coordinators use the same few copies.
     */
    private @Nullable Participant findCachingWorker(
            FileCursor file, double workNanos, double skewNanos, Participant replica, double replicaCost) {
        if ((workNanos + skewNanos) * input.processorCount() < MIN_CACHED_CPU_NANOS
                || file.getSizeBytes() > MAX_CACHED_FILE_BYTES) {
            return null;
        }
        List<WorkerInfo> workers = input.view().getWorkers();
        // Sessions are spread over all workers, so this coordinator sees its share of the scans.
        double busyShare =
                input.history().popularity().recordScan(file.getContentId()) * workers.size() * (workNanos + skewNanos);
        List<String> replicaNames = input.replicaSets().listFileHolders(file);
        int copyCount = (int) Math.min(MAX_COPY_COUNT, busyShare / SHARE_PER_COPY - replicaNames.size());
        if (replica.worker.load() < LoadLevels.HOT_REPLICA) {
            return null;
        }
        SplittableRandom random = new SplittableRandom(file.getContentId());
        Participant best = null;
        double bestCost = replicaCost;
        for (int index = 0; index < copyCount; index++) {
            WorkerInfo worker = workers.get(random.nextInt(workers.size()));
            if (worker.isAvailable() && !replicaNames.contains(worker.name())) {
                Participant candidate = getCandidate(worker);
                double cost = estimateFinish(candidate, workNanos) * CACHING_PENALTY;
                if (cost < bestCost) {
                    best = candidate;
                    bestCost = cost;
                }
            }
        }
        return best;
    }

    /** The share of candidate shrinks by as much as it is slower, or receives more, than alternative. */
    private boolean isWithinEvenShare(Participant candidate, Participant alternative, double workNanos) {
        double busyNanos = candidate.workNanos
                + candidate.openingNanos
                + workNanos
                + Math.max(0, candidate.receivingNanos - alternative.receivingNanos);
        return busyNanos * Math.max(1, candidate.slowdown / alternative.slowdown) <= evenShareNanos;
    }

    /** A rendezvous hash, so that all coordinators use the page cache of the same replica. */
    private static Participant findPreferredReplica(List<Participant> candidates, long contentId) {
        long fileHash = HashCommon.mix(contentId);
        int bestIndex = 0;
        long bestRank = Long.MIN_VALUE;
        for (int index = 0; index < candidates.size(); index++) {
            long rank = HashCommon.murmurHash3(
                    fileHash + candidates.get(index).worker.name().hashCode());
            bestIndex = rank > bestRank ? index : bestIndex;
            bestRank = Math.max(rank, bestRank);
        }
        return candidates.get(bestIndex);
    }

    /** A weighted draw. Taking the least loaded workers would send every coordinator's shuffles to the same ones. */
    private double drawRank(Participant candidate) {
        return Math.pow(candidate.slowdown, RECEIVER_SPEED_EXPONENT)
                * (candidate.isUsed && candidate.receivingNanos == 0 ? 1 : UNUSED_WORKER_PENALTY)
                * input.random().nextExponential();
    }

    private List<Participant> getReplicaCandidates(FileCursor file) {
        int setKey = input.replicaSets().getSetKey(file);
        List<Participant> candidates = candidatesBySetKey.get(setKey);
        if (candidates == null) {
            candidates = new ArrayList<>(3);
            for (String workerName : input.replicaSets().listHolders(setKey)) {
                WorkerInfo worker = input.view().findWorker(workerName);
                if (worker != null
                        && worker.state() != WorkerState.DEAD
                        && !input.exclusions().isExcluded(worker)) {
                    candidates.add(getCandidate(worker));
                }
            }
            candidatesBySetKey.put(setKey, candidates);
        }
        return candidates;
    }

    private Participant getCandidate(WorkerInfo worker) {
        return candidatesByName.computeIfAbsent(worker.name(), name -> {
            Participant candidate = new Participant(
                    worker, input.processorCount(), input.replicaConfirmations().apply(worker));
            candidate.openingNanos = openingNanos + input.history().latencies().getLatencyNanos(name);
            candidate.loadSlowdown = estimateLoadSlowdown(worker);
            candidate.slowdown = candidate.loadSlowdown
                    * input.view().getSlowness(name)
                    * input.history().returningWorkers().getPenalty(name)
                    * getPenalty(worker);
            return candidate;
        });
    }

    /** Loads are a second old and equal on every coordinator. The jitter keeps them from all choosing alike. */
    private double estimateLoadSlowdown(WorkerInfo worker) {
        double slowdown = isLargeCluster
                ? input.history().loadTrends().getSlowdown(worker)
                : 1 + worker.load() / LoadLevels.HALF_SPEED;
        return Math.min(slowdown, MAX_LOAD_PENALTY)
                * (1 + jitter * input.random().nextDouble())
                * (noiseDeviation == 0
                        ? 1
                        : Math.exp(noiseDeviation * input.random().nextGaussian()));
    }

    /** @param contentId that of file, which takes longer to read than the rest of this test */
    private double getReplicaPenalty(Participant candidate, FileCursor file, long contentId) {
        if (input.exclusions().isReplicaExcluded(candidate.worker.name(), contentId)) {
            return Double.POSITIVE_INFINITY;
        }
        return candidate.confirmations.test(contentId) || file.isExternal() ? 1 : UNCONFIRMED_PENALTY;
    }

    private double getPenalty(WorkerInfo worker) {
        if (worker.state() == WorkerState.SUSPECT) {
            return SUSPECT_PENALTY;
        }
        return (input.exclusions().isAvoided(worker.name()) ? AVOIDED_PENALTY : 1)
                * (worker.slow() || worker.draining() ? SLOW_PENALTY : 1);
    }

    private void useWorker(Participant candidate) {
        if (!candidate.isUsed) {
            candidate.isUsed = true;
            candidate.openingNanos = 0;
            participants.add(candidate);
        }
    }

    private NyalaException createUnavailableError(String tableName, FileCursor file) {
        List<String> workerNames = input.replicaSets().listFileHolders(file).stream()
                .filter(name -> !name.equals(RestoredState.BACKUP_MEMBER_NAME))
                .toList();
        boolean isLost = !workerNames.isEmpty()
                && workerNames.stream()
                        .allMatch(name -> input.exclusions().isReplicaDamaged(name, file.getContentId()));
        return ReplicaSets.createUnavailableError(
                tableName, file.getFile(), input.replicaSets().listFileHolders(file), isLost);
    }
}
