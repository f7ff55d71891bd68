package io.nyala.coordinator.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ExternalIdentity;
import io.nyala.metadata.authorization.RoleAttributes;
import io.nyala.rpc.config.ClusterSecret;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.proto.AuditRecord;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides the logins of SQL clients and of the web page. An unknown user is treated like a wrong password. Thread-safe. */
public final class Authenticator {
    private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);

    public record Login(Role role, LoginCheck check) {}

    private final MetadataService metadata;
    private final List<IdentityProvider> providers;
    private final ClusterSecret secret;
    private final AuditLog auditLog;
    private final LoginThrottle throttle = new LoginThrottle();

    /** @param providers the first one that accepts a credential verifies it */
    public Authenticator(
            MetadataService metadata, ClusterSecret secret, AuditLog auditLog, List<IdentityProvider> providers) {
        this.providers = providers;
        this.auditLog = auditLog;
        this.metadata = metadata;
        this.secret = secret;
    }

    /**
     * Returns the verifier of userName. If that role is absent, has no valid password or cannot log in, returns one that no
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
                        .filter(Authenticator::canUsePassword)
                        .map(Role::scramVerifier)
                        .orElse(text))
                .orElse(unmatchable);
    }

    /**
     * Returns the role if isPasswordValid and the role still has verifier, which a client may have obtained a minute
     * ago. Blocks for some seconds after repeated failures. Throws CANNOT_CONNECT_NOW if isPasswordValid is false and
     * verifier may be stale, whether or not the role exists.
     *
     * @param isRemoteSql whether the client is beyond loopback and can read tables, which a stale password of a superuser does not allow
     */
    public Optional<Login> finishLogin(
            String userName, String clientHost, boolean isRemoteSql, ScramVerifier verifier, boolean isPasswordValid) {
        return auditLogin(
                userName,
                clientHost,
                "password",
                () -> decideLogin(userName, clientHost, isRemoteSql, verifier, isPasswordValid));
    }

    /** Whether an identity provider decides the login of userName. None can log in as a local role. */
    public boolean isExternalUser(String userName) {
        return !providers.isEmpty()
                && !userName.isEmpty()
                && Futures.awaitResult(metadata.getFencedSnapshot(0, true))
                        .findRole(userName)
                        .map(role -> ExternalIdentity.readFrom(role).isExternalUser())
                        .orElse(true);
    }

    /**
     * Like finishLogin, for a user for whom isExternalUser is true.
     *
     * @param isConnectionPrivate whether the credential travels only through TLS or on loopback
     * @param credentialReader asks the client for its password or token
     */
    public Optional<Login> finishExternalLogin(
            String userName, String clientHost, boolean isConnectionPrivate, Supplier<String> credentialReader) {
        if (!isConnectionPrivate) {
            return auditLogin(userName, clientHost, "external", () -> {
                throw new NyalaException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                        "a login through LDAP or OIDC needs TLS beyond loopback");
            });
        }
        String credential = credentialReader.get();
        IdentityProvider provider = providers.stream()
                .filter(candidate -> candidate.acceptsCredential(credential))
                .findFirst()
                .orElse(providers.getLast());
        try {
            return auditLogin(
                    userName,
                    clientHost,
                    provider.getMethodName(),
                    () -> Optional.of(decideExternalLogin(provider, userName, clientHost, credential)));
        } catch (NyalaException e) {
            // Only the audit log tells an unknown or excluded user from a wrong password.
            if (e.hasKind(ErrorKind.WRONG_CREDENTIALS)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Returns the role named userName if it is an external user that can log in. Throws if StaleAccess refuses it. */
    public Optional<Role> findExternalRole(String userName) {
        return getSnapshotOfUser(userName)
                .findRole(userName)
                .filter(role ->
                        role.canLogin() && ExternalIdentity.readFrom(role).isExternalUser());
    }

    /** A user who may not log in gets the error and the delay of a wrong credential. */
    private Login decideExternalLogin(
            IdentityProvider provider, String userName, String clientHost, String credential) {
        try {
            // isExternalUser has passed the fence. GroupReport handles an entry that is added from here on.
            Set<String> groupNames = metadata.getSnapshot().getRoles().stream()
                    .flatMap(role -> ExternalIdentity.readFrom(role).groupNames().stream())
                    .filter(provider::ownsGroup)
                    .collect(Collectors.toSet());
            IdentityProvider.Verification verification = provider.verifyCredential(userName, credential, groupNames);
            Role role = new ExternalUsers(metadata, auditLog)
                    .synchronizeRole(
                            userName,
                            clientHost,
                            new GroupReport(groupNames, verification.groupNames()),
                            () -> delayReply(userName, clientHost, true));
            return new Login(role, verification.check());
        } catch (NyalaException e) {
            if (e.hasKind(ErrorKind.WRONG_CREDENTIALS)) {
                delayReply(userName, clientHost, false);
            } else if (e.getCause() != null) {
                LOG.warn(
                        "A login failed because {}: {}",
                        e.getMessage(),
                        e.getCause().toString());
            }
            throw e;
        }
    }

    /** Records the outcome of decision. A name that no role has is left out, since users sometimes type their password there. */
    private Optional<Login> auditLogin(
            String userName, String clientHost, String methodName, Supplier<Optional<Login>> decision) {
        AuditRecord.Builder record =
                AuditRecord.newBuilder().setClientAddress(clientHost).setDetail(methodName);
        Optional<Login> login = Optional.empty();
        try {
            login = decision.get();
            return login;
        } catch (NyalaException e) {
            record.setDetail(QueryHistory.truncateText(methodName + ": " + e.getMessage()));
            throw e;
        } finally {
            metadata.getSnapshot()
                    .findRole(userName)
                    .ifPresent(_ -> record.setUserName(userName).setRoleName(userName));
            auditLog.recordEvent(login.isPresent() ? AuditLog.Event.LOGIN : AuditLog.Event.FAILED_LOGIN, record);
        }
    }

    private Optional<Login> decideLogin(
            String userName, String clientHost, boolean isRemoteSql, ScramVerifier verifier, boolean isPasswordValid) {
        delayReply(userName, clientHost, isPasswordValid);
        if (isPasswordValid) {
            Function<MetadataSnapshot, Optional<Role>> staleRoleFinder = snapshot ->
                    snapshot.findRole(userName).filter(role -> !isRemoteSql || StaleAccess.hasStoredSetting(role));
            if (!StaleAccess.isAllowed(staleRoleFinder.apply(metadata.getSnapshot()))) {
                return findRole(Futures.awaitResult(metadata.getFencedSnapshot(0, false)), userName, verifier)
                        .map(role -> new Login(role, LoginCheck.NONE));
            }
            LoginCheck check = new StaleLoginCheck(
                    metadata, snapshot -> findRole(snapshot, userName, verifier).isPresent());
            return findRole(
                            Futures.awaitResult(StaleAccess.requestSnapshot(metadata, 0, staleRoleFinder)),
                            userName,
                            verifier)
                    .map(role -> new Login(role, check));
        }
        if (!readVerifier(userName, false).equals(verifier)) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW, "the password was checked against stale metadata; retry the login");
        }
        return Optional.empty();
    }

    /** Returns the role named userName if it can log in and its password has verifier. Throws if StaleAccess refuses it. */
    public Optional<Role> findRole(String userName, ScramVerifier verifier) {
        return findRole(getSnapshotOfUser(userName), userName, verifier);
    }

    private static Optional<Role> findRole(MetadataSnapshot snapshot, String userName, ScramVerifier verifier) {
        return snapshot.findRole(userName)
                .filter(Authenticator::canUsePassword)
                .filter(role -> Optional.ofNullable(role.scramVerifier())
                        .flatMap(ScramVerifier::parseText)
                        .equals(Optional.of(verifier)));
    }

    private void delayReply(String userName, String clientHost, boolean isPasswordValid) {
        Duration delay = throttle.recordAttempt(userName, clientHost, isPasswordValid, System.nanoTime());
        if (delay.isPositive()) {
            Futures.awaitResult(
                    new CompletableFuture<Boolean>().completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS));
        }
    }

    private MetadataSnapshot getSnapshotOfUser(String userName) {
        return Futures.awaitResult(StaleAccess.requestSnapshot(metadata, 0, snapshot -> snapshot.findRole(userName)));
    }

    private static boolean canUsePassword(Role role) {
        Long expiryMicros = RoleAttributes.readFrom(role).validUntilMicros();
        return role.canLogin()
                && (expiryMicros == null || ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) < expiryMicros);
    }
}
