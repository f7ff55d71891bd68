/**
 * The relational operators of a query, as the sealed PlanNode, and the fragments into which they are cut. The
 * analyzer, the optimizer and the executor share them, and PlanCodec sends them to workers.
 */
package io.nyala.plan;
