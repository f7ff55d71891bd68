package io.nyala.testing.harness;

import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Sends the requests of the web page to a cluster. */
final class WebClient {
    private final LocalCluster cluster;
    private final HttpClient client;

    WebClient(LocalCluster cluster) {
        this(cluster, InetAddress.ofLiteral("127.0.0.1"));
    }

    WebClient(LocalCluster cluster, InetAddress localAddress) {
        this.cluster = cluster;
        HttpClient.Builder builder = HttpClient.newBuilder().localAddress(localAddress);
        cluster.getDirectory().findTlsFiles().ifPresent(tls -> builder.sslContext(tls.createJdkClientContext()));
        client = builder.build();
    }

    String getUrl(String nodeName) {
        return cluster.getDirectory().getHttpUrl(cluster.getNode(nodeName));
    }

    /** Returns the cookie of a login on worker-1. */
    String logIn(String userName, String password) throws Exception {
        return post("login", "user=" + userName + "&password=" + password, "other=1")
                .headers()
                .firstValue("Set-Cookie")
                .orElseThrow()
                .split(";", 2)[0];
    }

    HttpResponse<String> post(String path, String form, String cookie) throws Exception {
        return post("worker-1", path, form, cookie);
    }

    HttpResponse<String> post(String nodeName, String path, String form, String cookie) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getUrl(nodeName) + "/api/" + path))
                .header("X-Nyala-Page", "1")
                .header("Cookie", cookie)
                .POST(HttpRequest.BodyPublishers.ofString(form))
                .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString());
    }
}
