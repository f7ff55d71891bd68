package io.nyala.benchmark.freight.slice;

import io.nyala.benchmark.freight.driver.QueryBreakdown;
import io.nyala.benchmark.freight.driver.RunRecord;
import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import io.nyala.cli.cluster.ClusterDirectory;
import java.io.IOException;
import java.net.CookieManager;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** Reads the profiles of a run's last queries from the web page, after the run, so that reading delays no query. */
final class ProfileReader {
    /** The number of statements whose details a coordinator keeps. */
    private static final long PROFILES_PER_WORKER = 100;

    private ProfileReader() {}

    static List<QueryProfile> readProfiles(SliceCluster cluster, RunRecord run)
            throws IOException, InterruptedException {
        URI apiUri = URI.create(cluster.directory.getHttpUrl(cluster.workers.getLast()) + "/api/");
        List<QueryOutcome> lastQueries = run.queries().stream()
                .filter(query -> query.error() == null && query.arrivalSeconds() >= run.warmupSeconds())
                .sorted(Comparator.comparingDouble(QueryOutcome::arrivalSeconds).reversed())
                .limit(PROFILES_PER_WORKER * cluster.workers.size())
                .toList();
        List<QueryProfile> profiles = new ArrayList<>();
        try (HttpClient client = HttpClient.newBuilder()
                .cookieHandler(new CookieManager())
                .sslContext(cluster.directory.findTlsFiles().orElseThrow().createJdkClientContext())
                .build()) {
            String password = URLEncoder.encode(cluster.directory.readAdminPassword(), StandardCharsets.UTF_8);
            postForm(client, apiUri.resolve("login"), "user=" + ClusterDirectory.ADMIN_NAME + "&password=" + password);
            for (QueryOutcome query : lastQueries) {
                QueryBreakdown breakdown = run.breakdowns().get(query.seed());
                if (breakdown != null) {
                    HttpResponse<String> response =
                            postForm(client, apiUri.resolve("page"), "page=query&argument=" + breakdown.queryId());
                    if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                        profiles.add(QueryProfile.parsePage(
                                query,
                                JsonMapper.shared().readTree(response.body()).get("content")));
                    }
                }
            }
        }
        return profiles;
    }

    /** Returns a response with the status 200, or 404 for a profile that is no longer kept. */
    private static HttpResponse<String> postForm(HttpClient client, URI uri, String form)
            throws IOException, InterruptedException {
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(uri)
                        .header("X-Nyala-Page", "1")
                        .header("Content-Type", "application/x-www-form-urlencoded")
                        .POST(HttpRequest.BodyPublishers.ofString(form))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != HttpURLConnection.HTTP_OK
                && response.statusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
            throw new IOException(
                    "%s answered with status %d: %s".formatted(uri, response.statusCode(), response.body()));
        }
        return response;
    }
}
