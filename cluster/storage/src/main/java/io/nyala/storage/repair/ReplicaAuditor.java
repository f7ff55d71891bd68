package io.nyala.storage.repair;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.Throttle;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the replicas that this worker should hold and does not, including those that no query reads. */
public final class ReplicaAuditor {
    /** Long enough for this worker to learn of every write that began before its start, though none was a sync commit. */
    private static final Duration SECOND_SEARCH_DELAY = Duration.ofSeconds(20);

    private static final long INVENTORY_FILES_PER_SECOND = 128;

    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final SuspectReplicas suspects;
    private final Throttle throttle = new Throttle(INVENTORY_FILES_PER_SECOND * Throttle.FILE_OVERHEAD_BYTES);

    /** Writes that may have stored files here before this process started, and that may yet commit them. */
    private final Set<Long> earlierWriteIds = new HashSet<>();

    private IntSet knownSetIds = IntSet.of();
    private int knownSetCount;
    private long checkedVersion = -1;
    private long searchedIncarnation = -1;
    private long searchedDiskChangeCount;
    private long firstSearchNanos;
    private boolean isSecondSearchDone;

    public ReplicaAuditor(ClusterServices services, LocalReplicas replicas, SuspectReplicas suspects) {
        this.services = services;
        this.replicas = replicas;
        this.suspects = suspects;
    }

    /**
     * Finds the replicas that were absent when this process listed its directory. The first call waits for the current
     * metadata and searches all of it. Later calls follow the writes that were open then, and the sets that this worker joins.
     * A new incarnation searches again, because another process may have had the name meanwhile, and so does a change of the disks.
     */
    public void findMissingReplicas() {
        long incarnation = services.transport().getLocalIdentity().incarnation();
        long diskChangeCount = replicas.getDisks().getChangeCount();
        boolean isFirstSearch = incarnation != searchedIncarnation || diskChangeCount != searchedDiskChangeCount;
        boolean isSecondSearch = !isFirstSearch
                && !isSecondSearchDone
                && System.nanoTime() - firstSearchNanos >= SECOND_SEARCH_DELAY.toNanos();
        MetadataSnapshot snapshot = isFirstSearch
                ? services.awaitCurrentSnapshot()
                : services.metadata().getSnapshot();
        firstSearchNanos = isFirstSearch ? System.nanoTime() : firstSearchNanos;
        if (earlierWriteIds.removeIf(snapshot::isWriteClosed) || isFirstSearch || isSecondSearch) {
            findMissingFiles(snapshot);
        }
        if (isFirstSearch || isSecondSearch) {

            // Their restoration keeps one verified copy.
            replicas.findDuplicateIds().forEach(suspects::addFile);
            earlierWriteIds.addAll(snapshot.getOpenWriteIds());
            isSecondSearchDone = isSecondSearch;
        }
        checkJoinedSets(snapshot);
        searchedIncarnation = incarnation;
        searchedDiskChangeCount = diskChangeCount;
    }

    /** Compares the names and sizes on disk with the current metadata, slowly. */
    public void takeInventory() {
        MetadataSnapshot snapshot = services.awaitCurrentSnapshot();
        findMissingFiles(snapshot);
        checkReplicas(snapshot, FileReferences.findSetIds(snapshot, services.getLocalName()), file -> {
            throttle.acquireBytes(Throttle.FILE_OVERHEAD_BYTES);
            return replicas.hasRightSize(file);
        });
    }

    /**
     * Takes the inventory of the existing sets that this worker has joined: it may have lost its copies between their
     * confirmation and the commit. Set ids are consecutive, so a new set has one of at least knownSetCount.
     */
    private void checkJoinedSets(MetadataSnapshot snapshot) {
        if (snapshot.getVersion() == checkedVersion) {
            return;
        }
        IntSet setIds = FileReferences.findSetIds(snapshot, services.getLocalName());
        IntSet joinedIds = new IntOpenHashSet(setIds);
        joinedIds.removeIf(setId -> setId >= knownSetCount || knownSetIds.contains(setId));
        if (!joinedIds.isEmpty()) {
            checkReplicas(snapshot, joinedIds, replicas::hasRightSize);
        }
        checkedVersion = snapshot.getVersion();
        knownSetIds = setIds;
        knownSetCount = snapshot.getReplicaSets().size();
    }

    private void findMissingFiles(MetadataSnapshot snapshot) {
        services.fileIndex()
                .getFiles(snapshot)
                .findLocalFiles(fileId -> !replicas.containsFile(fileId))
                .forEach(file -> suspects.addFile(file.getFileId()));
    }

    private void checkReplicas(MetadataSnapshot snapshot, IntSet setIds, Predicate<FileIdentity> isIntact) {
        List<StoredFile> files =
                new ArrayList<>(services.fileIndex().getFiles(snapshot).findFiles(setIds, _ -> true));
        // Passes that a restart interrupts then still reach every file.
        Collections.shuffle(files);
        files.stream()
                .filter(file -> !isIntact.test(file.identity()))
                .forEach(file -> suspects.addFile(file.getFileId()));
    }
}
