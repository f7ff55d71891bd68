package io.nyala.rpc.config;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key that all processes of a cluster share. It never crosses the network, and toString does not reveal it. */
public final class ClusterSecret {
    public static final int MIN_LENGTH = 16;
    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    public ClusterSecret(String text) {
        if (text.length() < MIN_LENGTH) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR, "the cluster secret must have at least " + MIN_LENGTH + " characters");
        }
        key = new SecretKeySpec(text.getBytes(StandardCharsets.UTF_8), ALGORITHM);
    }

    /** Returns the 32-byte authentication code of content. Codes of different purposes are unrelated. */
    public byte[] computeCode(String purpose, byte[] content) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            mac.update((purpose + "\0").getBytes(StandardCharsets.UTF_8));
            return mac.doFinal(content);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(ALGORITHM + " is unavailable", e);
        }
    }
}
