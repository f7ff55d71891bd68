package io.nyala.cli.connection;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertStore;
import java.security.cert.CertificateFactory;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.postgresql.ssl.WrappedFactory;

/**
 * Verifies the server's chain against the file in the property sslrootcert, and against the revocation lists in the file
 * sslcrl if that is set. Like libpq and unlike pgjdbc's own factory, it does so in every sslmode.
 */
public final class VerifyingSocketFactory extends WrappedFactory {
    /** pgjdbc calls this constructor by reflection. */
    public VerifyingSocketFactory(Properties properties) throws IOException, GeneralSecurityException {
        CertificateFactory certificates = CertificateFactory.getInstance("X.509");
        Set<TrustAnchor> anchors;
        try (InputStream input = Files.newInputStream(Path.of(properties.getProperty("sslrootcert")))) {
            anchors = certificates.generateCertificates(input).stream()
                    .map(certificate -> new TrustAnchor((X509Certificate) certificate, null))
                    .collect(Collectors.toSet());
        }
        PKIXBuilderParameters parameters = new PKIXBuilderParameters(anchors, new X509CertSelector());
        String revocationFile = properties.getProperty("sslcrl");
        parameters.setRevocationEnabled(revocationFile != null);
        if (revocationFile != null) {
            try (InputStream input = Files.newInputStream(Path.of(revocationFile))) {
                parameters.addCertStore(CertStore.getInstance(
                        "Collection", new CollectionCertStoreParameters(certificates.generateCRLs(input))));
            }
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(new CertPathTrustManagerParameters(parameters));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        factory = context.getSocketFactory();
    }
}
