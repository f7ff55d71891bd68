package io.nyala.rpc.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Registration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The close cause of a connection and the listeners that wait for it. Thread-safe. */
public final class CloseListeners {
    private static final Logger LOG = LoggerFactory.getLogger(CloseListeners.class);

    @GuardedBy("this")
    private final Map<Object, Consumer<ConnectionClosedException>> listeners = new LinkedHashMap<>();

    private volatile @Nullable ConnectionClosedException cause;

    /** Returns null while the connection is open. */
    public @Nullable ConnectionClosedException getCause() {
        return cause;
    }

    /** Returns false, and keeps the first cause, if one is already set. */
    public synchronized boolean setCause(ConnectionClosedException newCause) {
        if (cause != null) {
            return false;
        }
        cause = newCause;
        return true;
    }

    /** Has the contract of Connection.addCloseListener. */
    public Registration addListener(Consumer<ConnectionClosedException> listener) {
        ConnectionClosedException knownCause;
        synchronized (this) {
            knownCause = cause;
            if (knownCause == null) {
                Object key = new Object();
                listeners.put(key, listener);
                return () -> removeListener(key);
            }
        }
        listener.accept(knownCause);
        return () -> {};
    }

    /** Calls each listener once. The cause must be set. */
    public void notifyListeners() {
        List<Consumer<ConnectionClosedException>> notified;
        synchronized (this) {
            notified = List.copyOf(listeners.values());
            listeners.clear();
        }
        for (Consumer<ConnectionClosedException> listener : notified) {
            try {
                listener.accept(Objects.requireNonNull(cause));
            } catch (RuntimeException e) {
                LOG.error("A close listener failed", e);
            }
        }
    }

    private synchronized void removeListener(Object key) {
        listeners.remove(key);
    }
}
