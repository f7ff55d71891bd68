package io.nyala.coordinator.client;

import io.nyala.vector.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** @param columns null if the statement returns no row set */
public record StatementDescription(
        List<DataType> parameterTypes, @Nullable List<ResultColumn> columns) {}
