package io.nyala.coordinator.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.common.MonotonicClock;
import io.nyala.execution.scan.ScanSplit;
import java.time.Duration;
import java.util.List;

/** Finds the files whose deletion vectors change so often that an entry would be obsolete before its use. Confined to one thread. */
final class ChangingSources {
    private static final int MAX_VERSION_COUNT = 3;
    private static final Duration QUIET_PERIOD = Duration.ofSeconds(5);

    private final Cache<List<Long>, Version> versionsByContentIds;

    /** @param count the versions of the same content that have followed each other within QUIET_PERIOD */
    private record Version(ByteString sourceKey, int count) {}

    ChangingSources(MonotonicClock clock) {
        versionsByContentIds = Caffeine.newBuilder()
                .expireAfterWrite(QUIET_PERIOD)
                .ticker(clock::getNanos)
                .executor(Runnable::run)
                .build();
    }

    /** Records a source without an entry, and returns whether to postpone its build. */
    boolean recordSource(ByteString sourceKey, List<ScanSplit> splits) {
        if (splits.stream().allMatch(split -> split.file().deletionVector() == null)) {
            return false;
        }
        List<Long> contentIds =
                splits.stream().map(split -> split.file().getContentId()).toList();
        Version version = versionsByContentIds.getIfPresent(contentIds);
        if (version == null || !version.sourceKey.equals(sourceKey)) {
            version = new Version(sourceKey, version == null ? 1 : version.count + 1);
            versionsByContentIds.put(contentIds, version);
        }
        return version.count > MAX_VERSION_COUNT;
    }
}
