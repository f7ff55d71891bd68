package io.nyala.coordinator.client;

import io.nyala.coordinator.format.ResultFormats;
import java.util.List;
import java.util.Optional;

/** A statement with bound parameters, and a position in its result. */
public interface Portal {
    /** Whether the text held no statement. */
    boolean isEmptyStatement();

    /** Returns the result columns, or nothing if the statement returns no row set. Does not run the statement. */
    Optional<List<ResultColumn>> describeColumns();

    ResultFormats getFormats();

    /**
     * Runs the statement on the first call, and passes up to maxRowCount further rows to rowConsumer.
     *
     * @return the command tag, or nothing if maxRowCount was reached and the portal is suspended
     */
    Optional<String> execute(long maxRowCount, RowConsumer rowConsumer);
}
