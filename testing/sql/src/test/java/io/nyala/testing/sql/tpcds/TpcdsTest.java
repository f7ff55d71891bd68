package io.nyala.testing.sql.tpcds;

import io.nyala.benchmark.suite.QuerySuite;
import io.nyala.benchmark.tpc.TpcdsSuite;
import io.nyala.testing.sql.TpcSuiteTest;

/** All 99 queries on four workers. -Dtpc.scaleFactor=1 runs the full size. */
final class TpcdsTest extends TpcSuiteTest {
    @Override
    protected QuerySuite createSuite(double scaleFactor) {
        return new TpcdsSuite(scaleFactor);
    }
}
