package io.nyala.coordinator.transaction;

import io.nyala.metadata.file.WriteHorizon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * New primary keys of one statement. Another transaction may commit the same ones until this one has locked their partitions.
 *
 * @param checkedHorizon the committed writes whose keys are known to differ from these, or null if no check has run
 * @param changeCount the number of the transaction's changes, with those that added the keys
 */
public record KeyAddition(
        int tableId,
        List<List<Object>> partitions,
        @Nullable WriteHorizon checkedHorizon,
        boolean isUpsert,
        int changeCount) {}
