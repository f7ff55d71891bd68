package io.nyala.plan;

import io.nyala.function.expression.Expression;

/**
 * The rows of a hash exchange that would overload one receiver of a join. One input of the join spreads its rows with those keys
 * over all receivers, and the other copies its own to each of them.
 *
 * @param condition selects the rows by their hash columns
 */
public record FrequentKeys(Expression condition, boolean isCopied) {}
