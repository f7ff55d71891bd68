package io.nyala.testing.fault.query;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs one statement repeatedly in many concurrent sessions. */
final class SessionBurst {
    interface SessionTask {
        void runStatement(Connection connection, int sessionIndex) throws SQLException, IOException;
    }

    private SessionBurst() {}

    /** Runs task repeatCount times in each of sessionCount concurrent sessions of worker-1, and returns the errors. */
    static List<SQLException> runSessions(LocalCluster cluster, int sessionCount, int repeatCount, SessionTask task)
            throws InterruptedException, ExecutionException {
        Queue<SQLException> errors = new ConcurrentLinkedQueue<>();
        List<Future<?>> sessions = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            while (sessions.size() < sessionCount) {
                int sessionIndex = sessions.size();
                sessions.add(executor.submit(() -> {
                    try (Connection connection = cluster.openConnection(0)) {
                        for (int round = 0; round < repeatCount; round++) {
                            task.runStatement(connection, sessionIndex);
                        }
                    } catch (SQLException e) {
                        errors.add(e);
                    }
                    return true;
                }));
            }
            for (Future<?> session : sessions) {
                session.get();
            }
        }
        return List.copyOf(errors);
    }
}
