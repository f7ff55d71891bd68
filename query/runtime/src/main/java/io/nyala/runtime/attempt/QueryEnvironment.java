package io.nyala.runtime.attempt;

import io.nyala.runtime.spool.ResultSpool;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What the supervisor of one query takes from its caller.
 *
 * @param spoolFactory creates the holder of an attempt's result
 * @param writeAborter aborts the write id of an attempt that was discarded
 * @param suspectNames the ends of the connections that the statement has found silent. Its queries share and extend the set
 * @param faultDeadline shared by the statement's queries too
 */
public record QueryEnvironment(
        String queryId,
        EventQueue events,
        RandomGenerator random,
        Supplier<ResultSpool> spoolFactory,
        LongConsumer writeAborter,
        Set<String> suspectNames,
        FaultDeadline faultDeadline) {}
