package io.nyala.benchmark.freight.driver;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;

/** A role that some of a run's sessions log in as. Shares follow the role that has logged in, whatever SET ROLE says. */
final class LoginRole {
    private final String name;
    private final List<String> adminUrls;
    private final String password = UUID.randomUUID().toString();

    LoginRole(String name, List<String> adminUrls) {
        this.name = name;
        this.adminUrls = adminUrls;
    }

    List<String> listUrls() {
        return adminUrls.stream()
                .map(url -> url.replaceFirst("//[^@]*@", "//" + name + ":" + password + "@"))
                .toList();
    }

    /** Creates the role unless it exists, runs grantSql and sets the password. */
    void prepareRole(String grantSql) throws SQLException {
        try (Connection connection = WriterSession.connectToAnyWorker(adminUrls);
                Statement statement = connection.createStatement()) {
            if (AnswerChecker.readRows(
                            statement.executeQuery("SELECT 1 FROM pg_roles WHERE rolname = '%s'".formatted(name)))
                    .isEmpty()) {
                statement.execute("CREATE ROLE " + name);
            }
            statement.execute("%s; ALTER ROLE %s LOGIN PASSWORD '%s'".formatted(grantSql, name, password));
        }
    }
}
