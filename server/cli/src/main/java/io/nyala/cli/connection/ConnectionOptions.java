package io.nyala.cli.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.LocalPaths;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import org.postgresql.ssl.DefaultJavaSSLFactory;
import picocli.CommandLine.Option;

/** The --url option of the commands that connect to a worker. */
public final class ConnectionOptions {
    private static final int DEFAULT_PORT = 5432;
    private static final Set<String> DRIVER_PARAMETERS =
            Set.of("user", "password", "sslmode", "sslrootcert", "sslcrl", "channel_binding", "options");
    /** libpq's environment variables, which supply the parameters that the URL lacks. */
    private static final Map<String, String> PARAMETERS_BY_VARIABLE = Map.of(
            "PGUSER",
            "user",
            "PGPASSWORD",
            "password",
            "PGSSLMODE",
            "sslmode",
            "PGSSLROOTCERT",
            "sslrootcert",
            "PGSSLCRL",
            "sslcrl",
            "PGCHANNELBINDING",
            "channel_binding");

    @Option(
            names = "--url",
            required = true,
            defaultValue = "${env:NYALA_URL}",
            paramLabel = "URL",
            description =
                    "A worker, as postgresql://USER[:PASSWORD]@HOST:PORT/nyala. The default is NYALA_URL. PGUSER, PGPASSWORD, ~/.pgpass, PGSSLMODE, PGSSLROOTCERT, PGSSLCRL, PGCHANNELBINDING and ~/.postgresql/root.crt apply as in psql.")
    private String url = "";

    public Connection openConnection(String applicationName) throws SQLException {
        return openConnection(url, applicationName);
    }

    /** @param url a libpq URI with one host */
    public static Connection openConnection(String url, String applicationName) throws SQLException {
        URI uri = parseUri(url);
        Properties properties = new Properties();
        properties.setProperty("ApplicationName", applicationName);
        // Otherwise the driver sends the name only after the login.
        properties.setProperty("assumeMinServerVersion", "9.1");
        PARAMETERS_BY_VARIABLE.forEach((variable, parameter) -> Optional.ofNullable(System.getenv(variable))
                .filter(value -> !value.isEmpty())
                .ifPresent(value -> properties.setProperty(parameter, value)));
        if (uri.getRawUserInfo() != null) {
            String[] credentials = uri.getRawUserInfo().split(":", 2);
            properties.setProperty("user", decodeText(credentials[0]));
            if (credentials.length > 1) {
                properties.setProperty("password", decodeText(credentials[1]));
            }
        }
        for (String parameter :
                uri.getRawQuery() == null ? new String[0] : uri.getRawQuery().split("&", -1)) {
            String[] nameAndValue = parameter.split("=", 2);
            if (nameAndValue.length < 2 || !DRIVER_PARAMETERS.contains(nameAndValue[0])) {
                throw new NyalaException(
                                SqlState.INVALID_PARAMETER_VALUE,
                                "unsupported URL parameter \"" + nameAndValue[0] + "\"")
                        .withHint("Supported parameters: " + String.join(", ", new TreeSet<>(DRIVER_PARAMETERS)) + ".");
            }
            properties.setProperty(nameAndValue[0], decodeText(nameAndValue[1]));
        }
        configureTls(
                properties,
                Path.of(System.getenv().getOrDefault("HOME", System.getProperty("user.home")), ".postgresql"));
        int port = uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort();
        return DriverManager.getConnection(
                "jdbc:postgresql://" + uri.getHost() + ":" + port
                        + (uri.getRawPath().isEmpty() ? "/" : uri.getRawPath()),
                properties);
    }

    /** Translates libpq's TLS parameters to pgjdbc's. As in libpq, a root certificate file that exists is always used. */
    static void configureTls(Properties properties, Path defaultDirectory) {
        Optional.ofNullable(properties.remove("channel_binding"))
                .ifPresent(mode -> properties.put("channelBinding", mode));
        if ("system".equals(properties.get("sslrootcert"))) {
            if (!properties.computeIfAbsent("sslmode", _ -> "verify-full").equals("verify-full")) {
                throw new NyalaException(
                        SqlState.INVALID_PARAMETER_VALUE, "sslrootcert=system requires sslmode=verify-full");
            }
            properties.setProperty("sslfactory", DefaultJavaSSLFactory.class.getName());
            return;
        }
        if (properties.getProperty("sslrootcert", "").isEmpty()) {
            properties.setProperty(
                    "sslrootcert", defaultDirectory.resolve("root.crt").toString());
        }
        if (properties.getProperty("sslcrl", "").isEmpty()) {
            properties.setProperty(
                    "sslcrl", defaultDirectory.resolve("root.crl").toString());
        }
        if (!Files.exists(LocalPaths.parsePath(properties.getProperty("sslcrl")))) {
            properties.remove("sslcrl");
        }
        if (Files.exists(LocalPaths.parsePath(properties.getProperty("sslrootcert")))) {
            properties.setProperty("sslfactory", VerifyingSocketFactory.class.getName());
        }
    }

    /** The error does not repeat url, which may hold a password. */
    private static URI parseUri(String url) {
        NyalaException error = new NyalaException(
                SqlState.INVALID_PARAMETER_VALUE,
                "--url must have the form postgresql://USER[:PASSWORD]@HOST:PORT/nyala");
        try {
            URI uri = new URI(url);
            if (uri.getHost() == null || !String.valueOf(uri.getScheme()).matches("postgres(ql)?")) {
                throw error;
            }
            return uri;
        } catch (URISyntaxException e) {
            throw error;
        }
    }

    private static String decodeText(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }
}
