package io.nyala.testing.sql.synthetic;

import io.nyala.benchmark.suite.QuerySuite;
import io.nyala.benchmark.synthetic.SyntheticSuite;
import io.nyala.testing.sql.TpcSuiteTest;
import java.sql.SQLException;
import java.util.Map;

/** The sensors suite on four workers, with a few row groups per file. */
final class SensorsTest extends TpcSuiteTest {
    @Override
    protected QuerySuite createSuite(double scaleFactor) throws SQLException {
        return new SyntheticSuite(
                SyntheticSuite.Subject.SENSORS,
                Map.of(
                        "rows",
                        Long.toString(Math.round(6e6 * scaleFactor)),
                        "file_rows",
                        "20000",
                        "row_group_rows",
                        "8192",
                        "null_fraction",
                        "0.1",
                        "cardinality",
                        "0.05"));
    }

    @Override
    protected int getMaxEmptyAnswerCount() {
        return 2;
    }
}
