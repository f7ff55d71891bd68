package io.nyala.worker;

import io.nyala.rpc.RpcTransport;
import io.nyala.storage.FileWriteAccess;
import io.nyala.worker.exchange.ExchangeService;
import io.nyala.worker.proto.ResourceRequest;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What the hosted attempts of one worker share.
 *
 * @param decoder runs the decoding of start messages, which is too slow for the control loop
 * @param fileStore null in a simulation that runs no write
 */
public record HostServices(
        RpcTransport transport,
        FragmentExecutor executor,
        ExchangeService exchange,
        DemandListener demandListener,
        Executor decoder,
        @Nullable FileWriteAccess fileStore) {
    /** Receives the processor demand of the hosted attempts. */
    @FunctionalInterface
    public interface DemandListener {
        /**
         * @param resources identifies the attempt's role and resource group
         * @param nanos the time during which an attempt ran on a processor or waited for one
         * @param totalCpuNanos the processor time that the attempt has used on this worker
         */
        void recordDemand(ResourceRequest resources, long nanos, long totalCpuNanos);
    }

    String getLocalName() {
        return transport.getLocalIdentity().name();
    }

    long getNanos() {
        return transport.getControlLoop().getNanos();
    }
}
