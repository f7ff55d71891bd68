package io.nyala.coordinator.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ExternalIdentity;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.state.Snapshots;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each test commits a superuser's change between a login's snapshot and its commit. */
class ExternalUsersTest {
    private static final Role USER = createRole(0, "kim", new ExternalIdentity(true, List.of()));
    private static final Role GROUP = createRole(1, "analysts", new ExternalIdentity(false, List.of("staff")));

    private MetadataSnapshot snapshot = Snapshots.createEmpty(FeatureLevel.SUPPORTED)
            .withUncommitted(List.of(new Change.CreateRole(USER), new Change.CreateRole(GROUP)));

    @Test
    void loginGrantsNoRoleWhoseMappingHasBeenReset() {
        Role user = logInDuring(new Change.AlterRole(ExternalIdentity.NONE.applyTo(GROUP), GROUP));

        assertThat(user.memberOfIds()).isEmpty();
    }

    @Test
    void loginGrantsNothingToARoleThatHasBecomeLocal() {
        assertThatThrownBy(() -> logInDuring(new Change.AlterRole(ExternalIdentity.NONE.applyTo(USER), USER)))
                .hasMessageContaining("not permitted to log in");

        assertThat(snapshot.findRole(USER.id()).orElseThrow().memberOfIds()).isEmpty();
    }

    @Test
    void loginSucceedsBesideAnotherChangeOfItsMappedRole() {
        Role user = logInDuring(
                new Change.AlterRole(new ExternalIdentity(false, List.of("staff", "guests")).applyTo(GROUP), GROUP));

        assertThat(user.memberOfIds()).containsExactly(GROUP.id());
    }

    @Test
    void loginSucceedsBesideAnotherLoginOfItsUser() {
        Role user = logInDuring(new Change.SetMembership(GROUP.id(), USER.id(), true));

        assertThat(user.memberOfIds()).containsExactly(GROUP.id());
    }

    private Role logInDuring(Change concurrentChange) {
        MetadataService metadata = (MetadataService) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {MetadataService.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getSnapshot" -> snapshot;
                    case "getFencedSnapshot" -> CompletableFuture.completedFuture(snapshot);
                    case "commitChanges" -> applyChanges((List<?>) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        return new ExternalUsers(metadata, new AuditLog())
                .synchronizeRole(
                        USER.name(),
                        "client",
                        new GroupReport(Set.of("staff"), Set.of("staff")),
                        () -> applyChanges(List.of(concurrentChange)));
    }

    private CommitResult applyChanges(List<?> changes) {
        snapshot = snapshot.withUncommitted(
                changes.stream().map(Change.class::cast).toList());
        return new CommitResult(snapshot.getVersion(), false);
    }

    private static Role createRole(int index, String name, ExternalIdentity identity) {
        return identity.applyTo(new Role(MetadataSnapshot.FIRST_OBJECT_ID + index, name, false, true, null, List.of()));
    }
}
