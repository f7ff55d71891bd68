package io.nyala.external.iceberg;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTRequest;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;

/**
 * Sends the reads of Iceberg's catalog client, and checks what that would ignore in the responses.
 *
 * @param defaultPlanningMode the scan-planning-mode of a table that states none
 * @param cancellationCheck throws once the statement has ended
 */
record CatalogClient(
        RESTClient delegate, String defaultPlanningMode, UnaryOperator<HTTPRequest> signer, Runnable cancellationCheck)
        implements RESTClient {
    static final String CLIENT_PLANNING_MODE = "client";

    /** The library's parser drops the fields that it does not know. */
    record RawResponse(JsonNode json) implements RESTResponse {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        RawResponse {}

        @Override
        public void validate() {}
    }

    @Override
    public RESTClient withAuthSession(AuthSession session) {
        AuthSession signingSession = new AuthSession() {
            @Override
            public HTTPRequest authenticate(HTTPRequest request) {
                cancellationCheck.run();
                return signer.apply(session.authenticate(request));
            }

            @Override
            public void close() {
                session.close();
            }
        };
        return new CatalogClient(
                delegate.withAuthSession(signingSession), defaultPlanningMode, signer, cancellationCheck);
    }

    /** Reports no response headers, so the library caches no table. */
    @Override
    public <T extends RESTResponse> T get(
            String path,
            Map<String, String> parameters,
            Class<T> responseType,
            Map<String, String> headers,
            Consumer<ErrorResponse> errorHandler,
            Consumer<Map<String, String>> responseHeaders) {
        return get(path, parameters, responseType, headers, errorHandler);
    }

    @Override
    public <T extends RESTResponse> T get(
            String path,
            Map<String, String> parameters,
            Class<T> responseType,
            Map<String, String> headers,
            Consumer<ErrorResponse> errorHandler) {
        if (responseType == LoadTableResponse.class) {
            JsonNode json = delegate.get(path, parameters, RawResponse.class, headers, errorHandler)
                    .json();
            checkUnrestricted(json);
            return responseType.cast(LoadTableResponseParser.fromJson(json));
        }
        T response = delegate.get(path, parameters, responseType, headers, errorHandler);
        return switch (response) {
            // Some catalogs mark the last page so. The library would start again at the first one.
            case ListTablesResponse page
            when "".equals(page.nextPageToken()) ->
                responseType.cast(
                        ListTablesResponse.builder().addAll(page.identifiers()).build());
            case ConfigResponse config ->
                responseType.cast(ConfigResponse.builder()
                        .withDefaults(RequestSigner.removeSigningType(config.defaults()))
                        .withOverrides(RequestSigner.removeSigningType(config.overrides()))
                        .withEndpoints(config.endpoints())
                        .build());
            default -> response;
        };
    }

    @Override
    public void head(String path, Map<String, String> headers, Consumer<ErrorResponse> errorHandler) {
        delegate.head(path, headers, errorHandler);
    }

    @Override
    public <T extends RESTResponse> T postForm(
            String path,
            Map<String, String> fields,
            Class<T> responseType,
            Map<String, String> headers,
            Consumer<ErrorResponse> errorHandler) {
        return delegate.postForm(path, fields, responseType, headers, errorHandler);
    }

    @Override
    public <T extends RESTResponse> T post(
            String path,
            RESTRequest body,
            Class<T> responseType,
            Map<String, String> headers,
            Consumer<ErrorResponse> errorHandler) {
        throw new UnsupportedOperationException("Nyala never changes a catalog");
    }

    @Override
    public <T extends RESTResponse> T delete(
            String path, Class<T> responseType, Map<String, String> headers, Consumer<ErrorResponse> errorHandler) {
        throw new UnsupportedOperationException("Nyala never changes a catalog");
    }

    @Override
    public void close() throws IOException {
        delegate.close();
    }

    private void checkUnrestricted(JsonNode table) {
        String mode = table.path("config")
                .path(RESTCatalogProperties.SCAN_PLANNING_MODE)
                .asText(defaultPlanningMode);
        if (!mode.equalsIgnoreCase(CLIENT_PLANNING_MODE)) {
            throw new RestrictedTableException(RESTCatalogProperties.SCAN_PLANNING_MODE);
        }
        for (JsonNode restriction : table.path("read-restrictions")) {
            // The boolean true is the filter that keeps every row.
            if (!restriction.isNull()
                    && !restriction.booleanValue()
                    && !(restriction.isArray() && restriction.isEmpty())) {
                throw new RestrictedTableException("read-restrictions");
            }
        }
    }
}
