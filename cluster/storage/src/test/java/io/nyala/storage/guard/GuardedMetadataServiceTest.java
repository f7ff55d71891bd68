package io.nyala.storage.guard;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.MetadataService;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.transfer.ClusterServices;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardedMetadataServiceTest {
    /** The coordinator sees only this service, and the default of each of these methods reports a healthy worker. */
    @Test
    void forwardsEveryQueryOfTheWorkersState(@TempDir Path root) throws ReflectiveOperationException {
        List<String> forwardedNames = new ArrayList<>();
        MetadataService delegate = (MetadataService) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {MetadataService.class}, (proxy, method, _) -> {
                    forwardedNames.add(method.getName());
                    return InvocationHandler.invokeDefault(proxy, method);
                });
        try (TestWorkers workers = new TestWorkers(root, "d")) {
            ClusterServices services = workers.getWorker("d").services();
            MetadataService guarded = new GuardedMetadataService(
                    new ClusterServices(services.transport(), services.membership(), delegate),
                    workers.getWorker("d").copier());

            for (Method method : MetadataService.class.getMethods()) {
                if (method.isDefault()
                        && method.getName().matches("(is|has|get)[A-Z].*")
                        && method.getParameterCount() == 0) {
                    method.invoke(guarded);
                    assertThat(forwardedNames).contains(method.getName());
                }
            }
        }
        assertThat(forwardedNames).contains("isCatalogReachable");
    }
}
