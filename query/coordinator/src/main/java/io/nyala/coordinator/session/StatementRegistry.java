package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A session's prepared statements. Those of the protocol and of PREPARE share one namespace. */
public final class StatementRegistry {
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private long retainedBytes;

    /** The empty name replaces the unnamed statement. */
    public void addStatement(String name, PreparedStatement statement) {
        if (!name.isEmpty() && statements.containsKey(name)) {
            throw new NyalaException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
        if (!name.isEmpty() && statements.size() >= MAX_STATEMENT_COUNT) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most " + MAX_STATEMENT_COUNT + " prepared statements");
        }
        removeStatement(name);
        statements.put(name, statement);
        retainedBytes += statement.getRetainedBytes();
    }

    public PreparedStatement getStatement(String name) {
        PreparedStatement statement = statements.get(name);
        if (statement == null) {
            throw new NyalaException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
        }
        return statement;
    }

    public void removeStatement(String name) {
        PreparedStatement removed = statements.remove(name);
        retainedBytes -= removed == null ? 0 : removed.getRetainedBytes();
    }

    public void removeNamedStatements() {
        List.copyOf(statements.keySet()).stream()
                .filter(name -> !name.isEmpty())
                .forEach(this::removeStatement);
    }

    long getRetainedBytes() {
        return retainedBytes;
    }
}
