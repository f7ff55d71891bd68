package io.nyala.coordinator.session;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.vector.Batch;
import java.util.List;

/**
 * The outcome of a statement.
 *
 * @param isCounted whether the number of rows sent is appended to tag
 */
public record CommandResult(String tag, boolean isCounted, RowSource rows) {
    public static CommandResult ofTag(String tag) {
        return new CommandResult(tag, false, RowSource.ofBatches(List.of()));
    }

    public static CommandResult ofRows(String tag, List<ResultColumn> columns, List<? extends List<?>> rows) {
        return new CommandResult(
                tag, false, RowSource.ofBatches(List.of(Batch.fromRows(ResultColumn.getTypes(columns), rows))));
    }
}
