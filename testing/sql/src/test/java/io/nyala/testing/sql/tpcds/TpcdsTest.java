package io.nyala.testing.sql.tpcds;

import io.nyala.benchmark.tpc.TpcSuite;
import io.nyala.benchmark.tpc.TpcdsSuite;
import io.nyala.testing.sql.TpcSuiteTest;

/** All 99 queries on four workers. -Dtpc.scaleFactor=1 runs the full size. */
final class TpcdsTest extends TpcSuiteTest {
    @Override
    protected TpcSuite createSuite(double scaleFactor) {
        return new TpcdsSuite(scaleFactor);
    }
}
