package io.nyala.metadata.undo;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.index.KeyLog;
import java.util.BitSet;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/** Maps a time to a version, although the times of commits come from the clocks of different workers. */
public final class CommitTimes {
    /** A commit can enter the log after one that was sent later, but only a wrong clock explains more than this. */
    private static final long MAX_INVERSION_MICROS = TimeUnit.SECONDS.toMicros(60);

    private CommitTimes() {}

    /**
     * Returns the last version before the first commit that is later than timeMicros. A commit whose time is doubtful is
     * known only to lie between its neighbors, so this throws if the result depends on it.
     *
     * @param times the version of each commit by its time
     * @param nowMicros a time after all those commits
     */
    public static long findVersion(KeyLog times, long latestVersion, long timeMicros, long nowMicros) {
        BitSet doubtfulIndexes = findDoubtfulIndexes(
                times.streamNewestFirst().mapToLong(KeyLog.Entry::key).toArray(), nowMicros);
        long version = latestVersion;
        boolean hasLaterCommitBeforeTime = false;
        long minLaterMicros = Long.MAX_VALUE;
        boolean isUndecided = false;
        Iterator<KeyLog.Entry> commits = times.streamNewestFirst().iterator();
        for (int index = 0; commits.hasNext(); index++) {
            KeyLog.Entry commit = commits.next();
            // Other commits of the wrong clock need not be doubtful, so none may decide a time within an inversion.
            if (minLaterMicros <= timeMicros
                    && commit.key() > timeMicros
                    && commit.key() <= nowMicros
                    && commit.key() - minLaterMicros > MAX_INVERSION_MICROS) {
                throw createSkewError();
            }
            minLaterMicros = Math.min(minLaterMicros, commit.key());
            if (doubtfulIndexes.get(index)) {
                isUndecided |= !hasLaterCommitBeforeTime;
            } else if (commit.key() <= timeMicros) {
                if (isUndecided) {
                    throw createSkewError();
                }
                hasLaterCommitBeforeTime = true;
            } else {
                version = commit.version() - 1;
                isUndecided = false;
            }
        }
        if (isUndecided) {
            throw createSkewError();
        }
        return version;
    }

    /**
     * Returns the indexes of the times that are in the future, and of both times of each pair that contradicts its order by more than
     * MAX_INVERSION_MICROS, since either may be the wrong one.
     *
     * @param timesMicros newest commit first
     */
    private static BitSet findDoubtfulIndexes(long[] timesMicros, long nowMicros) {
        BitSet indexes = new BitSet();
        long minLaterMicros = nowMicros;
        for (int index = 0; index < timesMicros.length; index++) {
            indexes.set(
                    index,
                    timesMicros[index] > nowMicros || timesMicros[index] - minLaterMicros > MAX_INVERSION_MICROS);
            minLaterMicros = Math.min(minLaterMicros, timesMicros[index]);
        }
        long maxEarlierMicros = 0;
        for (int index = timesMicros.length - 1; index >= 0; index--) {
            if (maxEarlierMicros - timesMicros[index] > MAX_INVERSION_MICROS) {
                indexes.set(index);
            }
            if (timesMicros[index] <= nowMicros) {
                maxEarlierMicros = Math.max(maxEarlierMicros, timesMicros[index]);
            }
        }
        return indexes;
    }

    private static NyalaException createSkewError() {
        return new NyalaException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the state at that time is unknown, because the clocks of the committing workers disagreed")
                .withHint("Synchronize the workers' clocks. Read another time, or use FOR SYSTEM_VERSION AS OF.");
    }
}
