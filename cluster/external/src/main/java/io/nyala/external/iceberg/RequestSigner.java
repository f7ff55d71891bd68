package io.nyala.external.iceberg;

import io.nyala.external.store.ConnectionsFile;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.iceberg.rest.HTTPHeaders;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.ImmutableHTTPRequest;
import org.apache.iceberg.rest.auth.AuthProperties;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;

/**
 * Signs the requests to a catalog with AWS Signature Version 4, for Glue and S3 Tables. It has the keys of iceberg-aws, but
 * only static credentials, so that it never asks an instance metadata service.
 */
final class RequestSigner implements UnaryOperator<HTTPRequest> {
    private static final String ENABLED_PROPERTY = "rest.sigv4-enabled";

    private final AwsCredentialsIdentity credentials;
    private final String serviceName;
    private final String regionName;

    private RequestSigner(String keyPrefix, Map<String, String> properties) {
        UnaryOperator<String> requireValue = key -> Optional.ofNullable(properties.get(key))
                .filter(value -> !value.isEmpty())
                .orElseThrow(() -> ConnectionsFile.createMissingKeyError(keyPrefix + key));
        String keyId = requireValue.apply("rest.access-key-id");
        String secret = requireValue.apply("rest.secret-access-key");
        String token = properties.get("rest.session-token");
        credentials = token == null
                ? AwsCredentialsIdentity.create(keyId, secret)
                : AwsSessionCredentialsIdentity.create(keyId, secret, token);
        serviceName = properties.getOrDefault("rest.signing-name", "execute-api");
        regionName = requireValue.apply("rest.signing-region");
    }

    /** Returns the identity function unless properties ask for signatures. */
    static UnaryOperator<HTTPRequest> createSigner(String keyPrefix, Map<String, String> properties) {
        return hasSigningType(properties) || Boolean.parseBoolean(properties.get(ENABLED_PROPERTY))
                ? new RequestSigner(keyPrefix, properties)
                : UnaryOperator.identity();
    }

    /** Returns properties without the entries for which Iceberg's library would load iceberg-aws. */
    static Map<String, String> removeSigningType(Map<String, String> properties) {
        Map<String, String> result = new HashMap<>(properties);
        result.remove(ENABLED_PROPERTY);
        if (hasSigningType(properties)) {
            result.compute(AuthProperties.AUTH_TYPE, (_, _) -> properties.get(AuthProperties.SIGV4_DELEGATE_AUTH_TYPE));
        }
        return result;
    }

    @Override
    public HTTPRequest apply(HTTPRequest request) {
        SdkHttpRequest.Builder unsigned = SdkHttpRequest.builder()
                .method(SdkHttpMethod.fromValue(request.method().name()))
                .uri(request.requestUri());
        // The signature replaces a bearer token, which catalogs then expect under this name.
        request.headers()
                .entries()
                .forEach(header -> unsigned.appendHeader(
                        header.name().equalsIgnoreCase("Authorization") ? "Original-Authorization" : header.name(),
                        header.value()));
        SdkHttpRequest signed = AwsV4HttpSigner.create()
                .sign(signing -> signing.identity(credentials)
                        .request(unsigned.build())
                        .payload(ContentStreamProvider.fromUtf8String(
                                Objects.requireNonNullElse(request.encodedBody(), "")))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, serviceName)
                        .putProperty(AwsV4HttpSigner.REGION_NAME, regionName))
                .request();
        Map<String, String> headers = new HashMap<>();
        signed.forEachHeader((name, values) -> headers.put(name, String.join(",", values)));
        return ImmutableHTTPRequest.copyOf(request).withHeaders(HTTPHeaders.of(headers));
    }

    private static boolean hasSigningType(Map<String, String> properties) {
        return AuthProperties.AUTH_TYPE_SIGV4.equalsIgnoreCase(properties.get(AuthProperties.AUTH_TYPE));
    }
}
