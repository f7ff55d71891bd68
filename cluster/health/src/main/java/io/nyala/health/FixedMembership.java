package io.nyala.health;

import io.nyala.rpc.Registration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** A membership without a health service, as of the warm-up's private workers. It notifies no listener. */
public record FixedMembership(Map<String, WorkerInfo> workersByName, String localName) implements MembershipService {
    @Override
    public MembershipView getView() {
        return new MembershipView(List.copyOf(workersByName.values()));
    }

    @Override
    public WorkerInfo getLocalWorker() {
        return Objects.requireNonNull(workersByName.get(localName));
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
