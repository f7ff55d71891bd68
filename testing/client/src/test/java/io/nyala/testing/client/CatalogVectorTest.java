package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The types int2vector and oidvector, and the columns of indexes. The expected values are those of PostgreSQL. */
class CatalogVectorTest extends ClientTestBase {
    private static final String KEY_QUERY = "SELECT indkey FROM pg_index WHERE indrelid = 't'::regclass";

    @BeforeEach
    void createTable() throws SQLException {
        execute("CREATE TABLE t (note text, day date, id int, PRIMARY KEY (id, day))");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                "indkey; 3 2",
                "indkey::text; 3 2",
                "indkey::int2[]; {3,2}",
                "pg_typeof(indkey); int2vector",
                "indkey[0], indkey[1], indkey[2] IS NULL; 3|2|t",
                "(indkey::int2[])[0], (indkey::int[])[1]; 3|2",
                "indkey[0:0], indkey[1:], indkey[:0], (indkey[:])[1]; {3}|{2}|{3}|3",
                "array_lower(indkey, 1), array_upper(indkey, 1), array_length(indkey, 1); 0|1|2",
                "array_position(indkey, 2::int2), array_position(indkey, 3::int2, 1) IS NULL; 1|t",
                "(SELECT array_agg(indkey[n] ORDER BY n) FROM generate_subscripts(indkey, 1) n); {3,2}",
                "2 = ANY (indkey), indkey = '3 2', indkey::int2[] @> ARRAY[3::int2]; t|t|t",
                "array_to_string(indkey, '-'), to_json(indkey); 3-2|[3,2]"
            })
    void evaluatesAVectorWhereverItComesFrom(String expressions, String expectedRow) throws SQLException {
        execute("CREATE VIEW keys AS " + KEY_QUERY);
        for (String source : new String[] {
            KEY_QUERY,
            "TABLE keys",
            "WITH k AS (" + KEY_QUERY + ") SELECT a.indkey FROM k a, k b GROUP BY a.indkey",
            KEY_QUERY + " UNION " + KEY_QUERY
        }) {
            assertThat(query("SELECT " + expressions + " FROM (" + source + ") s"))
                    .as(source)
                    .containsExactly(expectedRow);
        }
    }

    @Test
    void storesAVectorAsTextOrAsAnArray() throws SQLException {
        execute("CREATE TABLE copied AS " + KEY_QUERY);
        execute("CREATE TABLE arrays (key int2[]); INSERT INTO arrays " + KEY_QUERY);
        assertThat(query("SELECT indkey || '', key[1] FROM copied, arrays")).containsExactly("3 2|3");
    }

    @Test
    void listsTheColumnsOfAnIndex() throws SQLException {
        assertThat(
                        query(
                                "SELECT attnum, attname, atttypid::regtype, attnotnull FROM pg_attribute"
                                        + " WHERE attrelid = (SELECT indexrelid FROM pg_index WHERE indrelid = 't'::regclass) ORDER BY attnum"))
                .containsExactly("1|id|integer|f", "2|day|date|f");
        assertThat(query("SELECT relnatts FROM pg_class, pg_index WHERE oid = indexrelid AND indrelid = 't'::regclass"))
                .containsExactly("2");
    }
}
