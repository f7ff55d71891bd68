package io.nyala.plan;

import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.DataType;

/** Issues the column ids of one statement. Confined to the planning thread. */
public final class ColumnAllocator {
    private int nextId;

    public Column allocateColumn(String name, DataType type) {
        return new Column(nextId++, name, type);
    }
}
