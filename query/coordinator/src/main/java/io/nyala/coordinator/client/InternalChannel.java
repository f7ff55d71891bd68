package io.nyala.coordinator.client;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.format.OutputBuffer;
import io.nyala.runtime.history.QueryHistory;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;

/** The channel of a session inside the worker, whose statements the query history does not list. */
public class InternalChannel implements ClientChannel {
    @Override
    public int getProcessId() {
        return QueryHistory.UNLISTED_PROCESS_ID;
    }

    @Override
    public long getRequestNanos() {
        return System.nanoTime();
    }

    /** The session never gives up a commit, so no other write waits for one or overtakes it. */
    @Override
    public long getConnectedNanos() {
        return System.nanoTime() + TimeUnit.DAYS.toNanos(1);
    }

    @Override
    public void sendNotice(Notice notice) {}

    @Override
    public InputStream beginCopyInput(boolean isBinary, int columnCount) {
        throw createCopyError();
    }

    @Override
    public void beginCopyOutput(boolean isBinary, int columnCount) {
        throw createCopyError();
    }

    @Override
    public void sendCopyRow(OutputBuffer row) {
        throw createCopyError();
    }

    @Override
    public void finishCopyOutput() {
        throw createCopyError();
    }

    private static NyalaException createCopyError() {
        return new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "COPY needs a client connection");
    }
}
