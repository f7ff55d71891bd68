package io.nyala.benchmark.freight.phase;

import io.nyala.benchmark.freight.driver.RunRecord;
import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import io.nyala.benchmark.freight.query.QueryClass;
import io.nyala.rpc.config.TlsConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.CookieManager;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.json.JsonMapper;

/** Reads the profiles of a run's last queries from the web page, after the run, so that reading delays no query. */
public final class ProfileReader {
    /** The number of statements whose details a coordinator keeps. */
    private static final long PROFILES_PER_WORKER = 100;

    private static final int MAX_GROUP_SIZE = 100;

    private final URI apiUri;
    private final TlsConfig tls;
    private final List<String> sqlUrls;

    /** @param sqlUrls those of all workers, with the user and the password that also log in to the page at httpUrl */
    public ProfileReader(String httpUrl, TlsConfig tls, List<String> sqlUrls) {
        this.apiUri = URI.create(httpUrl + "/api/");
        this.tls = tls;
        this.sqlUrls = sqlUrls;
    }

    /** Returns the PhaseReport of each class, and of the slowest 1% of the queries whose profiles may still be kept. */
    public String readPhases(RunRecord run) throws IOException, InterruptedException {
        List<QueryOutcome> lastQueries = run.queries().stream()
                .filter(query -> query.error() == null
                        && query.arrivalSeconds() >= run.warmupSeconds()
                        && run.breakdowns().containsKey(query.seed()))
                .sorted(Comparator.comparingDouble(query -> -query.arrivalSeconds() - query.latencyMillis() / 1000))
                .limit(PROFILES_PER_WORKER * sqlUrls.size())
                .toList();
        Map<String, List<QueryOutcome>> groups = new LinkedHashMap<>();
        for (QueryClass queryClass : QueryClass.values()) {
            groups.put(
                    queryClass.name().toLowerCase(Locale.ROOT),
                    lastQueries.stream()
                            .filter(query -> query.queryClass() == queryClass)
                            .toList());
        }
        groups.put("slowest 1%", selectSlowest(lastQueries));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PhaseReport report = new PhaseReport(new PrintStream(text, true, StandardCharsets.UTF_8));
        try (HttpClient client = HttpClient.newBuilder()
                .cookieHandler(new CookieManager())
                .sslContext(tls.createJdkClientContext())
                .build()) {
            String[] credentials =
                    URI.create(sqlUrls.getFirst()).getRawUserInfo().split(":", 2);
            postForm(client, apiUri.resolve("login"), "user=" + credentials[0] + "&password=" + credentials[1]);
            for (Map.Entry<String, List<QueryOutcome>> group : groups.entrySet()) {
                report.printGroup(group.getKey(), readProfiles(client, run, group.getValue()));
            }
        }
        return text.toString(StandardCharsets.UTF_8);
    }

    private static List<QueryOutcome> selectSlowest(List<QueryOutcome> queries) {
        List<QueryOutcome> analystQueries = queries.stream()
                .filter(query -> query.queryClass() != QueryClass.TRACKING)
                .toList();
        return analystQueries.stream()
                .sorted(Comparator.comparingDouble(query -> -query.latencyMillis()))
                .limit(Math.ceilDiv(analystQueries.size(), 100))
                .toList();
    }

    /** Reads at most MAX_GROUP_SIZE profiles, at equal distances in queries. */
    private List<QueryProfile> readProfiles(HttpClient client, RunRecord run, List<QueryOutcome> queries)
            throws IOException, InterruptedException {
        List<QueryProfile> profiles = new ArrayList<>();
        for (int index = 0; index < queries.size(); index += Math.ceilDiv(queries.size(), MAX_GROUP_SIZE)) {
            QueryOutcome query = queries.get(index);
            String queryId =
                    Objects.requireNonNull(run.breakdowns().get(query.seed())).queryId();
            HttpResponse<String> response = postForm(client, apiUri.resolve("page"), "page=query&argument=" + queryId);
            if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                profiles.add(QueryProfile.parsePage(
                        query, JsonMapper.shared().readTree(response.body()).get("content")));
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
