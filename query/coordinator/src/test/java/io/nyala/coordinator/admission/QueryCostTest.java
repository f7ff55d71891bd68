package io.nyala.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Role;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryCostTest {
    private static final Role ROLE = new Role(1, "kim", false, true, null, List.of());

    @Test
    void aShortQueryThatWasRefusedAfterGrowingNeedsAPermitOnEveryNode() {
        ResourceRequest request = new QueryCost(1000, List.of(0L)).createRequest(ROLE, Admission.RESERVED, true);

        assertThat(QueryCost.needsPermit(request, 0, 4)).isTrue();
    }

    @Test
    void aWideScanNeedsPermitsOnlyWhereItsShareIsLarge() {
        ResourceRequest request = new QueryCost(5e8, List.of(0L)).createRequest(ROLE, Admission.RESERVED, true);

        assertThat(QueryCost.needsPermit(request, 0, 250)).isFalse();
        assertThat(QueryCost.needsPermit(request, 64 << 20, 250)).isTrue();
        assertThat(QueryCost.needsPermit(request, 0, 4)).isTrue();
    }
}
