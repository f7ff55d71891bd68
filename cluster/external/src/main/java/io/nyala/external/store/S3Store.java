package io.nyala.external.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.BlobId;
import io.nyala.parquet.ByteRange;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Stores with the S3 protocol. Its errors omit the SDK's messages and causes, which name endpoints and key ids. */
final class S3Store implements ObjectStore {
    private static final int FORBIDDEN = 403;
    private static final int SERVICE_UNAVAILABLE = 503;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final Set<Integer> RETRIED_STATUS_CODES = Set.of(408, 500, 502, 504);

    @FunctionalInterface
    private interface Request<T> {
        T send(S3Client client) throws IOException;
    }

    private record ClientKey(Map<String, String> settings, boolean isListing) {}

    private final ConnectionsFile connections;

    /** The expiry makes a changed authority file apply. */
    private final LoadingCache<ClientKey, S3Client> clients = Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(1))
            .executor(Runnable::run)
            .build(key -> key.isListing()
                    ? S3Clients.createListingClient(key.settings())
                    : S3Clients.createClient(key.settings()));

    S3Store(ConnectionsFile connections) {
        this.connections = connections;
    }

    @Override
    public ListingPage listPage(ObjectUrl directory, @Nullable String token) throws IOException {
        ListObjectsV2Response response = sendRequest(
                directory,
                true,
                client -> client.listObjectsV2(request -> request.bucket(directory.bucket())
                        .prefix(directory.getDirectoryPrefix())
                        .encodingType(EncodingType.URL)
                        .continuationToken(token)));
        if (response.isTruncated() == null || (response.isTruncated() && response.nextContinuationToken() == null)) {
            throw new IOException("the store answered with an incomplete listing");
        }
        return new ListingPage(
                response.contents().stream()
                        .map(object -> describeObject(
                                new ObjectUrl(directory.bucket(), object.key()), object.size(), object.eTag()))
                        .toList(),
                response.isTruncated() ? Objects.requireNonNull(response.nextContinuationToken()) : null);
    }

    @Override
    public Optional<ObjectInfo> findObject(ObjectUrl url) throws IOException {
        return url.key().isEmpty()
                ? Optional.empty()
                : sendRequest(url, false, client -> {
                    try {
                        HeadObjectResponse response = client.headObject(
                                request -> request.bucket(url.bucket()).key(url.key()));
                        return Optional.of(describeObject(url, response.contentLength(), response.eTag()));
                    } catch (NoSuchKeyException _) {
                        return Optional.empty();
                    }
                });
    }

    @Override
    public void copyRange(ObjectInfo object, ByteRange range, OutputStream output) throws IOException {
        ObjectUrl url = object.url();
        String positions = range.start() + "-" + (range.end() - 1);
        sendRequest(url, false, client -> {
            try (ResponseInputStream<GetObjectResponse> body = client.getObject(
                    request -> request.bucket(url.bucket()).key(url.key()).range("bytes=" + positions))) {
                object.checkUnchanged(
                        describeObject(url, object.sizeBytes(), body.response().eTag()));
                if (!("bytes " + positions + "/" + object.sizeBytes())
                        .equals(body.response().contentRange())) {
                    body.abort();
                    throw new NyalaException(
                            SqlState.SYSTEM_ERROR,
                            "could not read \"" + url + "\": the store did not return the range " + positions);
                }
                ObjectStore.copyBytes(body, range.getLength(), output);
                return true;
            } catch (NoSuchKeyException _) {
                throw object.createVanishedError();
            } catch (S3Exception e) {
                throw e.statusCode() == RANGE_NOT_SATISFIABLE ? object.createChangedError() : e;
            }
        });
    }

    private <T> T sendRequest(ObjectUrl url, boolean isListing, Request<T> request) throws IOException {
        Map<String, String> settings = connections.readSection("bucket." + url.bucket() + ".s3.");
        try {
            return request.send(clients.get(
                    new ClientKey(settings.isEmpty() ? connections.readSection("s3.") : settings, isListing)));
        } catch (S3Exception e) {
            String code =
                    e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
            String problem =
                    "the store answered with status " + e.statusCode() + (code == null ? "" : " (" + code + ")");
            if (e.statusCode() == SERVICE_UNAVAILABLE || e.isThrottlingException()) {
                throw new ThrottledException(problem);
            } else if (RETRIED_STATUS_CODES.contains(e.statusCode())) {
                throw new IOException(problem);
            }
            String message = "could not read \"" + url + "\": " + problem;
            throw e.statusCode() == FORBIDDEN
                    ? new StoreDenialException(message)
                    : new NyalaException(SqlState.SYSTEM_ERROR, message);
        } catch (SdkClientException | IOException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            if (AuthorityFiles.isCertificateFailure(e)) {
                throw new NyalaException(
                        SqlState.SYSTEM_ERROR,
                        "could not read \"%s\" from the store: %s"
                                .formatted(url, AuthorityFiles.describeFailure("s3.")));
            } else if (isListing && cause.getClass() == SocketTimeoutException.class) {
                throw new IOException("the store did not answer a listing within s3.list-timeout-seconds");
            }
            throw new IOException("the connection to the store failed with "
                    + cause.getClass().getSimpleName());
        }
    }

    private static ObjectInfo describeObject(ObjectUrl url, long sizeBytes, @Nullable String entityTag) {
        String tag = Objects.requireNonNullElse(entityTag, "").replace("\"", "");
        return new ObjectInfo(
                url,
                sizeBytes,
                BlobId.computeId(StandardCharsets.UTF_8.encode(tag)).high());
    }
}
