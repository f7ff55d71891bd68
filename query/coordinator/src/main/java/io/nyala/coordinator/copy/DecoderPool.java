package io.nyala.coordinator.copy;

import io.nyala.common.ThreadPools;
import java.util.concurrent.Executor;

/** The threads that decode the input of all COPY statements of a process. Their tasks never wait for a client. */
final class DecoderPool {
    static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

    static final Executor EXECUTOR =
            ThreadPools.createOnDemandPool("copy-decoder", THREAD_COUNT, ThreadPools.LOAD_PRIORITY);

    private DecoderPool() {}
}
