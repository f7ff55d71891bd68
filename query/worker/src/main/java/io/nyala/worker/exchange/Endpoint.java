package io.nyala.worker.exchange;

import io.nyala.health.WorkerInfo;
import io.nyala.rpc.NodeAddress;
import io.nyala.worker.proto.EndpointSpec;

/** One incarnation of a worker that takes part in an attempt. */
public record Endpoint(String name, long incarnation, NodeAddress address) {
    public static Endpoint of(WorkerInfo worker) {
        return new Endpoint(worker.name(), worker.incarnation(), worker.address());
    }

    public static Endpoint of(EndpointSpec spec) {
        return new Endpoint(spec.getName(), spec.getIncarnation(), new NodeAddress(spec.getHost(), spec.getPort()));
    }

    public EndpointSpec toSpec() {
        return EndpointSpec.newBuilder()
                .setName(name)
                .setIncarnation(incarnation)
                .setHost(address.host())
                .setPort(address.port())
                .build();
    }
}
