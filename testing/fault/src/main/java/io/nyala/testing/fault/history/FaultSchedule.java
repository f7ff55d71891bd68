package io.nyala.testing.fault.history;

import io.nyala.testing.fault.network.LinkProxy.Link;
import io.nyala.testing.harness.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Draws rounds of overlapping faults from a seed. A round faults each node once at most, apart from a removal. */
final class FaultSchedule {
    private static final int MAX_FAULTS_PER_ROUND = 3;
    private static final int MAX_DRAW_COUNT = 100;
    private static final int MAX_OLD_DISK_COUNT = 2;
    private static final int MIN_WORKER_COUNT_FOR_REMOVAL = 5;

    /**
     * @param nodes the target first, and then the other ends of links; for an outage, the order of the restarts
     * @param restartGap the time between the restarts of two nodes of an outage
     */
    record PlannedFault(
            FaultKind kind,
            String role,
            List<String> nodes,
            List<Link> links,
            Duration delay,
            Duration duration,
            Duration restartGap) {}

    private final Random random;
    private final List<FaultKind> kinds;
    private final List<FaultKind> singleKinds;
    private final ScheduleMode mode;
    private final List<String> workerNames;
    private final List<String> catalogNames;
    private final List<String> serviceNames;
    private final List<String> allNames;

    FaultSchedule(
            long seed, List<FaultKind> kinds, ScheduleMode mode, List<String> workerNames, List<String> catalogNames) {
        this.random = new Random(seed);
        this.kinds = kinds;
        this.singleKinds = kinds.stream().filter(kind -> !kind.isCombinedOnly()).toList();
        this.mode = mode;
        this.workerNames = new ArrayList<>(workerNames);
        this.catalogNames = catalogNames;
        this.serviceNames = Stream.concat(Stream.of(LocalCluster.HEALTH), catalogNames.stream())
                .toList();
        this.allNames = new ArrayList<>(workerNames);
        allNames.addAll(serviceNames);
    }

    List<PlannedFault> drawRound() {
        if (mode == ScheduleMode.SINGLE) {
            return drawSingleRound();
        }
        int percentile = random.nextInt(100);
        if (percentile < 12
                && kinds.contains(FaultKind.REMOVAL)
                && workerNames.size() >= MIN_WORKER_COUNT_FOR_REMOVAL) {
            return drawRemovalRound();
        }
        // Only a round with few faults tests availability.
        return percentile < 35 ? drawSingleRound() : drawCombinedRound();
    }

    /** Removes a running, killed or frozen worker, while other nodes have the faults of a single round. */
    private List<PlannedFault> drawRemovalRound() {
        String name = drawElement(workerNames);
        List<PlannedFault> faults = new ArrayList<>();
        if (random.nextInt(3) > 0) {
            FaultKind kind = drawElement(List.of(FaultKind.KILL, FaultKind.FREEZE));
            faults.add(createFault(kind, name, List.of(), Duration.ZERO, drawMillis(5000, 15_000)));
        }
        faults.add(createFault(FaultKind.REMOVAL, name, List.of(), drawMillis(0, 6000), Duration.ZERO));
        workerNames.remove(name);
        allNames.remove(name);
        faults.addAll(drawSingleRound());
        return faults;
    }

    /**
     * First some nodes lag, so that commits have few holders. Then other nodes lose their disks at once, mostly together
     * with an outage of the rest. All return in a random order.
     */
    private List<PlannedFault> drawCombinedRound() {
        List<String> workers = shuffleNames(workerNames);
        List<String> catalogs = shuffleNames(catalogNames);
        // The holders are at least two catalog replicas and two witnesses, and one of them must keep its disk.
        int catalogDiskCount = mode == ScheduleMode.COMBINED_SYNC
                ? drawElement(List.of(1, 2, 2, 3))
                : drawElement(List.of(0, 1, 1, 1));
        int workerDiskCount = catalogDiskCount > 1
                ? drawElement(List.of(0, 1, 1))
                : random.nextInt(2 - catalogDiskCount, workers.size());
        List<String> diskNames = takeNames(catalogs, catalogDiskCount);
        diskNames.addAll(takeNames(workers, workerDiskCount));
        List<String> laggingNames = takeNames(catalogs, drawElement(List.of(0, 1, 1)));
        laggingNames.addAll(takeNames(workers, Math.min(random.nextInt(4), Math.min(2, (workerNames.size() - 1) / 2))));

        Duration lag = drawMillis(1500, 8000);
        List<PlannedFault> faults = new ArrayList<>();
        for (String name : laggingNames) {
            FaultKind kind = drawElement(List.of(FaultKind.KILL, FaultKind.FREEZE, FaultKind.PARTITION));
            List<Link> links = excludeNames(allNames, List.of(name)).stream()
                    .filter(_ -> kind == FaultKind.PARTITION)
                    .flatMap(peer -> Stream.of(new Link(name, peer), new Link(peer, name)))
                    .toList();
            faults.add(createFault(kind, name, links, Duration.ZERO, lag.plus(drawDuration())));
        }
        List<FaultKind> diskKinds = new ArrayList<>(Collections.nCopies(MAX_OLD_DISK_COUNT, FaultKind.OLD_DISK));
        diskKinds.addAll(Collections.nCopies(Math.max(2, diskNames.size() - MAX_OLD_DISK_COUNT), FaultKind.EMPTY_DISK));
        Collections.shuffle(diskKinds, random);
        if (kinds.contains(FaultKind.FOREIGN_DISK) && random.nextInt(4) == 0) {
            diskKinds.set(random.nextInt(diskNames.size()), FaultKind.FOREIGN_DISK);
        }
        for (String name : diskNames) {
            FaultKind kind = diskKinds.removeFirst();
            faults.add(createFault(kind, name, List.of(), lag, drawDuration()));
        }
        List<String> otherNames = new ArrayList<>(workers);
        otherNames.addAll(catalogs);
        otherNames.add(LocalCluster.HEALTH);
        List<String> outageNames = takeNames(
                shuffleNames(otherNames), random.nextBoolean() ? otherNames.size() : random.nextInt(otherNames.size()));
        if (!outageNames.isEmpty()) {
            String role = serviceNames.containsAll(outageNames) ? "services" : "cluster";
            faults.add(new PlannedFault(
                    FaultKind.OUTAGE, role, outageNames, List.of(), lag, drawDuration(), drawMillis(0, 4000)));
        }
        return faults;
    }

    private PlannedFault createFault(FaultKind kind, String name, List<Link> links, Duration delay, Duration duration) {
        String role = workerNames.contains(name) ? "worker" : "catalog";
        return new PlannedFault(kind, role, List.of(name), links, delay, duration, Duration.ZERO);
    }

    private PlannedFault drawOutage(boolean isWholeCluster) {
        return new PlannedFault(
                FaultKind.OUTAGE,
                isWholeCluster ? "cluster" : "services",
                List.copyOf(isWholeCluster ? allNames : serviceNames),
                List.of(),
                Duration.ZERO,
                drawDuration(),
                Duration.ZERO);
    }

    private List<String> shuffleNames(List<String> names) {
        List<String> shuffled = new ArrayList<>(names);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    /** Removes up to maxCount elements from the front of names, and returns them. */
    private static List<String> takeNames(List<String> names, int maxCount) {
        List<String> taken = new ArrayList<>(names.subList(0, Math.min(maxCount, names.size())));
        names.removeAll(taken);
        return taken;
    }

    private static List<String> excludeNames(List<String> names, List<String> excludedNames) {
        return names.stream().filter(name -> !excludedNames.contains(name)).toList();
    }

    private List<PlannedFault> drawSingleRound() {
        List<PlannedFault> faults = new ArrayList<>();
        int faultCount = 1 + random.nextInt(MAX_FAULTS_PER_ROUND);
        for (int drawCount = 0; faults.size() < faultCount && drawCount < MAX_DRAW_COUNT; drawCount++) {
            FaultKind kind = drawElement(singleKinds);
            if (kind != FaultKind.OUTAGE) {
                PlannedFault fault = drawFault(kind);
                if (isAllowed(fault, faults)) {
                    faults.add(fault);
                }
            } else if (faults.isEmpty()) {
                return List.of(drawOutage(random.nextInt(3) == 0));
            }
        }
        return faults;
    }

    Duration drawGap() {
        return drawMillis(500, 2000);
    }

    private Duration drawMillis(int minimum, int exclusiveMaximum) {
        return Duration.ofMillis(random.nextInt(minimum, exclusiveMaximum));
    }

    private PlannedFault drawFault(FaultKind kind) {
        String role = drawElement(List.of("worker", "worker", "worker", "catalog", "catalog", LocalCluster.HEALTH));
        String target = switch (role) {
            case "worker" -> drawElement(workerNames);
            case "catalog" -> drawElement(catalogNames);
            default -> LocalCluster.HEALTH;
        };
        List<String> nodes = new ArrayList<>(List.of(target));
        List<Link> links = new ArrayList<>();
        if (kind == FaultKind.PARTITION || kind == FaultKind.ONE_WAY_PARTITION) {
            List<String> peers = drawPeers(target);
            boolean isOutbound = random.nextBoolean();
            for (String peer : peers) {
                if (kind == FaultKind.PARTITION || isOutbound) {
                    links.add(new Link(target, peer));
                }
                if (kind == FaultKind.PARTITION || !isOutbound) {
                    links.add(new Link(peer, target));
                }
            }
            // With a single peer it is the link that is faulty, and either end may be reported as failed.
            if (peers.size() == 1) {
                nodes.addAll(peers);
            }
        }
        Duration duration = kind == FaultKind.RESTART ? Duration.ZERO : drawDuration();
        return new PlannedFault(
                kind, role, nodes, links, Duration.ofMillis(random.nextInt(2000)), duration, Duration.ZERO);
    }

    private List<String> drawPeers(String target) {
        List<String> peers = new ArrayList<>(drawElement(List.of(allNames, allNames, workerNames, serviceNames)));
        peers.remove(target);
        Collections.shuffle(peers, random);
        return random.nextInt(4) == 0 ? peers.subList(0, 1) : peers;
    }

    /** Some faults outlast every timeout, so that a hang shows, and some outlast the detection of a death. */
    private Duration drawDuration() {
        int percentile = random.nextInt(100);
        return Duration.ofMillis(
                percentile < 6 ? 20_000 : percentile < 25 ? random.nextInt(5000, 10_000) : random.nextInt(300, 4000));
    }

    private static boolean isAllowed(PlannedFault fault, List<PlannedFault> others) {
        boolean isDiskLoss = fault.kind.isDiskLoss();
        if (fault.role.equals(LocalCluster.HEALTH) && (isDiskLoss || fault.kind == FaultKind.FULL_DISK)) {
            return false;
        }
        return others.stream()
                .noneMatch(other -> other.nodes.getFirst().equals(fault.nodes.getFirst())
                        || (isDiskLoss && other.kind.isDiskLoss() && other.role.equals(fault.role)));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
