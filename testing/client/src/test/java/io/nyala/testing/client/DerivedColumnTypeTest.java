package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The column types that CREATE TABLE AS derives from its query. */
class DerivedColumnTypeTest extends ClientTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            numeric      | SELECT amount FROM price JOIN rate USING (amount)
            numeric      | SELECT * FROM rate NATURAL RIGHT JOIN price
            numeric      | SELECT amount FROM price LEFT JOIN fee USING (amount)
            numeric      | SELECT amount FROM price JOIN rate USING (amount) GROUP BY 1
            numeric      | SELECT amount FROM price listed JOIN (price JOIN rate USING (amount)) USING (amount)
            numeric      | SELECT total AS amount FROM (price JOIN rate USING (amount)) joined (total)
            numeric      | SELECT total AS amount FROM price JOIN rate USING (amount), LATERAL (VALUES (amount)) v (total)
            numeric(6,2) | SELECT price.amount FROM price JOIN rate USING (amount)
            numeric(6,2) | SELECT amount FROM price JOIN listed_price USING (amount)
            numeric(6,2) | SELECT * EXCLUDE (price.amount) FROM price JOIN rate USING (amount), listed_price
            """)
    void createTableAsKeepsTheScaleOfAUsingColumnOnlyIfBothInputsDeclareIt(String expectedType, String select)
            throws SQLException {
        execute(
                "CREATE TABLE price (amount numeric(6,2))",
                "CREATE TABLE fee (amount numeric(4,2))",
                "CREATE VIEW rate AS SELECT amount::numeric FROM price",
                "CREATE VIEW listed_price AS TABLE price",
                "CREATE TABLE t AS " + select);

        assertThat(query("DESCRIBE t")).containsExactly("amount|" + expectedType + "|t|f");
    }
}
