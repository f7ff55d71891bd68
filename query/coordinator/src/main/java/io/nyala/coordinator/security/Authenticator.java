package io.nyala.coordinator.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.rpc.config.ClusterSecret;
import io.nyala.runtime.proto.AuditRecord;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Decides the logins of SQL clients and of the web page. An unknown user is treated like a wrong password. Thread-safe. */
public final class Authenticator {
    private final MetadataService metadata;
    private final ClusterSecret secret;
    private final AuditLog auditLog;
    private final LoginThrottle throttle = new LoginThrottle();

    public Authenticator(MetadataService metadata, ClusterSecret secret, AuditLog auditLog) {
        this.auditLog = auditLog;
        this.metadata = metadata;
        this.secret = secret;
    }

    /**
     * Returns the verifier of userName. If that role is absent, has no password or cannot log in, returns one that no
     * password matches, and that is the same on every worker and after every restart.
     */
    public ScramVerifier getVerifier(String userName) {
        return readVerifier(userName, true);
    }

    private ScramVerifier readVerifier(String userName, boolean allowStale) {
        ScramVerifier unmatchable =
                ScramVerifier.createUnmatchable(secret.computeCode("unknown user", userName.getBytes(UTF_8)));
        // The unmatchable verifier is parsed too, so that both cases take the same time.
        String text = unmatchable.toString();
        return ScramVerifier.parseText(Futures.awaitResult(metadata.getFencedSnapshot(0, allowStale))
                        .findRole(userName)
                        .filter(Role::canLogin)
                        .map(Role::scramVerifier)
                        .orElse(text))
                .orElse(unmatchable);
    }

    /**
     * Returns the role if isPasswordValid and the role still has verifier, which a client may have obtained a minute
     * ago. Blocks for some seconds after repeated failures. Throws CANNOT_CONNECT_NOW if isPasswordValid is false and
     * verifier may be stale, whether or not the role exists.
     */
    public Optional<Role> finishLogin(
            String userName, String clientHost, ScramVerifier verifier, boolean isPasswordValid) {
        return auditLogin(
                userName, clientHost, "password", () -> decideLogin(userName, clientHost, verifier, isPasswordValid));
    }

    /** Records the outcome of decision. A name that no role has is left out, since users sometimes type their password there. */
    private Optional<Role> auditLogin(
            String userName, String clientHost, String methodName, Supplier<Optional<Role>> decision) {
        AuditRecord.Builder record =
                AuditRecord.newBuilder().setClientAddress(clientHost).setDetail(methodName);
        Optional<Role> role = Optional.empty();
        try {
            role = decision.get();
            return role;
        } catch (NyalaException e) {
            record.setDetail(methodName + ": " + e.getMessage());
            throw e;
        } finally {
            metadata.getSnapshot()
                    .findRole(userName)
                    .ifPresent(_ -> record.setUserName(userName).setRoleName(userName));
            auditLog.recordEvent(role.isPresent() ? AuditLog.Event.LOGIN : AuditLog.Event.FAILED_LOGIN, record);
        }
    }

    private Optional<Role> decideLogin(
            String userName, String clientHost, ScramVerifier verifier, boolean isPasswordValid) {
        Duration delay = throttle.recordAttempt(userName, clientHost, isPasswordValid, System.nanoTime());
        if (delay.isPositive()) {
            Futures.awaitResult(
                    new CompletableFuture<Boolean>().completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS));
        }
        if (isPasswordValid) {
            return findRole(userName, verifier);
        }
        if (!readVerifier(userName, false).equals(verifier)) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW, "the password was checked against stale metadata; retry the login");
        }
        return Optional.empty();
    }

    /** Returns the role named userName if it can log in and its password has verifier. Throws if StaleAccess refuses it. */
    public Optional<Role> findRole(String userName, ScramVerifier verifier) {
        return Futures.awaitResult(StaleAccess.requestSnapshot(metadata, 0, snapshot -> snapshot.findRole(userName)))
                .findRole(userName)
                .filter(Role::canLogin)
                .filter(role -> Optional.ofNullable(role.scramVerifier())
                        .flatMap(ScramVerifier::parseText)
                        .equals(Optional.of(verifier)));
    }
}
