package io.nyala.optimizer;

import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement's access to the rollups and indexes of tables. */
public interface DerivedData {
    DerivedData NONE = _ -> List.of();

    List<Rollup> listRollups(int tableId);

    /** Returns an index of a column, if the column has that type in the statement's snapshot. */
    default @Nullable TableIndex findIndex(int tableId, int columnId, DataType type) {
        return null;
    }

    /** Returns the indexes alone. */
    default DerivedData withoutRollups() {
        DerivedData indexes = this;
        return new DerivedData() {
            @Override
            public List<Rollup> listRollups(int tableId) {
                return List.of();
            }

            @Override
            public @Nullable TableIndex findIndex(int tableId, int columnId, DataType type) {
                return indexes.findIndex(tableId, columnId, type);
            }
        };
    }

    default boolean acceptsProposals() {
        return false;
    }

    /** Returns a random number from 0 to 1, which is the same for all calls of the statement. */
    default double getSamplingDraw() {
        return 0;
    }

    /**
     * Receives an automatic rollup that would have made an aggregate much cheaper.
     *
     * @param probability the share of such statements that propose it
     */
    default void proposeRollup(Rollup rollup, double probability) {}

    /** Receives the reason for which an aggregate over the table of rollup cannot use it. */
    default void recordMismatch(Rollup rollup, Supplier<String> reason) {}
}
