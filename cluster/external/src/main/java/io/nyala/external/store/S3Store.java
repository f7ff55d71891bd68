package io.nyala.external.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.BlobId;
import io.nyala.parquet.ByteRange;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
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
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final Set<Integer> RETRIED_STATUS_CODES = Set.of(408, 429, 500, 502, 503, 504);

    @FunctionalInterface
    private interface Request<T> {
        T send(S3Client client) throws IOException;
    }

    private final ConnectionsFile connections;
    private final LoadingCache<Map<String, String>, S3Client> clientsBySettings =
            Caffeine.newBuilder().maximumSize(64).executor(Runnable::run).build(S3Clients::createClient);

    S3Store(ConnectionsFile connections) {
        this.connections = connections;
    }

    @Override
    public ListingPage listPage(ObjectUrl directory, @Nullable String token) throws IOException {
        ListObjectsV2Response response = sendRequest(
                directory,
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
                : sendRequest(url, client -> {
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
        sendRequest(url, client -> {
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

    private <T> T sendRequest(ObjectUrl url, Request<T> request) throws IOException {
        Map<String, String> settings = connections.readSection("bucket." + url.bucket() + ".s3.");
        try {
            return request.send(clientsBySettings.get(settings.isEmpty() ? connections.readSection("s3.") : settings));
        } catch (S3Exception e) {
            String code =
                    e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
            String problem =
                    "the store answered with status " + e.statusCode() + (code == null ? "" : " (" + code + ")");
            if (RETRIED_STATUS_CODES.contains(e.statusCode()) || e.isThrottlingException()) {
                throw new IOException(problem);
            }
            throw new NyalaException(SqlState.SYSTEM_ERROR, "could not read \"" + url + "\": " + problem);
        } catch (SdkClientException | IOException e) {
            throw new IOException("the connection to the store failed with "
                    + Objects.requireNonNullElse(e.getCause(), e).getClass().getSimpleName());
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
