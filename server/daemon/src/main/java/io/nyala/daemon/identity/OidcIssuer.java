package io.nyala.daemon.identity;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.JWTProcessor;
import com.unboundid.ldap.sdk.DN;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.IdentityProvider;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Verifies the signed tokens of one OpenID Connect issuer against its published keys, which are cached. Thread-safe. */
final class OidcIssuer implements IdentityProvider {
    /** Marks an entry of external_groups as a value of the token's claim. */
    private static final String GROUP_PREFIX = "oidc:";

    private static final String NAME_DELIMITER = "[\\s,;|\"'\\[\\]]";

    /** Three parts in base64url, of which the first is a JSON object. */
    private static final Pattern TOKEN = Pattern.compile("e[wy][\\w-]{14,}\\.[\\w-]+\\.[\\w-]*");

    private static final int MAX_DOCUMENT_BYTES = 1 << 20;

    /** For so long, the last known keys verify tokens while the issuer is down. */
    private static final Duration OUTAGE_TOLERANCE = Duration.ofHours(8);

    /** Bounds the effect of a change of the system clock. */
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(1);

    private final URI issuer;
    private final String audience;
    private final String userClaim;
    private final String groupsClaim;
    private final Duration sessionGrace;
    private final ResourceRetriever retriever;

    /** Null until a login has read the issuer's configuration. */
    private volatile @Nullable JWTProcessor<SecurityContext> processor;

    OidcIssuer(Settings settings) {
        issuer = IdentityProviders.requirePrivateUrl(
                settings.getValue(DaemonSetting.OIDC_ISSUER), "http", "oidc-issuer");
        audience = settings.getValue(DaemonSetting.OIDC_AUDIENCE);
        userClaim = settings.getValue(DaemonSetting.OIDC_USER_CLAIM);
        groupsClaim = settings.getValue(DaemonSetting.OIDC_GROUPS_CLAIM);
        sessionGrace = settings.getValue(DaemonSetting.EXTERNAL_SESSION_GRACE);
        retriever = new DefaultResourceRetriever(
                IdentityProviders.TIMEOUT_MILLIS,
                IdentityProviders.TIMEOUT_MILLIS,
                MAX_DOCUMENT_BYTES,
                true,
                IdentityProviders.createTlsSocketFactory(settings));
    }

    @Override
    public String getMethodName() {
        return "oidc";
    }

    @Override
    public boolean acceptsCredential(String credential) {
        return TOKEN.matcher(credential.strip()).matches();
    }

    @Override
    public boolean ownsGroup(String groupName) {
        return isClaimValue(groupName);
    }

    /** A distinguished name without GROUP_PREFIX is a group of the LDAP directory. */
    static boolean isClaimValue(String groupName) {
        return groupName.startsWith(GROUP_PREFIX) || !DN.isValidDN(groupName);
    }

    @Override
    public Verification verifyCredential(String userName, String credential, Set<String> groupNames) {
        JWTClaimsSet claims = verifyToken(credential.strip());
        if (claims.getExpirationTime() == null) {
            // The library counts a JSON null as a required claim that is present.
            throw new NyalaException(SqlState.INVALID_PASSWORD, "the token's claim exp is null");
        } else if (!userName.equals(claims.getClaim(userClaim))) {
            throw new NyalaException(
                    SqlState.INVALID_PASSWORD, "the token's claim " + userClaim + " is not the user name");
        } else if (userClaim.equals("email") && "false".equals(String.valueOf(claims.getClaim("email_verified")))) {
            throw new NyalaException(SqlState.INVALID_PASSWORD, "the token's email address is not verified");
        }
        Instant sessionEnd = claims.getExpirationTime()
                .toInstant()
                .plusSeconds(DefaultJWTClaimsVerifier.DEFAULT_MAX_CLOCK_SKEW_SECONDS)
                .plus(sessionGrace);
        return new Verification(selectGroups(claims, groupNames), () -> checkSessionEnd(sessionEnd));
    }

    /** Returns null if the token has no list of group names. Issuers send it only for a scope that the client has requested. */
    private @Nullable Set<String> selectGroups(JWTClaimsSet claims, Set<String> groupNames) {
        // Section 5.6.2 of OpenID Connect Core 1.0, and the form that Entra ID uses for tokens in URLs.
        boolean isOverage =
                (claims.getClaim("_claim_names") instanceof Map<?, ?> names && names.containsKey(groupsClaim))
                        || (groupsClaim.equals("groups") && Boolean.TRUE.equals(claims.getClaim("hasgroups")));
        if (isOverage && !groupNames.isEmpty()) {
            throw new NyalaException(
                    SqlState.INVALID_PASSWORD,
                    "the token has an overage claim in place of " + groupsClaim
                            + "; let the issuer send only the groups of this application");
        }
        Object claim = claims.getClaim(groupsClaim);
        if (!((claim instanceof String name ? List.of(name) : claim) instanceof List<?> claimedNames)
                || !claimedNames.stream().allMatch(String.class::isInstance)) {
            return null;
        }
        Set<String> matchingNames = groupNames.stream()
                .filter(name -> claimedNames.contains(removePrefix(name)))
                .collect(Collectors.toSet());
        // An issuer that joins the names in one string sends a valid claim only for a user with one group.
        boolean mayBeJoined = claim instanceof String text
                && matchingNames.isEmpty()
                && groupNames.stream().anyMatch(name -> containsDelimitedName(text, removePrefix(name)));
        return mayBeJoined ? null : matchingNames;
    }

    private static String removePrefix(String groupName) {
        return groupName.startsWith(GROUP_PREFIX) ? groupName.substring(GROUP_PREFIX.length()) : groupName;
    }

    private static boolean containsDelimitedName(String text, String name) {
        return text.contains(name)
                && Pattern.compile("(^|" + NAME_DELIMITER + ")" + Pattern.quote(name) + "($|" + NAME_DELIMITER + ")")
                        .matcher(text)
                        .find();
    }

    private static Optional<Duration> checkSessionEnd(Instant sessionEnd) {
        Duration remainingTime = Duration.between(Instant.now(), sessionEnd);
        if (!remainingTime.isPositive()) {
            throw new NyalaException(SqlState.ADMIN_SHUTDOWN, "the token of the login has expired");
        }
        return Optional.of(remainingTime.compareTo(MAX_CHECK_INTERVAL) < 0 ? remainingTime : MAX_CHECK_INTERVAL);
    }

    private JWTClaimsSet verifyToken(String token) {
        try {
            return getProcessor().process(token, null);
        } catch (RateLimitReachedException e) {
            throw new NyalaException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "no matching key is known for the token, and the keys of the OIDC issuer were requested within the last 30 s",
                            e)
                    .withHint("If the issuer has retired the token's key, get a new token. Otherwise retry in 30 s.");
        } catch (KeySourceException e) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "the keys of the OIDC issuer cannot be read", e);
        } catch (ParseException e) {
            throw new NyalaException(SqlState.INVALID_PASSWORD, "the password is not a token", e);
        } catch (BadJOSEException | JOSEException e) {
            throw new NyalaException(SqlState.INVALID_PASSWORD, "invalid token: " + e.getMessage(), e);
        }
    }

    private JWTProcessor<SecurityContext> getProcessor() {
        JWTProcessor<SecurityContext> existing = processor;
        if (existing != null) {
            return existing;
        }
        Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(JWSAlgorithm.Family.EC);
        DefaultJWTProcessor<SecurityContext> created = new DefaultJWTProcessor<>();
        created.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, discoverKeys()));
        // The library's message would put the client's text into the audit log.
        created.setJWSTypeVerifier((type, _) -> {
            if (type != null && !type.getType().matches("(?i)(application/)?(at\\+)?jwt")) {
                throw new BadJOSEException("the type of the token is neither JWT nor at+jwt");
            }
        });
        created.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                audience, new JWTClaimsSet.Builder().issuer(issuer.toString()).build(), Set.of("exp")));
        processor = created;
        return created;
    }

    private JWKSource<SecurityContext> discoverKeys() {
        try {
            URI configurationUrl =
                    URI.create(issuer.toString().replaceFirst("/?$", "/.well-known/openid-configuration"));
            Map<String, Object> configuration = JSONObjectUtils.parse(
                    retriever.retrieveResource(configurationUrl.toURL()).getContent());
            String namedIssuer = JSONObjectUtils.getString(configuration, "issuer");
            // Section 4.3 of OpenID Connect Discovery 1.0: the keys of another issuer must not verify this one's
            // tokens.
            if (namedIssuer != null && !namedIssuer.equals(issuer.toString())) {
                throw new IOException(
                        configurationUrl + " names the issuer " + namedIssuer + ", but oidc-issuer is " + issuer);
            }
            URI keysUrl = JSONObjectUtils.getURI(configuration, "jwks_uri");
            if (keysUrl == null) {
                throw new IOException(configurationUrl + " has no jwks_uri");
            }
            return JWKSourceBuilder.<SecurityContext>create(
                            IdentityProviders.requirePrivateUrl(keysUrl, "http", "the issuer's jwks_uri")
                                    .toURL(),
                            retriever)
                    .refreshAheadCache(false)
                    .outageTolerant(OUTAGE_TOLERANCE.toMillis())
                    .build();
        } catch (IOException | ParseException e) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW, "the configuration of the OIDC issuer cannot be read", e);
        }
    }
}
