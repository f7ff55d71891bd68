package io.nyala.metadata.protocol;

import io.nyala.rpc.RpcTransport;
import io.nyala.topic.Topic;
import java.util.stream.IntStream;

/** The message types between workers and the catalog. 50 to 69 belong to the catalog's replicas. */
public final class MetadataMessages {
    /** Worker to witness: an empty request, answered by a WitnessReply. */
    public static final int POLL_WITNESS = 30;
    /** Worker to catalog: a one-way WorkerReport. */
    public static final int REPORT_WORKER = 31;
    /** Catalog to worker: a one-way LeaderAnnouncement. */
    public static final int ANNOUNCE_LEADER = 32;
    /** Worker to catalog: a CommitRequest, answered by a CommitResponse. */
    public static final int COMMIT = 33;
    /** Worker to catalog: an empty request, answered by the LogPosition of a linearizable read. */
    public static final int READ_POSITION = 34;
    /** Any node to any node: an empty request, answered by the root of its state. */
    public static final int FETCH_ROOT = 35;
    /** Any node to any node: a BlobRequest, answered by a BlobResponse. */
    public static final int FETCH_BLOBS = 36;
    /** Catalog to worker: a BlobRequest, answered by an empty response once the worker has the blobs. */
    public static final int PREFETCH_BLOBS = 37;

    /** Operator to catalog: a RecoveryRequest, answered by a RecoveryResponse. */
    public static final int RECOVER = 38;

    /** As POLL_WITNESS, from a restarted worker that will count as caught up because of the answers. */
    public static final int POLL_FOR_RECOVERY = 39;

    /** Worker to catalog: an AdmissionRequest, answered by an AdmissionResponse within about a second. */
    public static final int ADMIT_COMMIT = 40;

    /** Worker to witness: a ConfirmationRequest, answered by a ConfirmationResponse once the position is on its disk. */
    public static final int CONFIRM_POSITION = 41;
    /** Worker to catalog: an empty request, answered by the StablePositionResponse of a linearizable read. */
    public static final int READ_STABLE_POSITION = 42;
    /** Worker to catalog: as FETCH_ROOT, for the latest state whose commits are stable. */
    public static final int FETCH_STABLE_ROOT = 43;

    /** Worker to worker: an empty request, answered by a WitnessReply with the position of a snapshot that has passed the fence since. */
    public static final int POLL_DELEGATE = 44;

    /** Catalog to worker: a one-way StringValue, with the reason why the worker must halt as a duplicate. */
    public static final int REFUSE_WORKER = 48;

    /** Catalog to worker: a FileIdList, answered by a FileIdList of those that its disk lacks. */
    public static final int FIND_MISSING_FILES = 49;

    private MetadataMessages() {}

    /** Returns the bytes of metadata that transport has received by any route, manifests and catch-up included. */
    public static long getReceivedBytes(RpcTransport transport) {
        return Topic.METADATA.getReceivedBytes(transport)
                + IntStream.of(FETCH_ROOT, FETCH_STABLE_ROOT, FETCH_BLOBS, PREFETCH_BLOBS)
                        .mapToLong(transport::getReceivedBytes)
                        .sum();
    }
}
