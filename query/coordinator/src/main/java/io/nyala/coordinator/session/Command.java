package io.nyala.coordinator.session;

import io.nyala.coordinator.client.ResultColumn;
import java.util.List;
import java.util.Optional;

/** The implementation of one kind of statement. An instance serves one execution, or one description. */
public interface Command {
    /** Returns the result columns, or nothing if the statement returns no row set. Has no side effects. */
    default Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.empty();
    }

    /** Analyzes the parts that may hold parameters and that describeColumns does not analyze. */
    default void analyzeParameters(StatementContext context) {}

    /** Runs the statement. describeColumns has been called with the same context. */
    CommandResult execute(StatementContext context);
}
