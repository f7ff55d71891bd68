package io.nyala.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.share.ShareOwner;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadWeightTest {
    @Test
    void groupsGetTurnsByWeightAndTheirRolesEqually() {
        ReadOrder<Integer> order = new ReadOrder<>();
        for (ShareOwner owner : List.of(new ShareOwner(0, 10, 1), new ShareOwner(1, 10, 1), new ShareOwner(2, 20, 3))) {
            ReadAccount account = new ReadAccount(owner, _ -> true, _ -> {});
            IntStream.range(0, 1000)
                    .forEach(_ -> order.addRequest(owner.roleId(), account, ReadOrder.MAX_SHORT_COST_BYTES));
        }

        List<Integer> roleIds = Stream.generate(order::pollRequest).limit(800).toList();

        assertThat(Collections.frequency(roleIds, 0)).isBetween(99, 101);
        assertThat(Collections.frequency(roleIds, 2)).isBetween(599, 601);
    }
}
