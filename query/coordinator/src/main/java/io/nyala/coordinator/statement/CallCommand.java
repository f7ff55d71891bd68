package io.nyala.coordinator.statement;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.metadata.Change;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.parser.ast.Statement;
import io.nyala.storage.HandoverEstimate;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** CALL of the procedures of the system schema, which superusers use to manage workers. */
record CallCommand(Statement.CallProcedure call) implements Command {
    private static final String SET_WORKER_LIFECYCLE = "system.set_worker_lifecycle";
    private static final String ESTIMATE_HANDOVER = "system.estimate_handover";
    private static final List<ResultColumn> ESTIMATE_COLUMNS =
            List.of(new ResultColumn("size_bytes", DataType.BIGINT), new ResultColumn("repair_rate", DataType.BIGINT));

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return callsProcedure(ESTIMATE_HANDOVER, 1) ? Optional.of(ESTIMATE_COLUMNS) : Optional.empty();
    }

    @Override
    public CommandResult execute(StatementContext context) {
        if (callsProcedure(ESTIMATE_HANDOVER, 1)) {
            return estimateHandover(context);
        }
        context.checkWritable("CALL");
        if (!callsProcedure(SET_WORKER_LIFECYCLE, 2)) {
            throw new NyalaException(
                            SqlState.UNDEFINED_FUNCTION,
                            "procedure %s with %d arguments does not exist"
                                    .formatted(call.name(), call.arguments().size()))
                    .withHint("The only procedures are %s(name, state) and %s(name)."
                            .formatted(SET_WORKER_LIFECYCLE, ESTIMATE_HANDOVER))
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

    private boolean callsProcedure(String name, int argumentCount) {
        return call.name().toString().equals(name) && call.arguments().size() == argumentCount;
    }

    private CommandResult estimateHandover(StatementContext context) {
        SnapshotScope scope = context.getScope();
        scope.catalog().checkSuperuser("estimate a handover");
        Session session = context.getSession();
        HandoverEstimate estimate = session.getServices()
                .fileStore()
                .estimateHandover(evaluateText(scope, 0), session.getCancellation()::checkNotCancelled);
        return CommandResult.ofRows(
                "CALL", ESTIMATE_COLUMNS, List.of(List.of(estimate.sizeBytes(), estimate.repairBytesPerSecond())));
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
