package io.nyala.testing.sql;

import static java.util.Objects.requireNonNullElse;

import io.nyala.vector.type.TypeKind;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.PgResultSet;

/**
 * What a client received for one statement: rows as text, or an error.
 *
 * @param typeNames each column's name in pg_type
 * @param sqlState null unless the statement failed
 */
public record QueryOutcome(
        List<String> columnNames,
        List<String> typeNames,
        List<List<@Nullable String>> rows,
        @Nullable String sqlState,
        String errorMessage) {
    private static final Set<String> INTEGER_TYPES = Set.of("int2", "int4", "int8");
    private static final Set<String> FRACTIONAL_TYPES = Set.of("numeric", "float4", "float8");

    public static QueryOutcome executeStatement(Connection connection, String sql) {
        List<String> columnNames = new ArrayList<>();
        List<String> typeNames = new ArrayList<>();
        List<List<@Nullable String>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            if (statement.execute(sql)) {
                ResultSet result = statement.getResultSet();
                ResultSetMetaData metadata = result.getMetaData();
                for (int column = 1; column <= metadata.getColumnCount(); column++) {
                    columnNames.add(metadata.getColumnLabel(column));
                    typeNames.add(getTypeName(result, column));
                }
                while (result.next()) {
                    List<@Nullable String> row = new ArrayList<>();
                    for (int column = 1; column <= columnNames.size(); column++) {
                        row.add(result.getString(column));
                    }
                    rows.add(row);
                }
            }
            return new QueryOutcome(columnNames, typeNames, rows, null, "");
        } catch (SQLException exception) {
            return ofError(exception);
        }
    }

    public static QueryOutcome ofError(SQLException exception) {
        return new QueryOutcome(
                List.of(),
                List.of(),
                List.of(),
                requireNonNullElse(exception.getSQLState(), ""),
                String.valueOf(exception.getMessage()));
    }

    /** Uses the type OID, because ResultSetMetaData.getColumnTypeName queries the catalog for each table column. */
    private static String getTypeName(ResultSet result, int column) throws SQLException {
        int oid = result.unwrap(PgResultSet.class).getColumnOID(column);
        return TypeKind.findByOid(oid).map(TypeKind::getCatalogName).orElse("oid " + oid);
    }

    public boolean isError() {
        return sqlState != null;
    }

    /** Returns I for an integer column, R for a fractional one, and otherwise T. */
    public char getTypeLetter(int columnIndex) {
        String typeName = typeNames.get(columnIndex);
        return INTEGER_TYPES.contains(typeName) ? 'I' : FRACTIONAL_TYPES.contains(typeName) ? 'R' : 'T';
    }
}
