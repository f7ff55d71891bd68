package io.nyala.external.store;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.net.URI;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Creates S3 clients from explicit settings alone, so that none reads a profile or asks an instance metadata service. */
public final class S3Clients {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(6);

    /** A page of a versioned bucket with many delete markers can take two minutes. */
    private static final String DEFAULT_LIST_TIMEOUT_SECONDS = "150";

    /** @param authorities empty for the JDK's */
    private record HttpSettings(Duration responseTimeout, List<Certificate> authorities) {}

    /** Clients with equal settings share their connections, so a client needs no closing. */
    private static final Map<HttpSettings, SdkHttpClient> HTTP_CLIENTS = new ConcurrentHashMap<>();

    private S3Clients() {}

    /** @param settings the keys of external-connections-file, without "s3." */
    public static S3Client createClient(Map<String, String> settings) {
        return createClient(settings, SILENCE_TIMEOUT);
    }

    static S3Client createListingClient(Map<String, String> settings) {
        String seconds = settings.getOrDefault("list-timeout-seconds", DEFAULT_LIST_TIMEOUT_SECONDS);
        if (!seconds.matches("[1-9]\\d{0,3}")) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR,
                    "s3.list-timeout-seconds in external-connections-file must be an integer from 1 to 9999");
        }
        return createClient(settings, Duration.ofSeconds(Long.parseLong(seconds)));
    }

    /** Callers limit their requests per bucket or refresh; a limit here would let silent buckets delay all others. */
    private static SdkHttpClient createHttpClient(HttpSettings settings) {
        Apache5HttpClient.Builder builder = Apache5HttpClient.builder()
                .maxConnections(Integer.MAX_VALUE)
                .connectionTimeout(SILENCE_TIMEOUT)
                .socketTimeout(settings.responseTimeout())
                .proxyConfiguration(ProxyConfiguration.builder()
                        .useEnvironmentVariableValues(false)
                        .build());
        if (!settings.authorities().isEmpty()) {
            builder.tlsTrustManagersProvider(() -> AuthorityFiles.createTrustManagers(settings.authorities()));
        }
        return builder.build();
    }

    private static S3Client createClient(Map<String, String> settings, Duration responseTimeout) {
        UnaryOperator<String> requireValue = key -> Optional.ofNullable(settings.get(key))
                .filter(value -> !value.isEmpty())
                .orElseThrow(() -> ConnectionsFile.createMissingKeyError("s3." + key));
        String endpoint = requireValue.apply("endpoint");
        if (!endpoint.matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR,
                    "s3.endpoint in external-connections-file must have the form https://host[:port]");
        }
        String keyId = requireValue.apply("access-key-id");
        String secret = requireValue.apply("secret-access-key");
        String token = settings.get("session-token");
        String authorityFile = settings.get(AuthorityFiles.KEY);
        HttpSettings httpSettings = new HttpSettings(
                responseTimeout,
                authorityFile == null ? List.of() : AuthorityFiles.readCertificates(authorityFile, "s3."));
        return S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .region(Region.of(requireValue.apply("region")))
                .credentialsProvider(StaticCredentialsProvider.create(
                        token == null
                                ? AwsBasicCredentials.create(keyId, secret)
                                : AwsSessionCredentials.create(keyId, secret, token)))
                .forcePathStyle(Boolean.parseBoolean(settings.getOrDefault("path-style-access", "true")))
                .defaultsMode(DefaultsMode.STANDARD)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClient(HTTP_CLIENTS.computeIfAbsent(httpSettings, S3Clients::createHttpClient))
                .overrideConfiguration(overrides -> overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build();
    }
}
