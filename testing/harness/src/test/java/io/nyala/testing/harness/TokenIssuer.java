package io.nyala.testing.harness;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;

/** An OpenID Connect issuer on loopback. */
final class TokenIssuer implements AutoCloseable {
    static final String AUDIENCE = "nyala";

    private final RSAKey key = generateKey();
    private final HttpsServer server =
            HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final String url = "https://127.0.0.1:" + server.getAddress().getPort() + "/realm";

    TokenIssuer(SSLContext tlsContext) throws IOException, JOSEException {
        server.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
        String configuration = "{\"issuer\": \"%1$s\", \"jwks_uri\": \"%1$s/keys\"}".formatted(url);
        addDocument("/realm/.well-known/openid-configuration", configuration);
        addDocument("/realm-alias/.well-known/openid-configuration", configuration);
        addDocument("/realm/keys", new JWKSet(key).toString());
        server.start();
    }

    static RSAKey generateKey() throws JOSEException {
        return new RSAKeyGenerator(2048).keyID("first").generate();
    }

    static String signToken(JWTClaimsSet.Builder claims, RSAKey signingKey) throws JOSEException {
        return signToken(claims, signingKey, null);
    }

    String signToken(JWTClaimsSet.Builder claims, String type) throws JOSEException {
        return signToken(claims, key, new JOSEObjectType(type));
    }

    private static String signToken(JWTClaimsSet.Builder claims, RSAKey signingKey, JOSEObjectType type)
            throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256)
                        .keyID(signingKey.getKeyID())
                        .type(type)
                        .build(),
                claims.build());
        token.sign(new RSASSASigner(signingKey));
        return token.serialize();
    }

    String signToken(JWTClaimsSet.Builder claims) throws JOSEException {
        return signToken(claims, key);
    }

    String getUrl() {
        return url;
    }

    JWTClaimsSet.Builder createClaims(String userName, String... groupNames) {
        return new JWTClaimsSet.Builder()
                .issuer(url)
                .audience(AUDIENCE)
                .subject(userName)
                .claim("groups", List.of(groupNames))
                .claim("exp", Instant.now().getEpochSecond() + 3600);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void addDocument(String path, String json) {
        server.createContext(path, exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(json.getBytes(StandardCharsets.UTF_8));
            }
        });
    }
}
