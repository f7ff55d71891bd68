package io.nyala.benchmark.freight.driver;

import java.util.concurrent.atomic.AtomicInteger;

/** The numbered writes to one table, of which at most one is in flight. */
final class WriteCounter {
    final AtomicInteger sentCount = new AtomicInteger();
    final AtomicInteger acknowledgedCount = new AtomicInteger();
}
