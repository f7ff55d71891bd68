package io.nyala.coordinator.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.state.Snapshots;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    @Test
    void cutOffWorkerRefusesTheRemoteSqlLoginOfASuperuser() {
        ScramVerifier verifier = ScramVerifier.createUnmatchable(new byte[32]);
        MetadataSnapshot snapshot = Snapshots.createEmpty()
                .withUncommitted(List.of(new Change.CreateRole(new Role(
                        MetadataSnapshot.FIRST_OBJECT_ID, "operator", true, true, verifier.toString(), List.of()))));
        MetadataService metadata = (MetadataService) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {MetadataService.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getSnapshot")) {
                        return snapshot;
                    }
                    return (boolean) arguments[1]
                            ? CompletableFuture.completedFuture(snapshot)
                            : CompletableFuture.failedFuture(
                                    new NyalaException(SqlState.CANNOT_CONNECT_NOW, "cannot verify"));
                });
        Authenticator authenticator = new Authenticator(metadata, null, new AuditLog(), List.of());

        assertThat(authenticator.finishLogin("operator", "client", false, verifier, true))
                .isPresent();
        assertThatThrownBy(() -> authenticator.finishLogin("operator", "client", true, verifier, true))
                .hasMessage("cannot verify");
    }
}
