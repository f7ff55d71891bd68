package io.nyala.metadata.protocol;

import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.state.MetadataState;
import java.util.Comparator;

/** Orders log positions across forks: a later epoch outranks any version of an earlier one. */
public final class LogPositions {
    public static final Comparator<LogPosition> ORDER =
            Comparator.comparingLong(LogPosition::getEpoch).thenComparingLong(LogPosition::getVersion);

    private LogPositions() {}

    public static boolean isBehind(MetadataState state, LogPosition position) {
        return state.getEpoch() != position.getEpoch()
                ? state.getEpoch() < position.getEpoch()
                : state.getVersion() < position.getVersion();
    }
}
