package io.nyala.coordinator.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.MetadataService;
import io.nyala.metadata.state.Snapshots;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
    @Test
    void asksForNoCredentialOnAnUnencryptedConnection() {
        MetadataService metadata = (MetadataService) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {MetadataService.class},
                (_, _, _) -> Snapshots.createEmpty());
        Authenticator authenticator = new Authenticator(metadata, null, new AuditLog(), List.of());

        assertThatThrownBy(() -> authenticator.finishExternalLogin("kim", "client", false, () -> {
                    throw new AssertionError("the client was asked for its credential");
                }))
                .hasMessageContaining("needs TLS");
    }
}
