package io.nyala.testing.fault.history;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;

/** A worker's name in the history, and its libpq URI with credentials. */
record WorkerUri(String name, URI url) {
    static WorkerUri createFromUrl(URI url) {
        if (url.getHost() == null || url.getUserInfo() == null || url.getPort() < 0) {
            throw new IllegalArgumentException(
                    "expected a URL of the form postgresql://USER:PASSWORD@HOST:PORT/DATABASE");
        }
        return new WorkerUri(url.getHost() + ":" + url.getPort(), url);
    }

    Connection openConnection(Duration statementTimeout) throws SQLException {
        String[] credentials = url.getUserInfo().split(":", 2);
        Properties properties = new Properties();
        properties.setProperty("user", credentials[0]);
        properties.setProperty("password", credentials.length > 1 ? credentials[1] : "");
        properties.setProperty("connectTimeout", "2");
        properties.setProperty("loginTimeout", "4");
        properties.setProperty("socketTimeout", Long.toString(statementTimeout.toSeconds()));
        String query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
        return DriverManager.getConnection(
                "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getRawPath() + query, properties);
    }
}
