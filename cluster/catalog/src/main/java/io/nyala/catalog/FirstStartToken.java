package io.nyala.catalog;

import io.nyala.catalog.context.CatalogConfig;
import io.nyala.catalog.context.FirstStartPermit;
import io.nyala.common.BootTime;
import io.nyala.common.DurableFiles;
import io.nyala.common.PathFile;
import io.nyala.rpc.NodeAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The FirstStartPermit of a process: the setting bootstrap, or an empty file that a restore has left in the backup directory.
 * The first replica to delete its token also voids those of the others, which may have failed before they could delete theirs.
 * Only a thread of its own accesses that file, since a mount may block. Thread-safe.
 */
public final class FirstStartToken implements FirstStartPermit, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FirstStartToken.class);
    private static final String REFERENCE_FILE_NAME = "first-start-token";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final String VOID_INFIX = ".void-";

    private final boolean isBootstrap;
    private final int minWorkerCount;

    /** Appended to a token's name, it names the file that voids this token for this replica's group, and for no other cluster. */
    private final String voidSuffix;

    private final CountDownLatch revocationRequest = new CountDownLatch(1);
    private final CompletableFuture<Void> use = new CompletableFuture<>();
    private final CompletableFuture<Void> revocation = new CompletableFuture<>();
    private volatile boolean hasToken;

    /** An older token may have returned with an image of the machine. It is deleted like any other. */
    private volatile boolean isTokenOfThisBoot;

    private volatile @Nullable Thread watcher;

    private FirstStartToken(CatalogConfig config, boolean isBootstrap) {
        minWorkerCount = config.firstStartWorkerCount();
        this.isBootstrap = isBootstrap;
        String group = config.replicaAddresses().stream()
                .map(NodeAddress::toString)
                .sorted()
                .collect(Collectors.joining(","));
        voidSuffix = VOID_INFIX + UUID.nameUUIDFromBytes(group.getBytes(StandardCharsets.UTF_8));
    }

    /** Creates a token in tokenDirectory, and stores its path in catalogDirectory. Both directories must exist. */
    public static void createToken(Path catalogDirectory, Path tokenDirectory) throws IOException {
        Path token = tokenDirectory.toAbsolutePath().resolve(UUID.randomUUID().toString());
        DurableFiles.replaceFile(token, new byte[0]);
        PathFile.writePath(catalogDirectory.resolve(REFERENCE_FILE_NAME), token);
    }

    static FirstStartToken start(CatalogConfig config, boolean isBootstrap, Executor controlLoop) throws IOException {
        FirstStartToken permit = new FirstStartToken(config, isBootstrap);
        Path referenceFile = config.dataDirectory().resolve(REFERENCE_FILE_NAME);
        Path token = PathFile.readPath(referenceFile).orElse(null);
        if (token != null) {
            permit.isTokenOfThisBoot = BootTime.isModifiedSinceBoot(referenceFile);
            permit.watcher = Thread.ofPlatform()
                    .daemon()
                    .name("first-start-token")
                    .start(() -> permit.watchToken(token, referenceFile, controlLoop));
        } else {
            permit.revocation.complete(null);
        }
        return permit;
    }

    @Override
    public boolean isGranted() {
        return (isBootstrap || (hasToken && isTokenOfThisBoot)) && revocationRequest.getCount() > 0;
    }

    @Override
    public int getMinWorkerCount() {
        return minWorkerCount;
    }

    @Override
    public CompletableFuture<Void> revokePermit() {
        revocationRequest.countDown();
        use.complete(null);
        return revocation;
    }

    /** Completes on the control loop at the first call of revokePermit. */
    CompletionStage<Void> getUse() {
        return use;
    }

    @Override
    public void close() {
        Thread thread = watcher;
        if (thread != null) {
            thread.interrupt();
        }
    }

    private void watchToken(Path token, Path referenceFile, Executor controlLoop) {
        Path tokenDirectory = Objects.requireNonNull(token.getParent());
        boolean wasUsable = false;
        try {
            do {
                hasToken = isUsable(token, tokenDirectory) && Files.notExists(getVoidMarker(token));
                wasUsable |= hasToken;
            } while (!revocationRequest.await(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
            while (!deleteToken(token, tokenDirectory, referenceFile, wasUsable)) {
                Thread.sleep(POLL_INTERVAL);
            }
            controlLoop.execute(() -> revocation.complete(null));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** A token that cannot be deleted would also permit the start of a copy. */
    private static boolean isUsable(Path token, Path tokenDirectory) {
        return Files.isWritable(tokenDirectory) && Files.isRegularFile(token);
    }

    private Path getVoidMarker(Path token) {
        return token.resolveSibling(token.getFileName() + voidSuffix);
    }

    /** A token does not show which cluster it is for, so every one gets a marker. Several replicas may do this at once. */
    private void voidOtherTokens(Path ownToken, Path tokenDirectory) throws IOException {
        try (DirectoryStream<Path> tokens = Files.newDirectoryStream(
                tokenDirectory,
                file -> !file.equals(ownToken) && !file.getFileName().toString().contains("."))) {
            for (Path token : tokens) {
                try {
                    Files.createFile(getVoidMarker(token));
                } catch (FileAlreadyExistsException _) {
                    // Another replica of the group has voided it.
                }
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        DurableFiles.syncPath(tokenDirectory);
    }

    private static void deleteUnusedMarkers(Path tokenDirectory) throws IOException {
        try (DirectoryStream<Path> markers = Files.newDirectoryStream(tokenDirectory, "*" + VOID_INFIX + "*")) {
            for (Path marker : markers) {
                String name = marker.getFileName().toString();
                if (Files.notExists(marker.resolveSibling(name.substring(0, name.indexOf(VOID_INFIX))))) {
                    Files.deleteIfExists(marker);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
    }

    /**
     * Returns false if commits must wait, because the token may still be usable.
     *
     * @param wasUsable whether the token has granted the permit. If so, an access error does not count as its absence
     */
    private boolean deleteToken(Path token, Path tokenDirectory, Path referenceFile, boolean wasUsable) {
        try {
            if (wasUsable ? !Files.notExists(token) : isUsable(token, tokenDirectory)) {
                voidOtherTokens(token, tokenDirectory);
                Files.delete(token);
                DurableFiles.syncPath(tokenDirectory);
                deleteUnusedMarkers(tokenDirectory);
            }
            Files.deleteIfExists(referenceFile);
            return true;
        } catch (IOException e) {
            LOG.error("Commits wait until the token {} of the first start is deleted: {}", token, e.toString());
            return false;
        }
    }
}
