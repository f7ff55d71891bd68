package io.nyala.pgwire;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.access.Role;
import io.nyala.runtime.setting.RoleLimit;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The open connections of a server, by the key that a CancelRequest presents. Thread-safe. */
final class ConnectionRegistry {
    record BackendKey(int processId, int secret) {}

    /** Connections beyond the session limit are needed for cancel requests and for reporting that limit. */
    private static final int STARTUP_CONNECTION_COUNT = 1024;

    private final Map<BackendKey, PgConnection> connections = new ConcurrentHashMap<>();

    private final SecureRandom random = new SecureRandom();

    @GuardedBy("this")
    private final Map<Integer, Integer> sessionCountsByRoleId = new HashMap<>();

    private final int maxSessionCount;

    @GuardedBy("this")
    private int sessionCount;

    ConnectionRegistry(int maxSessionCount) {
        this.maxSessionCount = maxSessionCount;
    }

    /** The process id is random, so that it identifies a session among those of all workers. */
    BackendKey createKey() {
        return new BackendKey(random.nextInt(1, Integer.MAX_VALUE), random.nextInt());
    }

    void addConnection(BackendKey key, PgConnection connection) {
        if (connections.size() - STARTUP_CONNECTION_COUNT >= maxSessionCount) {
            throw createLimitError();
        }
        connections.put(key, connection);
    }

    void removeConnection(BackendKey key) {
        connections.remove(key);
    }

    /** As in PostgreSQL, the connection limit of a superuser has no effect. */
    synchronized void acquireSessionPermit(Role role) {
        if (sessionCount >= maxSessionCount) {
            throw createLimitError();
        }
        if (!role.superuser()
                && sessionCountsByRoleId.getOrDefault(role.id(), 0) >= RoleLimit.CONNECTIONS.getValue(role)) {
            throw new NyalaException(
                    SqlState.TOO_MANY_CONNECTIONS, "too many connections for role \"" + role.name() + "\"");
        }
        sessionCount++;
        sessionCountsByRoleId.merge(role.id(), 1, Integer::sum);
    }

    synchronized void releaseSessionPermit(Role role) {
        sessionCount--;
        sessionCountsByRoleId.computeIfPresent(role.id(), (_, count) -> count == 1 ? null : count - 1);
    }

    /** Does nothing if key is wrong, as the protocol requires. */
    void cancelStatement(BackendKey key) {
        PgConnection connection = connections.get(key);
        if (connection != null) {
            connection.cancelStatement();
        }
    }

    Collection<PgConnection> getConnections() {
        return connections.values();
    }

    private NyalaException createLimitError() {
        return new NyalaException(
                SqlState.TOO_MANY_CONNECTIONS,
                "sorry, too many clients already: the limit of this worker is " + maxSessionCount);
    }
}
