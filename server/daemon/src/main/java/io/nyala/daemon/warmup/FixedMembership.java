package io.nyala.daemon.warmup;

import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.Registration;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** The membership of the warm-up's private workers, which never changes. */
record FixedMembership(MembershipView view, WorkerInfo localWorker) implements MembershipService {
    @Override
    public MembershipView getView() {
        return view;
    }

    @Override
    public WorkerInfo getLocalWorker() {
        return localWorker;
    }

    @Override
    public Registration addListener(Consumer<MembershipView> listener) {
        return () -> {};
    }

    @Override
    public void setLoadSupplier(IntSupplier loadSupplier) {}

    @Override
    public void reportSlowNode(String workerName) {}
}
