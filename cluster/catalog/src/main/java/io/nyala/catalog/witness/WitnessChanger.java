package io.nyala.catalog.witness;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.fence.Standbys;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the choices of the WitnessPlanner for one serving leader, one change at a time. Confined to the control loop. */
public final class WitnessChanger {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessChanger.class);

    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final ControlLoop controlLoop;
    private final SyncTracker syncTracker;
    private CompletableFuture<?> runningWitnessChange = CompletableFuture.completedFuture(null);
    private boolean stopped;

    public WitnessChanger(CatalogRuntime runtime, WorkerRegistry workers, SyncTracker syncTracker) {
        this.runtime = runtime;
        this.workers = workers;
        this.controlLoop = runtime.transport().getControlLoop();
        this.syncTracker = syncTracker;
    }

    public void stop() {
        stopped = true;
    }

    /** Call at every tick, and after a report that may allow a change. */
    public void updateWitnesses() {
        controlLoop.checkInLoop();
        if (stopped || !runningWitnessChange.isDone()) {
            return;
        }
        MetadataState state = runtime.store().getState();
        WitnessSet witnesses = state.getWitnesses();
        if (!witnesses.previousNames().isEmpty()) {
            if (syncTracker.isChangeApplied(state)) {
                changeWitnesses(List.of(new Operation.ConfirmWitnesses(witnesses.sinceVersion())));
            }
            return;
        }
        List<String> names = WitnessPlanner.chooseWitnesses(state, workers);
        List<String> standbyNames = WitnessPlanner.chooseStandbys(state, workers, names);
        if (!(names.equals(witnesses.names())
                        && standbyNames.equals(Standbys.readFrom(state).names()))
                && (syncTracker.canApplyChange(state)
                        || !runtime.rules().contains(FenceRule.OLD_SET_CONFIRMS_CHANGE))) {
            LOG.info(
                    "Changing the witnesses from {} to {}, with the standbys {}",
                    witnesses.names(),
                    names,
                    standbyNames);
            changeWitnesses(Standbys.createChanges(state, names, standbyNames));
        }
    }

    private void changeWitnesses(List<Change> changes) {
        runningWitnessChange = runtime.log().appendOperations(changes);
        runningWitnessChange.thenRunAsync(this::updateWitnesses, controlLoop);
    }
}
