package io.nyala.coordinator.client;

import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/**
 * A column of a statement's result.
 *
 * @param tableOid the OID of the table whose column this is, or 0 if it is computed
 * @param columnNumber the value of pg_attribute.attnum, or 0 if it is computed
 * @param reportsModifier whether clients are told the length, or the precision and scale, of type
 */
public record ResultColumn(String name, DataType type, long tableOid, int columnNumber, boolean reportsModifier) {
    public ResultColumn(String name, DataType type, long tableOid, int columnNumber) {
        this(name, type, tableOid, columnNumber, true);
    }

    public ResultColumn(String name, DataType type) {
        this(name, type, 0, 0);
    }

    public static List<ResultColumn> ofText(String... names) {
        return Arrays.stream(names)
                .map(name -> new ResultColumn(name, DataType.TEXT))
                .toList();
    }

    public static List<DataType> getTypes(List<ResultColumn> columns) {
        return columns.stream().map(ResultColumn::type).toList();
    }
}
