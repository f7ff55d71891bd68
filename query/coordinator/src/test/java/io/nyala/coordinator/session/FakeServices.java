package io.nyala.coordinator.session;

import io.nyala.coordinator.security.AuditLog;
import io.nyala.coordinator.write.TransactionWriter;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.health.MembershipService;
import io.nyala.metadata.MetadataService;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.admission.WorkerMemory;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.storage.FileStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** The services of sessions that run no query. */
public final class FakeServices {
    private FakeServices() {}

    public static SessionServices createServices(
            MetadataService metadata, @Nullable MembershipService membership, RpcTransport transport) {
        return new SessionServices(
                metadata,
                membership,
                createFake(FileStore.class, InvocationHandler::invokeDefault),
                null,
                null,
                null,
                new QueryHistory(transport, null),
                new TransactionWriter(),
                new AuditLog(),
                WorkerMemory.createQuotas(new MemoryPool(1 << 20)),
                0,
                null);
    }

    public static <T> T createFake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
