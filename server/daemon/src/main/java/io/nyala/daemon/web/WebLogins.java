package io.nyala.daemon.web;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.Authenticator;
import io.nyala.coordinator.security.LoginCheck;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.daemon.proto.LoginRequest;
import io.nyala.daemon.proto.WebUser;
import io.nyala.metadata.access.Role;
import io.nyala.rpc.NodeIdentity;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The web logins that this worker has issued. They exist only in its memory, so a logout needs no other node, and a
 * failure can end a login but never revive one. Thread-safe.
 */
final class WebLogins {
    private static final Duration LOGIN_VALIDITY = Duration.ofHours(8);
    private static final int MAX_PASSWORD_LENGTH = 1024;
    private static final int MAX_LOGIN_COUNT = 10_000;
    private static final int TOKEN_BYTES = 32;

    /** @param verifier null for an external user */
    private record Login(int roleId, @Nullable ScramVerifier verifier, Instant expiry, LoginCheck check) {}

    private final Authenticator authenticator;
    private final Supplier<NodeIdentity> localIdentity;
    private final Predicate<String> isPathPrivate;
    private final SecureRandom random = new SecureRandom();
    /** Bounds the processor time that clients without a login can take. */
    private final Semaphore hashPermits = new Semaphore(2);
    /** A role chooses the iteration count of its verifier, which must not delay the logins of roles with the default. */
    private final Semaphore expensiveHashPermits = new Semaphore(1);
    /** Oldest first. */
    @GuardedBy("this")
    private final SequencedMap<WebUser, Login> logins = new LinkedHashMap<>();

    /** @param isPathPrivate whether a password from a client host reaches this worker only through TLS or on loopback */
    WebLogins(Authenticator authenticator, Supplier<NodeIdentity> localIdentity, Predicate<String> isPathPrivate) {
        this.isPathPrivate = isPathPrivate;
        this.authenticator = authenticator;
        this.localIdentity = localIdentity;
    }

    WebUser logIn(LoginRequest request) {
        String userName = request.getUserName();
        String clientHost = request.getClientHost();
        ScramVerifier verifier = authenticator.isExternalUser(userName) ? null : authenticator.getVerifier(userName);
        Optional<Authenticator.Login> outcome = verifier == null
                ? authenticator.finishExternalLogin(
                        userName, clientHost, isPathPrivate.test(clientHost), request::getPassword)
                : authenticator.finishLogin(
                        userName, clientHost, false, verifier, matchesPassword(verifier, request.getPassword()));
        Authenticator.Login login =
                outcome.orElseThrow(() -> new NyalaException(SqlState.INVALID_PASSWORD, "wrong user name or password"));
        // getRole compares a password's verifier at each request.
        LoginCheck check = verifier == null ? login.check() : LoginCheck.NONE;
        Role role = login.role();
        byte[] token = new byte[TOKEN_BYTES];
        random.nextBytes(token);
        NodeIdentity identity = localIdentity.get();
        WebUser user = WebUser.newBuilder()
                .setUserName(role.name())
                .setWorkerName(identity.name())
                .setWorkerIncarnation(identity.incarnation())
                .setToken(ByteString.copyFrom(token))
                .build();
        synchronized (this) {
            logins.put(user, new Login(role.id(), verifier, Instant.now().plus(LOGIN_VALIDITY), check));
            if (logins.size() > MAX_LOGIN_COUNT) {
                logins.pollFirstEntry();
            }
        }
        return user;
    }

    synchronized WebUser logOut(WebUser user) {
        logins.remove(user);
        return WebUser.getDefaultInstance();
    }

    /** Throws if the login has ended, or if its role has been dropped, may not log in or has another password. */
    Role getRole(WebUser user) {
        return findLogin(user)
                .filter(login -> login.expiry().isAfter(Instant.now())
                        && user.getWorkerIncarnation() == localIdentity.get().incarnation())
                .filter(WebLogins::hasValidCredential)
                .flatMap(login -> (login.verifier() == null
                                ? authenticator.findExternalRole(user.getUserName())
                                : authenticator.findRole(user.getUserName(), login.verifier()))
                        .filter(role -> role.id() == login.roleId()))
                .orElseThrow(
                        () -> new NyalaException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the login has ended"));
    }

    private static boolean hasValidCredential(Login login) {
        try {
            login.check().checkLogin();
            return true;
        } catch (NyalaException _) {
            return false;
        }
    }

    private synchronized Optional<Login> findLogin(WebUser user) {
        return Optional.ofNullable(logins.get(user));
    }

    private boolean matchesPassword(ScramVerifier verifier, String password) {
        Semaphore permits = verifier.isExpensive() ? expensiveHashPermits : hashPermits;
        permits.acquireUninterruptibly();
        try {
            return password.length() <= MAX_PASSWORD_LENGTH && verifier.matchesPassword(password);
        } finally {
            permits.release();
        }
    }
}
