# answer-2: a sorted `WITH` query with two references lost its order

**Found by** a model tester of answers. `LIMIT 3` returned customers 134464 to 134462 instead of 200000 to 199998.

**Cause.** A nondeterministic `WITH` query becomes a shared plan before the implied orders are made explicit, and the scan of a
shared plan has no order.

**Fix.** `SeparateRepeatedPlans` numbers the rows of a sorted plan before it shares them, and each reference sorts by that
number. Sorting by the original keys would have let two references order ties differently. If no reference needs the order,
the existing rules remove the sorts and then the numbering.

The other two places that share plans need nothing: both run after the orders are explicit, and `ShareEqualSubplans` shares
only joins, aggregates and windows.

**Test.** The last part of `subquery/inherited_order.slt`, which failed before the fix.

**Cost.** Each reference that needs the order sorts the shared rows again. Not timed.
