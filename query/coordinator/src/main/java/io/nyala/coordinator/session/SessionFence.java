package io.nyala.coordinator.session;

import io.nyala.coordinator.security.StaleAccess;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One session's use of the visibility fence, and the highest metadata version that it has seen or written. */
final class SessionFence {
    private record Poll(long startNanos, boolean allowsStale, CompletableFuture<MetadataSnapshot> result) {}

    /** At shorter intervals between versions, most polls find a later version than the local one. */
    private static final long MIN_VERSION_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    private final MetadataService metadata;
    private final SessionSettings settings;
    private final int roleId;
    private final WriteBarrier writeBarrier = new WriteBarrier();
    private long highestVersion;
    private long sampledVersion;
    private long sampledNanos = System.nanoTime();
    private @Nullable Poll lastPoll;

    SessionFence(MetadataService metadata, SessionSettings settings, int roleId) {
        this.roleId = roleId;
        this.metadata = metadata;
        this.settings = settings;
        sampledVersion = metadata.getSnapshot().getVersion();
    }

    /**
     * Returns a snapshot with every sync commit that was acknowledged before requestNanos. The statements of one
     * pipeline or query message arrive together, and therefore share a poll until this worker has a later version, or
     * until discardPoll.
     */
    CompletableFuture<MetadataSnapshot> requestSnapshot(long requestNanos) {
        long minVersion = Math.max(highestVersion, settings.getInteger(Setting.MIN_METADATA_VERSION));
        boolean allowsStale = settings.isEnabled(Setting.ALLOW_STALE_READS);
        Poll poll = lastPoll;
        if (poll != null
                && poll.startNanos() - requestNanos > 0
                && poll.allowsStale() == allowsStale
                && poll.result().state() == Future.State.SUCCESS
                && poll.result().resultNow().getVersion()
                        >= Math.max(minVersion, metadata.getSnapshot().getVersion())) {
            return poll.result();
        }
        long startNanos = System.nanoTime();
        CompletableFuture<MetadataSnapshot> result = allowsStale
                ? StaleAccess.requestSnapshot(metadata, minVersion, snapshot -> snapshot.findRole(roleId))
                : metadata.getFencedSnapshot(minVersion, false);
        lastPoll = new Poll(startNanos, allowsStale, result);
        return result;
    }

    /** Whether versions have been so frequent since the previous call that a plan on the unfenced snapshot would be discarded. */
    boolean detectFrequentVersions() {
        long versionCount = metadata.getSnapshot().getVersion() - sampledVersion;
        long elapsedNanos = System.nanoTime() - sampledNanos;
        sampledVersion += versionCount;
        sampledNanos += elapsedNanos;
        return versionCount * MIN_VERSION_INTERVAL_NANOS > elapsedNanos;
    }

    WriteBarrier getWriteBarrier() {
        return writeBarrier;
    }

    /** Call before a step that may take long. A worker that is cut off from the catalog learns of later versions only by a poll. */
    void discardPoll() {
        lastPoll = null;
    }

    void recordVersion(long version) {
        highestVersion = Math.max(highestVersion, version);
    }
}
