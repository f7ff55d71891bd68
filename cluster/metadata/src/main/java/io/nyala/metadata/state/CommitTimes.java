package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/** Maps a time to a version, although the times of commits come from the clocks of different workers. */
final class CommitTimes {
    /** A commit can enter the log after one that was sent later, but only a wrong clock explains more than this. */
    private static final long MAX_INVERSION_MICROS = TimeUnit.SECONDS.toMicros(60);

    private CommitTimes() {}

    /**
     * Returns the last version before the first commit that is later than timeMicros. Throws if the clocks disagree about
     * that commit.
     *
     * @param times the version of each commit by its time
     * @param nowMicros a time after all those commits. A later one is wrong, so only the commits around it say when it was
     */
    static long findVersion(KeyLog times, long latestVersion, long timeMicros, long nowMicros) {
        long version = latestVersion;
        long minLaterMicros = Long.MAX_VALUE;
        boolean isUndecided = false;
        for (Iterator<KeyLog.Entry> commits = times.streamNewestFirst().iterator(); commits.hasNext(); ) {
            KeyLog.Entry commit = commits.next();
            if (commit.key() > nowMicros) {
                isUndecided |= minLaterMicros > timeMicros;
            } else if (commit.key() <= timeMicros) {
                if (isUndecided) {
                    throw createSkewError();
                }
                minLaterMicros = Math.min(minLaterMicros, commit.key());
            } else if (minLaterMicros <= timeMicros && commit.key() - minLaterMicros > MAX_INVERSION_MICROS) {
                throw createSkewError();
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

    private static NyalaException createSkewError() {
        return new NyalaException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the state at that time is unknown, because the clocks of the committing workers disagreed")
                .withHint("Synchronize the workers' clocks. Read another time, or use FOR SYSTEM_VERSION AS OF.");
    }
}
