package io.nyala.coordinator.session;

import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.admission.AdmissionController;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes a long request, such as a large VALUES list or a batch of statements, wait for a slot before the session's thread parses
 * or analyzes it. Confined to that thread. See journal/fair-shares.md.
 */
final class RequestThrottle {
    /** Parsing and analyzing this much text takes a few milliseconds. */
    private static final int MAX_FREE_LENGTH = 32 << 10;

    private static final int STATEMENT_OVERHEAD_LENGTH = 1024;
    private static final long MAX_SLOT_NANOS = 500_000_000;
    private static final long POLL_MILLIS = 200;

    private final Session session;
    private AdmissionController.@Nullable Slot slot;
    private long grantNanos;
    private long textLength;

    RequestThrottle(Session session) {
        this.session = session;
    }

    /** An INSERT of a query's rows will wait for the WriteThrottle anyway, and so does that before it is planned. */
    void admitStatement(ParsedStatement parsed) {
        if (parsed.statement() instanceof Statement.Insert insert
                && !(insert.source().body() instanceof Query.ValuesList)) {
            textLength += MAX_FREE_LENGTH;
        }
        admitText(parsed.text());
    }

    /** Call it before a step that takes as long as the analysis of a long text. */
    void admitStep() {
        textLength += MAX_FREE_LENGTH;
        admitText("");
    }

    /** Call it before text is parsed. */
    void admitText(String text) {
        textLength += text.length() + STATEMENT_OVERHEAD_LENGTH;
        if (slot != null && text.length() < MAX_FREE_LENGTH && System.nanoTime() - grantNanos > MAX_SLOT_NANOS) {
            releaseSlot();
        }
        if (slot != null || textLength <= MAX_FREE_LENGTH) {
            return;
        }
        AdmissionController admission = session.getServices().runner().getAdmission();
        slot = admission.requestParsingSlot(session.getResourceGroup().createOwner(session.getRoleId()));
        CompletableFuture<Void> grant = slot.getGrantFuture();
        while (!grant.isDone()) {
            session.awaitGrant(grant.copy().completeOnTimeout(null, POLL_MILLIS, TimeUnit.MILLISECONDS));
            admission.admitWaiters();
        }
        grantNanos = System.nanoTime();
    }

    /** Call it before the session waits for a query, a lock, a commit or its client. */
    void releaseSlot() {
        textLength = 0;
        if (slot != null) {
            slot.close();
            slot = null;
        }
    }
}
