# Plan templates

**Problem.** A plan held only for one snapshot and one set of literals. The fragmenter listed files, dropped the conditions that they all satisfied, and
collected their ranges while it built the fragments. The cache of prepared plans therefore missed after each commit and for each new parameter value.

## Where planning time goes

Shares in percent for 200 freight queries of each class, on the metadata of 250 workers at scale 1, without rollups or indexes. One sampled run of release 0.6 with
C1's code, which is what a coordinator mostly has. The machine was shared, so use the shares.

| | Lookup | Dashboard | Drill-down | Sweep | Heavy |
|---|--:|--:|--:|--:|--:|
| Processor ms | 0.4 | 1.8 | 2.1 | 4.7 | 2.5 |
| Parse and analyze | 37 | 28 | 31 | 12 | 21 |
| Rules | 19 | 44 | 37 | 9 | 18 |
| Fragments, key queries and checks | 12 | 11 | 11 | 4 | 8 |
| Prune | 27 | 9 | 13 | 34 | 10 |
| List files, and their ranges | 1 | 2 | 6 | 38 | 38 |

Half of a dashboard's time in rules is `PlanJoins` and `AggregateEagerly`, which choose by pruned row counts.

## Where to cut

| Option | Saves of a dashboard | Outcome |
|---|--:|---|
| Before the first rule that reads files. Binding orders the joins | Under 20% | Rejected. Always the best plan, but `FoldExtremes` runs early, and the expensive rules come after it |
| Plan without files, from table statistics | | Rejected. Pruning changes a scan's size a hundredfold, so first plans would be worse |
| After fragmenting, with the first statement's files as estimates | About 55% | Chosen. The first plan is unchanged, and a reuse must check the sizes |

A `PlanTemplate` has fragments whose scans keep their whole filters, and a list of `BindingStep`s. `ScanBinder` applies the steps: it selects and orders files, asks
indexes, drops conditions, pairs files for a rollup, and collects ranges. The fragmenter applies each step as it creates it, because it needs the file counts. A reuse
applies the same steps to a new binder, so there is one implementation, and every query passes through it.

Some rules turn a fact of the files into operators: an empty scan, `min` or `count(*)` from manifests, a top-N threshold, a grouping by disjoint files. Redoing
those at binding would be planning again. They call `PartitionPruner.recordFileDependence`, and such a template is used once. **A new rule of this kind must do so too.**

## Parameter slots

| Option | Outcome |
|---|---|
| A parameter node in `Expression`, opaque to rules | Rejected. Safe by construction, but 60 files match on `Literal`, and each one that is missed gives a worse plan |
| A slot number in `Literal`, with an accessor that records reads | Rejected. It changes the most used record of all modules |
| Accept a template once two plannings with different values agree | Rejected as the argument: a third value can cross a threshold that those two did not |
| Plan with real literals, and replace them by identity afterwards, for a form in which no rule reads them | Chosen |

`QueryShape` folds the constants of the conditions, so `now() - interval '1 hour'` becomes a value. Each literal that is compared with a bare column is then a slot. These cases
decided the form, and each is in a test:

| Case | What would go wrong | Rule |
|---|---|---|
| `a > 5 AND (a > 5 OR b)` | The optimizer merges equal conditions | Equal literals share a slot, so their equality is in the key |
| `a > 5 AND a > 2 + 3` | They become equal only after folding | Fold first |
| `coalesce(r.x, 0) > 5` above a left join | The value decides whether the join becomes an inner one | Only a bare column has a slot |
| A join with `(SELECT 2 AS two)` | The inferred `2 > 5` folds, and empties one input | Nothing is computed below a condition |
| `WHERE a = 5 GROUP BY a, b` | `RemoveRedundantKeys` copies the value | A template with an equal literal that is not the slot's object, or without one of its slots, is not stored |
| A rollup with a filter, a join or a computed key | The value decides whether it matches | Such a candidate records a dependence |

The check of the fifth row is also a backstop for future rules, but it cannot see one that derives a different value and keeps the original.

**One case was missed, and gave wrong rows.** The analyzer's plan is a graph: the references of a CTE share one node. Inserting the slots copied that node with its column ids, so a condition
on one reference restricted both. It struck at the first execution, before any reuse. The audit had covered what rules do with values, and no statement of `PlanTemplateTest` had a CTE;
a review and `ParquetTreeTest` found it. A plan with a repeated node now has no shape.

## The cache

The key is the analyzer's plan with slots, the login role, the time zone, the rollups, the columns with hidden statistics, and the optimizer's settings. Analysis still runs for
every statement, so privileges, names, views and the read set are current, and a transaction's own changes are just another snapshot. A security barrier has no shape.

A template is reused if each scan's file count, rows and estimated output are within a factor of 1.5, and as many conditions remain. A shape keeps eight templates. Plans with
a shuffle, a route, a key query or samples are not stored: planning is a negligible part of them. A statement that may propose a rollup is planned again, or the
cache would stop all proposals. `EXPLAIN` bypasses the cache.

Processor microseconds from text to plan, medians of nine interleaved passes over 30 to 45 statements each, with C1's code and no rollups. This run also gave shapes to single tables.

| Template | No cache | Warm | Always missing |
|---|--:|--:|--:|
| `top_carriers` | 2,643 | 1,281 | 2,638 |
| `mode_mix` | 1,555 | 898 | 1,648 |
| `top_depots` | 1,206 | 711 | 1,273 |
| `region_delays` | 1,020 | 635 | 1,048 |
| `segment_revenue`, never stored | 1,864 | 1,981 | 1,964 |
| `customer_details`, one table | 108 | 91 | 117 |
| `shipment_details`, one table | 153 | 141 | 170 |
| `gateway_summary`, one table | 436 | 427 | 470 |

**I expected lookups to gain, and they do not.** Their optimizer is cheap, and folding, hashing and comparing the key cost almost as much. A miss costs as much as a hit saves, and half of
them read cold tables. So only joins have a shape. A join that is never stored pays up to 8% more planning, about 0.1 ms.

Of 457 reuses among 1,000 statements, 453 gave the plan and files that the optimizer gives. The other four were `top_carriers` near the point where eager aggregation breaks even.
A first weight estimate was five times the measured 6.7 KB of an entry, which filled the cache of a test's small heap and stopped all reuse.

Through JDBC on three workers, a join of three small TPC-H tables with fresh literals took 6.2 to 7.8 ms instead of 6.6 to 8.5, or 6 to 9% less (medians of four rounds of 400, two sessions
in turn, after a first round with 3% less). The freight mix was not run with and without the cache.

`PlanTemplateTest` fails if `hasFileDependence` always returns false, and if the checks of the form and of copied literals are removed.

## Independent review

**One wrong result, and not from a reuse.** The references of a CTE share one node object, and `SeparateRepeatedPlans` recognizes them by identity. Inserting the slots copied that node, with
equal column ids. From the first execution on, a volatile CTE ran twice, and a condition on one reference filtered the other. Such a plan now has no shape. Keeping the identity through
both rewrites would also work, but needs an argument for slots in shared plans. **Any rewrite before `SeparateRepeatedPlans` must keep node identity.**

Reading found it. The rules that match a `Literal` or ask the pruner were listed, and those that a shape can reach showed no other unrecorded dependence. Rows and SQLSTATEs were then compared with and without
`reuse_templates` on three workers, with tables of some hundred rows:

| Statements | Between them | Compared | Differences |
|---|---|--:|--:|
| Random joins, 14 columns of numbers, text and times, with casts, lists, equal, NULL and out-of-range literals. Half with `check_benefits` disabled | Writes, `VACUUM`, rollups, indexes, views, time zones | 14,202 before the fix, 3,726 after | 0 |
| 26 fixed shapes, with views, SQL functions, `AS OF`, parameters, `UPDATE`, `DELETE` and `INSERT` | A transaction, a temporary table, `SET ROLE`, a policy, `REVOKE` | 1,596 after the fix | 0 |

The cache reported about 5,000 reuses. Only 45 shapes before the fix could have a CTE, and they missed the bug. Not compared: external tables, proposed rollups, and mutations of the logic tests.

## What is left

1. **Skip parsing and analysis**, 28% of a dashboard's planning and 37% of a lookup's. Key a second cache on the tokens without literals, the roles, the search path and the versions of
   all definitions and grants that analysis read. Its value is the `QueryShape`, the list of reads to record, and for each slot the expression of the tokens that gives its value. A literal
   that reaches no slot stays in the key. Its hit needs no tree hash, so single tables would then gain too. `PlanTemplateTest` already enumerates the changes that it must survive.
2. **Dashboards of over four million rows without a rollup** always propose one, and so never reuse a template. A proposal for a shape could be stored with its template.
3. **`HAVING`, subqueries, windows and computed view columns** have no shape. Each needs its own argument that no rule reads a slot.
4. **Encode a template's fragments once**, and name them by hash in start messages. A prototype gained nothing beyond the plan cache.
