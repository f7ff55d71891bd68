package io.nyala.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.InternalChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberChannelsTest {
    /** Otherwise the batch gets a lease, under which an abandoned upsert can overwrite its client's later write. */
    @Test
    void reportsTheCloseOfAnyMember() {
        ClientChannel openChannel = new InternalChannel();
        ClientChannel closedChannel = new InternalChannel() {
            @Override
            public boolean mayHaveDisconnected() {
                return true;
            }
        };
        assertThat(new MemberChannels(List.of(openChannel, closedChannel), () -> {}).mayHaveDisconnected())
                .isTrue();
        assertThat(new MemberChannels(List.of(openChannel), () -> {}).mayHaveDisconnected())
                .isFalse();
    }
}
