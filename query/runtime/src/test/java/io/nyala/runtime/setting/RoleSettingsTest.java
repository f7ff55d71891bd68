package io.nyala.runtime.setting;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.state.Snapshots;
import org.junit.jupiter.api.Test;

class RoleSettingsTest {
    @Test
    void settingThatEarlierWorkersLackWaitsForTheUpgrade() {
        MetadataSnapshot upgrading = Snapshots.createEmpty(FeatureLevel.MINIMUM);
        Role role = RoleSettings.applyValue(
                upgrading.findRole(Role.ADMINISTRATOR_ID).orElseThrow(), "hedging", "off");
        Role newRole = RoleSettings.applyValue(role, "deletion_vectors", "never");
        assertThatThrownBy(() -> RoleSettings.checkFeatures(newRole, upgrading))
                .hasMessageContaining("deletion_vectors for a role needs feature level 6");
        assertThatCode(() -> {
                    RoleSettings.checkFeatures(role, upgrading);
                    RoleSettings.checkFeatures(newRole, Snapshots.createEmpty(FeatureLevel.SUPPORTED));
                })
                .doesNotThrowAnyException();
    }
}
