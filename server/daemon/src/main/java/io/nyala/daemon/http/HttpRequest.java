package io.nyala.daemon.http;

import java.util.Map;

/**
 * A complete request.
 *
 * @param headers by lower-case name
 * @param parameters from the query string and from a form body
 */
public record HttpRequest(
        String method, String path, String clientHost, Map<String, String> headers, Map<String, String> parameters) {}
