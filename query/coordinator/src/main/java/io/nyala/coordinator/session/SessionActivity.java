package io.nyala.coordinator.session;

import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.metadata.access.Role;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.proto.QueryInfo;

/** A session's row of pg_stat_activity while it runs no statement. Thread-safe. */
final class SessionActivity implements QueryHistory.OpenSession {
    private final Role role;
    private final ClientChannel channel;
    private volatile ClientSession.TransactionStatus status = ClientSession.TransactionStatus.IDLE;

    SessionActivity(Role role, ClientChannel channel) {
        this.role = role;
        this.channel = channel;
    }

    void setStatus(ClientSession.TransactionStatus newStatus) {
        status = newStatus;
    }

    @Override
    public QueryInfo describeActivity() {
        return QueryInfo.newBuilder()
                .setUserName(role.name())
                .setRoleId(role.id())
                .setProcessId(channel.getProcessId())
                .setState(
                        switch (status) {
                            case IDLE -> "idle";
                            case IN_TRANSACTION -> "idle in transaction";
                            case FAILED -> "idle in transaction (aborted)";
                        })
                .build();
    }

    @Override
    public void terminateSession() {
        channel.terminateConnection();
    }
}
