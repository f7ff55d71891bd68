package io.nyala.metadata;

import io.nyala.metadata.proto.ClientOrder;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The SQL client that waits for a commit. It may close its connection, and write through another one, while the commit is
 * delayed. See journal/bugs/commit-52-close-hidden-by-partition.md.
 *
 * @param order the session and the keys of the commit
 * @param connectedNanos a time of the control loop's clock at which the client had not closed its connection
 * @param startNanos the time of that clock at which the session began to send the commit, plus its lease
 * @param prober completes normally if the connection was still open at its call. It must not block
 * @param cancellationCheck may throw to end a long verification before the commit is sent
 */
public record CommitClient(
        ClientOrder order,
        long connectedNanos,
        long startNanos,
        Supplier<CompletableFuture<?>> prober,
        Runnable cancellationCheck) {}
