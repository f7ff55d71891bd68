package io.nyala.testing.sql.synthetic;

import io.nyala.benchmark.suite.QuerySuite;
import io.nyala.benchmark.synthetic.SyntheticSuite;
import io.nyala.testing.sql.TpcSuiteTest;
import java.sql.SQLException;

/** The clicks suite on four workers, with a few row groups per file. */
final class ClicksTest extends TpcSuiteTest {
    @Override
    protected QuerySuite createSuite(double scaleFactor) throws SQLException {
        return new SyntheticSuite(SyntheticSuite.Subject.CLICKS, createShape(scaleFactor, "1"));
    }
}
