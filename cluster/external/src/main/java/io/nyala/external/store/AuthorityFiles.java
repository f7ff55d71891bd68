package io.nyala.external.store;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** The PEM files of private certificate authorities that external-connections-file names. */
public final class AuthorityFiles {
    public static final String KEY = "authority-file";

    private AuthorityFiles() {}

    /** @param keyPrefix what precedes KEY in external-connections-file */
    public static List<Certificate> readCertificates(String path, String keyPrefix) {
        try (InputStream input = Files.newInputStream(Path.of(path))) {
            List<Certificate> certificates =
                    List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
            if (certificates.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            return certificates;
        } catch (IOException | CertificateException | InvalidPathException e) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR,
                    "could not read certificates from %s%s of external-connections-file: %s"
                            .formatted(keyPrefix, KEY, e.getClass().getSimpleName()));
        }
    }

    public static TrustManager[] createTrustManagers(List<Certificate> certificates) {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate : certificates) {
                store.setCertificateEntry(Integer.toString(store.size()), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return factory.getTrustManagers();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public static boolean isCertificateFailure(Throwable error) {
        return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                .anyMatch(
                        cause -> cause instanceof CertificateException || cause instanceof SSLPeerUnverifiedException);
    }

    public static String describeFailure(String keyPrefix) {
        return "its TLS certificate has expired, names another host, or needs %s%s in external-connections-file"
                .formatted(keyPrefix, KEY);
    }
}
