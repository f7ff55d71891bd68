package io.nyala.worker.exchange;

import io.nyala.health.WorkerInfo;
import io.nyala.rpc.NodeAddress;

/** One incarnation of a worker that takes part in an attempt. */
public record Endpoint(String name, long incarnation, NodeAddress address) {
    public static Endpoint of(WorkerInfo worker) {
        return new Endpoint(worker.name(), worker.incarnation(), worker.address());
    }
}
