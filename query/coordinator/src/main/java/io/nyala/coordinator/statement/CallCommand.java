package io.nyala.coordinator.statement;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.SnapshotScope;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.Change;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.type.DataType;
import java.util.Arrays;

/** CALL of the procedures of the system schema, which superusers use to manage workers. */
record CallCommand(Statement.CallProcedure call) implements Command {
    private static final String SET_WORKER_LIFECYCLE = "system.set_worker_lifecycle";

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CALL");
        if (!call.name().toString().equals(SET_WORKER_LIFECYCLE)
                || call.arguments().size() != 2) {
            throw new NyalaException(
                            SqlState.UNDEFINED_FUNCTION,
                            "procedure %s with %d arguments does not exist"
                                    .formatted(call.name(), call.arguments().size()))
                    .withHint("The only procedure is " + SET_WORKER_LIFECYCLE + "(name, state).")
                    .withPosition(call.name().position());
        }
        SnapshotScope scope = context.getScope();
        scope.catalog().checkSuperuser("change the state of workers");
        String workerName = evaluateText(scope, 0);
        String stateName = evaluateText(scope, 1);
        WorkerLifecycle state = Arrays.stream(WorkerLifecycle.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(stateName))
                .findFirst()
                .orElseThrow(() -> new NyalaException(
                        SqlState.INVALID_PARAMETER_VALUE, "invalid worker state \"" + stateName + "\""));
        context.addChange(new Change.SetWorkerLifecycle(workerName, state));
        return CommandResult.ofTag("CALL");
    }

    private String evaluateText(SnapshotScope scope, int argumentIndex) {
        if (scope.analyzer()
                        .evaluateConstant(call.arguments().get(argumentIndex), DataType.TEXT)
                        .value()
                instanceof String text) {
            return text;
        }
        throw new NyalaException(
                SqlState.NULL_VALUE_NOT_ALLOWED, "the arguments of " + call.name() + " must not be NULL");
    }
}
