package io.nyala.optimizer;

import java.util.List;
import java.util.function.Supplier;

/** One statement's access to the rollups of tables. */
public interface DerivedData {
    DerivedData NONE = _ -> List.of();

    List<Rollup> listRollups(int tableId);

    /** Receives the reason for which an aggregate over the table of rollup cannot use it. */
    default void recordMismatch(Rollup rollup, Supplier<String> reason) {}
}
