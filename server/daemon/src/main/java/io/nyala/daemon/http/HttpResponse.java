package io.nyala.daemon.http;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/** A complete response. */
public record HttpResponse(int status, Map<String, String> headers, byte[] body) {
    public static HttpResponse create(int status, String contentType, String body) {
        return new HttpResponse(status, Map.of("Content-Type", contentType), body.getBytes(StandardCharsets.UTF_8));
    }

    public static HttpResponse createText(int status, String text) {
        return create(status, "text/plain; charset=utf-8", text + "\n");
    }

    public HttpResponse withHeader(String name, String value) {
        Map<String, String> newHeaders = new LinkedHashMap<>(headers);
        newHeaders.put(name, value);
        return new HttpResponse(status, newHeaders, body);
    }
}
