package io.nyala.testing.sql.synthetic;

import io.nyala.benchmark.suite.QuerySuite;
import io.nyala.benchmark.synthetic.SyntheticSuite;
import io.nyala.testing.sql.TpcSuiteTest;
import java.sql.SQLException;

/** The market suite on four workers, with a few row groups per file. */
final class MarketTest extends TpcSuiteTest {
    @Override
    protected QuerySuite createSuite(double scaleFactor) throws SQLException {
        return new SyntheticSuite(SyntheticSuite.Subject.MARKET, createShape(scaleFactor, "0.01"));
    }
}
