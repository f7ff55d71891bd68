package io.nyala.testing.sql.tpch;

import io.nyala.benchmark.suite.QuerySuite;
import io.nyala.benchmark.tpc.TpchSuite;
import io.nyala.testing.sql.TpcSuiteTest;

/** All 22 queries on four workers. -Dtpc.scaleFactor=1 runs the full size. */
final class TpchTest extends TpcSuiteTest {
    @Override
    protected QuerySuite createSuite(double scaleFactor) {
        return new TpchSuite(scaleFactor);
    }
}
