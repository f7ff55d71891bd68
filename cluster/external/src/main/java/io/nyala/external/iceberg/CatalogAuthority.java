package io.nyala.external.iceberg;

import io.nyala.external.store.AuthorityFiles;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.apache.iceberg.rest.auth.TLSConfigurer;
import org.jspecify.annotations.Nullable;

/** Makes a catalog's client trust its authority-file. Iceberg's library creates it by name. Confined to one thread. */
public final class CatalogAuthority implements TLSConfigurer {
    static final String PROPERTY = "rest.client.tls.configurer-impl";

    private @Nullable SSLContext context;

    @Override
    public void initialize(Map<String, String> properties) {
        String path = Objects.requireNonNull(properties.get(AuthorityFiles.KEY));
        try {
            context = SSLContext.getInstance("TLS");
            context.init(
                    null,
                    AuthorityFiles.createTrustManagers(AuthorityFiles.readCertificates(path, "the catalog's ")),
                    null);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public SSLContext sslContext() {
        return Objects.requireNonNull(context);
    }
}
