package io.nyala.benchmark.freight.phase;

import io.nyala.rpc.config.TlsConfig;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** Where a run on separate machines reads the profiles of its queries. */
public final class PhaseOptions {
    @Option(
            names = "--phases-url",
            required = true,
            description = "A worker's web page. Also reports when the workers ended each phase of the last queries")
    private String httpUrl = "";

    @Option(names = "--tls-directory", required = true, description = "Has node.pem, node.key and authority.pem")
    private Path tlsDirectory = Path.of("");

    public ProfileReader createReader(List<String> sqlUrls) {
        TlsConfig tls = new TlsConfig(
                tlsDirectory.resolve("node.pem"),
                tlsDirectory.resolve("node.key"),
                tlsDirectory.resolve("authority.pem"));
        return new ProfileReader(httpUrl, tls, sqlUrls);
    }
}
