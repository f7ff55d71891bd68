package io.nyala.coordinator.security;

import com.google.protobuf.ByteString;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** The stored form of a password for SCRAM-SHA-256 (RFC 5802). Its text form is that of PostgreSQL's rolpassword. */
public record ScramVerifier(int iterationCount, ByteString salt, ByteString storedKey, ByteString serverKey) {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int ITERATION_COUNT = 4096;
    /** Each pending login holds a copy of the salt. */
    private static final int MAX_TEXT_LENGTH = 4096;
    /** A login to the web page computes these iterations on the server. */
    private static final int MAX_ITERATION_COUNT = 1_000_000;

    private static final Pattern EXCESSIVE_ITERATIONS = Pattern.compile("SCRAM-SHA-256\\$[1-9]\\d{7}");
    private static final int SALT_LENGTH = 16;
    private static final String KEY = "([A-Za-z0-9+/]{43}=)";
    private static final Pattern TEXT_FORM = Pattern.compile(
            "SCRAM-SHA-256\\$([1-9]\\d{0,6}):((?:[A-Za-z0-9+/]{4})*[A-Za-z0-9+/]{2}(?:[A-Za-z0-9+/]{2}|[A-Za-z0-9+/]=|==))\\$"
                    + KEY + ":" + KEY);

    public static ScramVerifier fromPassword(String password) {
        byte[] salt = ScramFunctions.salt(SALT_LENGTH, new SecureRandom());
        byte[] saltedPassword = hashPassword(password, salt, ITERATION_COUNT);
        return new ScramVerifier(
                ITERATION_COUNT,
                ByteString.copyFrom(salt),
                ByteString.copyFrom(
                        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword))),
                ByteString.copyFrom(ScramFunctions.serverKey(MECHANISM, saltedPassword)));
    }

    /** Returns a hash of digest and saltText that costs as much to compute as a verifier. */
    public static long stretchDigest(long digest, String saltText) {
        byte[] salt = ByteString.copyFromUtf8("salt:" + saltText).toByteArray();
        return ByteBuffer.wrap(hashPassword(Long.toHexString(digest), salt, ITERATION_COUNT))
                .getLong();
    }

    /** Returns the verifier of a new password. One that has the form of a verifier is taken as such: psql sends that. */
    public static ScramVerifier fromPasswordOrText(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a password or verifier of %d characters exceeds the limit of %d"
                            .formatted(text.length(), MAX_TEXT_LENGTH));
        }
        ScramVerifier verifier = parseText(text).orElseGet(() -> fromPassword(text));
        if (verifier.iterationCount > MAX_ITERATION_COUNT
                || EXCESSIVE_ITERATIONS.matcher(text).lookingAt()) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the iteration count of the verifier exceeds the limit of " + MAX_ITERATION_COUNT);
        }
        return verifier;
    }

    /** Returns a verifier that no password matches. Its salt is a prefix of digest, which has 32 bytes. */
    public static ScramVerifier createUnmatchable(byte[] digest) {
        ByteString key = ByteString.copyFrom(new byte[digest.length]);
        return new ScramVerifier(ITERATION_COUNT, ByteString.copyFrom(digest, 0, SALT_LENGTH), key, key);
    }

    /** Returns nothing if text is not in the form that toString produces, or is longer than MAX_TEXT_LENGTH. */
    public static Optional<ScramVerifier> parseText(String text) {
        Matcher matcher = TEXT_FORM.matcher(text);
        if (text.length() > MAX_TEXT_LENGTH || !matcher.matches()) {
            return Optional.empty();
        }
        return Optional.of(new ScramVerifier(
                Integer.parseInt(matcher.group(1)),
                decodeBase64(matcher.group(2)),
                decodeBase64(matcher.group(3)),
                decodeBase64(matcher.group(4))));
    }

    /** Whether matchesPassword takes longer than it does for a verifier from fromPassword. */
    public boolean isExpensive() {
        return iterationCount > ITERATION_COUNT;
    }

    public boolean matchesPassword(String password) {
        if (password.isEmpty()) {
            return false;
        }
        byte[] saltedPassword = hashPassword(password, salt.toByteArray(), iterationCount);
        return MessageDigest.isEqual(ScramFunctions.serverKey(MECHANISM, saltedPassword), serverKey.toByteArray());
    }

    public boolean matchesProof(byte[] clientProof, String authMessage) {
        return clientProof.length == storedKey.size()
                && ScramFunctions.verifyClientProof(MECHANISM, clientProof, storedKey.toByteArray(), authMessage);
    }

    public byte[] computeServerSignature(String authMessage) {
        return ScramFunctions.serverSignature(MECHANISM, serverKey.toByteArray(), authMessage);
    }

    @Override
    public String toString() {
        return "SCRAM-SHA-256$" + iterationCount + ":" + encodeBase64(salt) + "$" + encodeBase64(storedKey) + ":"
                + encodeBase64(serverKey);
    }

    private static byte[] hashPassword(String password, byte[] salt, int iterationCount) {
        PBEKeySpec key = new PBEKeySpec(SaslPrep.preparePassword(password).toCharArray(), salt, iterationCount, 256);
        try {
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(key)
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("PBKDF2WithHmacSHA256 is unavailable", e);
        }
    }

    private static ByteString decodeBase64(String text) {
        return ByteString.copyFrom(Base64.getDecoder().decode(text));
    }

    private static String encodeBase64(ByteString bytes) {
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }
}
