# Automatic rollups

**Problem.** Nobody declares rollups for 12,000 tables. Each of 250 coordinators sees too few queries to notice a repetition, and a dashboard reads two days of a table of two years.

| Question | Options | Choice |
|---|---|---|
| Who notices | Each coordinator; a job over the query history; one worker that receives proposals | The last. The history has neither the shape nor the session's state, and is a minute late. The advisor keeps its counts in memory, and a new one starts from zero |
| What is proposed | The plan's hash; the definition itself | The definition, with the operands of conditions as keys. The optimizer checks that it would match, so a created rollup ends the proposals |
| Which files | All; those that are read | A file is covered after its second scan on a worker. Covering all replicas of 730 days would cost as much as thousands of dashboards before the first gain. The same mechanism serves external tables |
| What the catalog stores | SQL text; the encoded definition | The encoding, valid for one release. There is no printer from plans to SQL, and an invalid rollup is simply proposed again. It lists no columns, so it never blocks `DROP COLUMN` |

The general estimator gives `date_trunc('day', at)` as many values as `at`, so the most common shape got no rollup at first. Such keys are now estimated from the column's range.
The scheduler and admission treat such a scan as uncovered, since it may be.

**Cost without repeats.** The worst case is the smallest eligible query: 1.2 million rows, with a new constant inside its aggregate each time. On four workers with a load average of 50, three alternating runs gave
16.1, 16.5 and 15.8 processor ms without proposals, and 16.9, 16.9 and 15.5 with them: 1.8% more, within the noise. An earlier series, during which the code was still getting faster and proposals always ran first, gave 6%.
A profile had 1.6% in deriving the proposal and 1.7% in sending it as a request. It has since become a one-way message.
Below 4 million rows, a statement now proposes with a probability of its rows over that number, and its processor time counts inversely. The same kind of query then cost 2.4, 2.8, 0.9 and 1.6% more, in four series of about 1,200 pairs that alternated every 20 queries.

**Not done.** Shapes with equal keys and different measures are not merged. A rollup whose entries exceed the size limit at first stayed while it was matched; see [rollup-706](bugs/rollup-706-slow-grouped-count-distinct.md).
