package io.nyala.storage.transfer;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.references.FileIndex;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The cluster as the parts of the store see it. */
public record ClusterServices(
        RpcTransport transport, MembershipService membership, MetadataService metadata, FileIndex fileIndex) {
    public static final int READ_MESSAGE = 70;
    public static final int COPY_MESSAGE = 71;
    public static final int LIST_IMPORT_MESSAGE = 72;
    public static final int LINK_IMPORT_MESSAGE = 73;

    /** One-way: the file of the enclosed ReadRequest failed verification after a download. */
    public static final int SUSPECT_MESSAGE = 74;

    /** Asks the receiver to send REPORT_MESSAGE on the same connection, now and after each change. */
    public static final int SUBSCRIBE_MESSAGE = 75;

    public static final int REPORT_MESSAGE = 76;
    public static final int TAKE_SOURCES_MESSAGE = 77;
    public static final int BACKUP_MESSAGE = 78;

    /** To a catalog replica. */
    public static final int RESTORE_SOURCE_MESSAGE = 79;

    public static final int TEMPORARY_FILES_MESSAGE = 88;
    public static final int BOUNDS_MESSAGE = 89;
    public static final int HANDOVER_MESSAGE = 90;
    public static final int DISKS_MESSAGE = 91;
    static final int BITMAP_MESSAGE = 97;

    public ClusterServices(RpcTransport transport, MembershipService membership, MetadataService metadata) {
        this(
                transport,
                membership,
                metadata,
                new FileIndex(transport.getLocalIdentity().name()));
    }

    public String getLocalName() {
        return transport.getLocalIdentity().name();
    }

    /** Returns the workers of the membership view, including dead and removed ones. */
    public List<String> listWorkerNames() {
        return membership.getView().getWorkers().stream().map(WorkerInfo::name).toList();
    }

    public ReplicaPlacement createPlacement() {
        return new ReplicaPlacement(membership.getView(), metadata.getSnapshot());
    }

    /** Blocks until this worker has every acknowledged commit, however long that takes. */
    public MetadataSnapshot awaitCurrentSnapshot() {
        while (true) {
            try {
                Futures.awaitResult(metadata.getFencedSnapshot(0, false));
                return metadata.getSnapshot();
            } catch (NyalaException e) {
                Throttle.sleepFor(Duration.ofMillis(250));
            }
        }
    }

    public <T> CompletableFuture<T> sendRequest(
            String workerName, int messageType, MessageLite request, Parser<T> parser, Duration timeout) {
        return sendRequest(workerName, Lane.BULK, messageType, request, parser, timeout);
    }

    <T> CompletableFuture<T> sendRequest(
            String workerName, Lane lane, int messageType, MessageLite request, Parser<T> parser, Duration timeout) {
        try {
            return getConnection(workerName, lane).request(messageType, request, parser, timeout);
        } catch (NyalaException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Throws CONNECTION_FAILURE if the worker is unknown or dead. */
    public Connection getConnection(String workerName) {
        return getConnection(workerName, Lane.BULK);
    }

    public Connection getConnection(String workerName, Lane lane) {
        WorkerInfo worker = membership.getView().findWorker(workerName);
        if (worker == null || worker.state() == WorkerState.DEAD) {
            throw new NyalaException(SqlState.CONNECTION_FAILURE, "worker " + workerName + " is not running");
        }
        return worker.getConnection(transport, lane);
    }
}
