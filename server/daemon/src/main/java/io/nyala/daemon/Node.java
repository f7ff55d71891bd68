package io.nyala.daemon;

import io.nyala.daemon.proto.NodeStatus;
import io.nyala.health.MembershipView;
import io.nyala.metadata.proto.RecoveryStatus;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The modules of one role, wired together and started. */
interface Node {
    /** Completes the start, which may wait for other nodes. */
    default void startServing() throws IOException, InterruptedException {}

    /** Returns whether the node does its job: a worker accepts queries, a catalog replica follows the log. */
    boolean isServing();

    /** Returns whether the node runs, but cannot store or read its data files. */
    default boolean hasFailedDisk() {
        return false;
    }

    /** Completes with the reason if the node's disk is of a fork or of another cluster, so that it must not serve. */
    default CompletableFuture<String> getHaltReason() {
        return new CompletableFuture<>();
    }

    /** Returns the nodes that this one waits for, and why. */
    default RecoveryStatus getRecoveryStatus() {
        return RecoveryStatus.getDefaultInstance();
    }

    MembershipView getView();

    /** Adds this role's fields to the answer of /health. */
    default void addHealthFields(Map<String, Object> fields) {}

    /** Adds this role's fields to what the web page shows. It must not block. */
    default void addStatusFields(NodeStatus.Builder status) {}

    void addMetrics(Metrics metrics);

    /** Returns whether a role can make this node read rows that the role may not see. */
    default boolean readsHiddenRows() {
        return false;
    }

    /** Lets running work finish, within the configured bound. */
    default void drainWork() throws InterruptedException {}
}
