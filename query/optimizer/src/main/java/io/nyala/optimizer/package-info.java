/**
 * Rewrites a logical plan, selects its files, and cuts it into fragments. OptimizerPasses lists the rules in their
 * order, and QueryPlanner runs them.
 */
package io.nyala.optimizer;
