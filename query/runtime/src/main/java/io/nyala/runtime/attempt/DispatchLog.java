package io.nyala.runtime.attempt;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Debug records from which the history checker verifies that no start message goes to a node already marked dead. Both
 * kinds carry System.nanoTime, because the order of log lines is not the order of events on different threads.
 */
final class DispatchLog {
    private static final Logger LOG = LoggerFactory.getLogger("io.nyala.dispatch");

    @GuardedBy("this")
    private final Map<String, Long> deadIncarnations = new HashMap<>();

    /** @param decisionNanos a time just before the sender's last look at the membership view */
    void recordStart(String queryId, WorkerInfo worker, long decisionNanos) {
        if (LOG.isDebugEnabled()) {
            writeRecord("start", worker.name(), worker.incarnation(), decisionNanos, " of query " + queryId);
        }
    }

    /** Records each worker's highest dead incarnation when it rises. The view must already be published. */
    synchronized void recordDeaths(MembershipView view) {
        if (!LOG.isDebugEnabled()) {
            return;
        }
        for (WorkerInfo worker : view.getWorkers()) {
            Long incarnation = worker.state() == WorkerState.DEAD ? worker.incarnation() : worker.incarnation() - 1;
            if (!incarnation.equals(deadIncarnations.put(worker.name(), incarnation))) {
                writeRecord("death", worker.name(), incarnation, System.nanoTime(), "");
            }
        }
    }

    private static void writeRecord(String kind, String workerName, long incarnation, long nanos, String suffix) {
        LOG.debug(
                "{} worker={} incarnation={} nanos={} pid={}{}",
                kind,
                workerName,
                incarnation,
                nanos,
                ProcessHandle.current().pid(),
                suffix);
    }
}
