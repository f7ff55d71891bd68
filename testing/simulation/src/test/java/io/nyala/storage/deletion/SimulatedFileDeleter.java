package io.nyala.storage.deletion;

import io.nyala.health.MembershipService;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaPins;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the real FileDeleter in a simulated process, which must not block. It applies deletion records and reclaims
 * files. Releases of replica sets copy files, and are left to FileDeleterTest.
 */
public final class SimulatedFileDeleter {
    private static final Duration RECLAIM_INTERVAL = Duration.ofSeconds(2);

    private SimulatedFileDeleter() {}

    /** @param waitsForDurablePurge false plants the worker's half of the defect that PURGE_WAITS_FOR_WITNESSES prevents */
    @SuppressWarnings("NullAway")
    public static void start(
            RpcTransport process,
            MembershipService membership,
            MetadataService metadata,
            LocalReplicas replicas,
            boolean waitsForDurablePurge) {
        AtomicBoolean skipsWait = new AtomicBoolean();
        // reclaimFiles runs only after the real fence has passed, so its own blocking call returns the local snapshot.
        MetadataService fencedMetadata = (MetadataService) Proxy.newProxyInstance(
                MetadataService.class.getClassLoader(),
                new Class<?>[] {MetadataService.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getFencedSnapshot" -> CompletableFuture.completedFuture(metadata.getSnapshot());
                    case String name
                    when name.equals("waitUntilDurable") && skipsWait.get() -> CompletableFuture.completedFuture(null);
                    default -> method.invoke(metadata, arguments);
                });
        ControlLoop controlLoop = process.getControlLoop();
        FileDeleter deleter = new FileDeleter(
                new ClusterServices(process, membership, fencedMetadata),
                replicas,
                null,
                new ReplicaPins(controlLoop),
                task -> (skipsWait.get() ? (Executor) Runnable::run : controlLoop).execute(task),
                controlLoop);
        metadata.setDeletionListener(deletion -> {
            skipsWait.set(!waitsForDurablePurge && deletion instanceof FileDeletion.RemovedFiles);
            deleter.submitDeletion(deletion);
            skipsWait.set(false);
        });
        controlLoop.scheduleRepeating(
                RECLAIM_INTERVAL,
                () -> metadata.getFencedSnapshot(0, false).thenRun(() -> controlLoop.execute(deleter::reclaimFiles)));
    }
}
