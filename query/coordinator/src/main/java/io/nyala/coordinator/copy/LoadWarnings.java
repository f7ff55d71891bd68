package io.nyala.coordinator.copy;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Session;
import java.util.LinkedHashSet;
import java.util.Set;

/** Collects the distinct warnings of a load from any thread, for the session's thread to send. */
public final class LoadWarnings {
    @GuardedBy("this")
    private final Set<String> messages = new LinkedHashSet<>();

    public synchronized void addWarning(String message) {
        messages.add(message);
    }

    public synchronized void sendWarnings(Session session) {
        messages.forEach(message -> session.sendNotice(Notice.ofWarning(SqlState.WARNING, message)));
    }
}
