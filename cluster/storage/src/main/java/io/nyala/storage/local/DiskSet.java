package io.nyala.storage.local;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.ThreadPools;
import io.nyala.rpc.Registration;
import io.nyala.storage.disk.DiskExecutor;
import io.nyala.storage.disk.DiskHealth;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.proto.DiskStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The disks of one worker. It chooses one for each new file. A disk that has failed or is blocked goes offline if another one
 * works; otherwise it stays online, and the worker as a whole has failed. Thread-safe.
 */
public final class DiskSet {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSet.class);
    /** Restorations leave this much for the metadata. */
    private static final long MIN_RESTORATION_FREE_BYTES = 64 << 20;

    /** One of several disks is probed once in this many checks even while it is idle, so that its repair starts early. */
    static final int IDLE_PROBE_CHECK_COUNT = 5;

    /** A disk that takes longer to list its files goes online after the start. */
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);

    /** The placement group of repaired, cached and temporary files. */
    public static final int NO_PLACEMENT_GROUP = 0;

    private static final int MAX_PLACEMENT_GROUP_COUNT = 2048;

    private final List<Disk> disks;
    private final long reservedBytes;
    private final LoadingCache<Integer, WeightedRoundRobin<Disk>> roundRobinsByGroup = Caffeine.newBuilder()
            .maximumSize(MAX_PLACEMENT_GROUP_COUNT)
            .executor(Runnable::run)
            .build(_ -> new WeightedRoundRobin<>());
    private final AtomicLong changeCount = new AtomicLong();
    private final Map<ThreadPoolExecutor, Integer> threadCountsByPool = new ConcurrentHashMap<>();

    // The thread that calls checkDisks owns these two fields.
    private List<Disk> workingDisks = List.of();
    private long checkCount;

    private DiskSet(List<Disk> disks, long reservedBytes) {
        this.disks = disks;
        this.reservedBytes = reservedBytes;
    }

    /** Opens paths without checking their mount points. Throws if none can be used. */
    public static DiskSet openDisks(String workerName, List<Path> paths, long reservedBytes) {
        return openDisks(workerName, paths, reservedBytes, _ -> {}, createProbeExecutor());
    }

    static DiskSet openDisks(
            String workerName,
            List<Path> paths,
            long reservedBytes,
            Disk.MountCheck mountCheck,
            Executor probeExecutor) {
        DiskSet set = new DiskSet(
                paths.stream()
                        .map(path -> new Disk(workerName, path, mountCheck, paths.size() == 1, probeExecutor))
                        .toList(),
                reservedBytes);
        CompletableFuture<Void> opened = CompletableFuture.allOf(
                set.disks.stream().map(DiskSet::startOpening).toArray(CompletableFuture[]::new));
        while (true) {
            boolean areAllDone = Futures.awaitResult(opened.handle((_, _) -> true)
                    .completeOnTimeout(false, OPEN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
            set.updateOnlineDisks();
            set.changeCount.set(0);
            if (!set.workingDisks.isEmpty()) {
                return set;
            } else if (areAllDone) {
                Futures.awaitResult(opened);
                return set;
            }
        }
    }

    private static CompletableFuture<Void> startOpening(Disk disk) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        disk.openDisk();
                    } catch (IOException e) {
                        LOG.error("Cannot open storage directory {}: {}", disk.getPath(), e.toString());
                        throw new NyalaException(
                                StorageErrors.getSqlState(e),
                                "cannot open storage directory " + disk.getPath() + ": " + e,
                                e);
                    }
                },
                Thread.ofPlatform().daemon().name("storage-open")::start);
    }

    static Executor createProbeExecutor() {
        return Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("storage-probe-", 0).factory());
    }

    public List<Disk> getDisks() {
        return disks;
    }

    Stream<Disk> streamOnlineDisks() {
        return disks.stream().filter(Disk::isOnline);
    }

    public boolean hasOfflineDisk() {
        return !disks.stream().allMatch(Disk::isOnline);
    }

    /** Returns a number that rises from 0 whenever a disk fails or returns, which changes the replicas of this worker. */
    public long getChangeCount() {
        return changeCount.get()
                + disks.stream().mapToLong(Disk::getReloadCount).sum();
    }

    /** @param path of a replica or temporary file */
    public Disk getDisk(Path path) {
        return disks.stream()
                .filter(disk -> disk.getDirectory().containsPath(path))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the mean of DiskQueue.sampleBacklog. Does not block. */
    public double sampleReadBacklog() {
        return streamOnlineDisks()
                .mapToInt(disk -> disk.getReadQueue().sampleBacklog())
                .average()
                .orElse(0);
    }

    public long getUsableBytes() {
        return streamOnlineDisks().mapToLong(Disk::getUsableBytes).sum();
    }

    /** Blocks. Returns a disk for a new file: one with room for byteCount if possible, and any online one otherwise. */
    public Disk chooseDisk(long byteCount) {
        return chooseDisk(byteCount, NO_PLACEMENT_GROUP);
    }

    /** @param placementGroup an arbitrary number that is equal for files which scans read together, as those of one table */
    public Disk chooseDisk(long byteCount, int placementGroup) {
        return disks.size() == 1
                ? disks.getFirst()
                : takeNextDisk(placementGroup)
                        .filter(disk -> hasFreeSpace(disk, byteCount))
                        .or(() -> findDiskWithSpace(byteCount))
                        .or(() -> streamOnlineDisks().max(Comparator.comparingLong(Disk::getUsableBytes)))
                        .orElseThrow();
    }

    /** Blocks. Returns disk, which chooseDisk has returned earlier, or another one if it can no longer take byteCount. */
    Disk confirmDisk(Disk disk, long byteCount) {
        return disks.size() == 1 || (disk.isOnline() && !disk.getHealth().isSuspect() && hasFreeSpace(disk, byteCount))
                ? disk
                : chooseDisk(byteCount);
    }

    /** Blocks. Returns the result of chooseDisk, and a random other disk if one works. */
    List<Disk> chooseDiskPair() {
        Disk first = chooseDisk(0);
        List<Disk> others = streamOnlineDisks()
                .filter(disk -> disk != first && !disk.getHealth().isSuspect())
                .toList();
        return others.isEmpty()
                ? List.of(first)
                : List.of(first, others.get(ThreadLocalRandom.current().nextInt(others.size())));
    }

    /** Blocks. Returns the subdirectory with name of a disk that chooseDisk returns. */
    public ScratchDirectory chooseScratchDirectory(String name) {
        Disk disk = chooseDisk(0);
        return new ScratchDirectory(disk.getPath().resolve(name), disk);
    }

    /** Blocks. Whether a disk can take byteCount more bytes and keep its reserve. */
    public boolean hasFreeSpace(long byteCount) {
        return disks.size() == 1
                ? disks.getFirst().getDirectory().getUsableBytes() - byteCount >= reservedBytes
                : findDiskWithSpace(byteCount).isPresent();
    }

    /** Whether a restored replica of byteCount bytes may use the reserve. With an offline disk, whole sets move away instead. */
    public boolean hasSpaceForRestoration(long byteCount) {
        return !hasOfflineDisk()
                && streamOnlineDisks()
                        .anyMatch(disk -> !disk.getHealth().isFull()
                                && disk.getUsableBytes() - byteCount >= MIN_RESTORATION_FREE_BYTES);
    }

    /** Consecutive files of a group get different disks. Weights make all disks become full together. */
    private Optional<Disk> takeNextDisk(int placementGroup) {
        return roundRobinsByGroup
                .get(placementGroup)
                .chooseItem(streamOnlineDisks()
                        .filter(disk -> !disk.getHealth().isSuspect())
                        .collect(Collectors.toMap(
                                disk -> disk, disk -> Math.max(1, disk.getUsableBytes() - reservedBytes))));
    }

    /** Tries the emptiest disk first, and suspect disks last. */
    private Optional<Disk> findDiskWithSpace(long byteCount) {
        record Candidate(Disk disk, boolean isSuspect, long usableBytes) {}
        return streamOnlineDisks()
                .map(disk -> new Candidate(disk, disk.getHealth().isSuspect(), disk.getUsableBytes()))
                .sorted(Comparator.comparing(Candidate::isSuspect)
                        .thenComparingLong(candidate -> -candidate.usableBytes))
                .map(Candidate::disk)
                .filter(disk -> hasFreeSpace(disk, byteCount))
                .findFirst();
    }

    private boolean hasFreeSpace(Disk disk, long byteCount) {
        try {
            return !disk.getHealth().isFull() && disk.runCall(disk::measureSpace) - byteCount > reservedBytes;
        } catch (IOException _) {
            return false;
        }
    }

    /**
     * Call every DiskWatchdog.CHECK_INTERVAL, on one thread. Does not block.
     *
     * @param hasErrorSign whether a replica is damaged or the metadata cannot be stored, which makes an only disk probed
     */
    public void checkDisks(boolean hasErrorSign) {
        boolean needsProbe = disks.size() == 1 ? hasErrorSign : checkCount++ % IDLE_PROBE_CHECK_COUNT == 0;
        disks.forEach(disk -> disk.checkDisk(needsProbe));
        updateOnlineDisks();
        for (Disk disk : disks) {
            disk.getExecutor().setBlocked(!disk.isOnline() && disk.getHealth().isBlocked());
        }
        int blockedCount = (int)
                disks.stream().filter(disk -> disk.getExecutor().isBlocked()).count();
        threadCountsByPool.forEach((pool, threadCount) -> resizePool(pool, threadCount * (1 + blockedCount)));
    }

    private void updateOnlineDisks() {
        List<Disk> previousDisks = workingDisks;
        workingDisks = disks.stream()
                .filter(disk -> disk.getHealth().findFailure().isEmpty())
                .toList();
        if (workingDisks.equals(previousDisks)) {
            return;
        }
        // This order leaves a disk online at every moment.
        workingDisks.forEach(disk -> disk.setOnline(true));
        if (!workingDisks.isEmpty()) {
            disks.forEach(disk -> disk.setOnline(workingDisks.contains(disk)));
        }
        changeCount.incrementAndGet();
        LOG.atLevel(workingDisks.size() == disks.size() ? Level.INFO : Level.ERROR)
                .log(
                        "{} of {} storage directories work. {}",
                        workingDisks.size(),
                        disks.size(),
                        String.join("; ", listAlerts()));
    }

    /** Returns a pool for tasks that use any disk directly. It grows while a disk is blocked, which may hold all its threads. */
    public ExecutorService createPool(String name, int threadCount, int threadPriority) {
        ThreadPoolExecutor pool = ThreadPools.createOnDemandPool(name, threadCount, threadPriority);
        threadCountsByPool.put(pool, threadCount);
        return pool;
    }

    /** With an unbounded queue, only the core size starts threads. */
    private static void resizePool(ThreadPoolExecutor pool, int threadCount) {
        if (threadCount > pool.getCorePoolSize()) {
            pool.setMaximumPoolSize(threadCount);
            pool.setCorePoolSize(threadCount);
        } else if (threadCount < pool.getCorePoolSize()) {
            pool.setCorePoolSize(threadCount);
            pool.setMaximumPoolSize(threadCount);
        }
    }

    /** For the thread that calls checkDisks. */
    public int getWorkingDiskCount() {
        return workingDisks.size();
    }

    /** Whether every online disk has failed or is blocked. */
    public boolean haveAllFailed() {
        return streamOnlineDisks()
                .allMatch(disk -> disk.getHealth().findFailure().isPresent());
    }

    /** Returns the cause while no disk works. */
    public Optional<String> findFailure() {
        return disks.stream().allMatch(disk -> disk.getHealth().findFailure().isPresent())
                ? disks.getFirst().getHealth().findFailure()
                : Optional.empty();
    }

    public List<DiskStatus> describeDisks(String workerName) {
        return disks.stream()
                .map(disk -> DiskStatus.newBuilder()
                        .setWorkerName(workerName)
                        .setPath(disk.getPath().toString())
                        .setState(describeState(disk))
                        .setError(disk.getHealth().findFailure().orElse(""))
                        .setTotalBytes(disk.getTotalBytes())
                        .setFreeBytes(disk.getUsableBytes())
                        .setReplicaCount(disk.isOnline() ? disk.getDirectory().getFileCount() : 0)
                        .build())
                .toList();
    }

    private String describeState(Disk disk) {
        if (disk.getHealth().isBlocked()) {
            return "blocked";
        } else if (disk.getHealth().hasFailed() || !disk.isOnline()) {
            return "failed";
        } else if (disk.getHealth().isSuspect()) {
            return disk.getHealth().isFull() ? "full" : "suspect";
        }
        return disk.getUsableBytes() <= reservedBytes ? "full" : "healthy";
    }

    public List<String> listAlerts() {
        return disks.stream()
                .flatMap(
                        disk -> disk
                                .getHealth()
                                .findFailure()
                                .map(cause -> "storage directory " + disk.getPath() + ": " + cause)
                                .stream())
                .toList();
    }

    /** As DiskWatchdog.watchWrite, for work that any disk can do: it fails only if no other disk works. */
    public Registration watchAllDisks(
            Function<DiskHealth, DiskWatchdog> watchdogSelector, Consumer<NyalaException> failureListener) {
        List<Registration> watches = streamOnlineDisks()
                .map(disk -> watchdogSelector.apply(disk.getHealth()).watchWrite(error -> {
                    if (disks.stream()
                            .allMatch(other -> other == disk
                                    || other.getHealth().findFailure().isPresent())) {
                        failureListener.accept(error);
                    }
                }))
                .toList();
        return () -> watches.forEach(Registration::close);
    }

    /** Returns future, which fails if no disk completes buffered writes before future completes. */
    public <T> CompletableFuture<T> watchBufferedWrites(CompletableFuture<T> future) {
        Registration watch = watchAllDisks(DiskHealth::getBufferedWatchdog, future::completeExceptionally);
        future.whenComplete((_, _) -> watch.close());
        return future;
    }

    /** Returns future, which fails if a disk is blocked before future completes, unless that is already offline as blocked. */
    public <T> CompletableFuture<T> watchUsableDisks(CompletableFuture<T> future) {
        for (Disk disk : disks) {
            if (disk.isOnline() || !disk.getExecutor().isBlocked()) {
                failWhenBlocked(disk, future);
            }
            if (disk.isOnline()) {
                // The last working disk stays online.
                disk.getHealth().getSyncWatchdog().watchFuture(future);
                disk.getHealth().getBufferedWatchdog().watchFuture(future);
            }
        }
        return future;
    }

    private static void failWhenBlocked(Disk disk, CompletableFuture<?> future) {
        Registration watch = disk.getExecutor()
                .addBlockListener(() -> future.completeExceptionally(
                        StorageErrors.createWriteError(DiskExecutor.createBlockedError())));
        future.whenComplete((_, _) -> watch.close());
    }

    /** Returns future, which fails if the disk of temporaryPath is blocked first. An I/O error in future starts a probe. */
    public <T> CompletableFuture<T> watchTemporaryFile(Path temporaryPath, CompletableFuture<T> future) {
        Disk disk = getDisk(temporaryPath);
        DiskHealth health = disk.getHealth();
        failWhenBlocked(disk, future);
        future.whenComplete((_, error) -> {
            if (error != null && NyalaException.from(error).hasKind(ErrorKind.DISK_FAILURE)) {
                health.reportError();
            }
        });
        return health.getBufferedWatchdog().watchFuture(future);
    }
}
