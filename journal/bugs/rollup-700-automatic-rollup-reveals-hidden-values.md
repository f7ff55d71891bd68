# rollup-700: a role read hidden values from the errors of its automatic rollup

**Found by** a model tester of rollups.

**Symptom.** A role under a policy repeated `approx_percentile(1, salary)` over a region that it cannot see. Once the cluster had created a rollup, the query failed with "percentile value 987654.0 is not between 0 and 1", a hidden salary.

**Cause.** Proposals and matches checked that a measure's expressions cannot fail, but not its aggregate. The scan of an uncovered file runs that aggregate below the barrier, on the rows that a join or filter of the policy drops later.

**Fix.** `Measures.canFail` is true unless an aggregate is listed as infallible for its argument types. No such measure is proposed through a barrier that hides rows, since the outcome of its build shows in the time of later queries. None is matched where rows are dropped between the scan and a barrier. The decision follows the plan, so `disabled_optimizer_rules` cannot weaken it.

**Test.** `RollupProposalTest.proposesNoAggregateThatCanFailOverHiddenRows`, which failed before the fix, and the policies of `RollupEquivalenceTest.everyAggregateIgnoresExcludedRowsOfANativeTable`.

**Cost.** Under a policy with a join or subquery, sums of `double precision`, `interval` and wide `numeric` values use no rollup. Under any policy they get no automatic one. The freight queries have no policy.
