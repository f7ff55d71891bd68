package io.nyala.cli.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes keywords, the names of visible tables, and the columns of the tables that the statement names. */
final class SqlCompleter implements Completer {
    private static final List<String> KEYWORDS = List.of("""
            add alter analyze and begin between case column commit copy create describe distinct drop else end except \
            exists explain files filter from grant group having import insert intersect into join left like limit not \
            null offset order outer over overwrite partition partitioned partitions rename revoke role rollback schema \
            select set show table tables then truncate union user using values view when where with""".split(" ", -1));

    private static final String NAME_QUERY = """
            SELECT CASE WHEN pg_table_is_visible(c.oid) THEN '' ELSE quote_ident(n.nspname) || '.' END || quote_ident(c.relname)
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
            WHERE n.nspname NOT IN ('pg_catalog', 'information_schema')
            UNION
            SELECT quote_ident(column_name) FROM information_schema.columns WHERE table_name = ANY (?)""";

    private final Connection connection;
    private final BooleanSupplier isIdle;

    /** @param isIdle whether no transaction is open, which a failed look-up would abort */
    SqlCompleter(Connection connection, BooleanSupplier isIdle) {
        this.connection = connection;
        this.isIdle = isIdle;
    }

    @Override
    public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
        boolean isUpperCase =
                !line.word().isEmpty() && Character.isUpperCase(line.word().charAt(0));
        KEYWORDS.forEach(
                keyword -> candidates.add(new Candidate(isUpperCase ? keyword.toUpperCase(Locale.ROOT) : keyword)));
        if (!isIdle.getAsBoolean()) {
            return;
        }
        try (java.sql.PreparedStatement statement = connection.prepareStatement(NAME_QUERY)) {
            statement.setObject(1, line.line().toLowerCase(Locale.ROOT).split("\\W+", -1));
            try (ResultSet names = statement.executeQuery()) {
                while (names.next()) {
                    candidates.add(new Candidate(names.getString(1)));
                }
            }
        } catch (SQLException e) {
            reader.printAbove("error: cannot read the names of tables: " + e.getMessage());
        }
    }
}
